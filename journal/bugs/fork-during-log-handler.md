# The child of a fork during the log handler hung

## Found

By an independent tester, a model. The child blocked forever in `leasefs_set_log_handler`.

## Cause

It inherited the locked mutex of the log sink, without the thread that held it.

## Fix

A fork handler reinitializes the mutex in the child. Locking it before the fork would deadlock with a log handler that
needs a lock of the forking thread, such as the GIL of Python.

The fork counter and the buffer pool registered their fork handlers under the guard of a static variable, which a child
could inherit locked in the same way. They now register at load time. That race has no test.

## Cost

One more mutex per fork.

## Test

`tests/unit/api/test_process_scenarios.py`: `test_child_of_a_fork_during_a_log_message_uses_the_library`.
