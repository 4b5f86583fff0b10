# A library call in an exit handler corrupted the heap

## Found

By an independent tester, a model. One call failed in `main` and another in an exit handler. The program then saved 8
to 41 bytes of heap data in place of its own, or aborted. Reading compressed data in both also aborted.

## Cause

`exit` destroys `thread_local` objects before it runs the handlers. The error message, the zstd contexts and the
scratch buffer of the block codec were used after their destruction.

## Fix

`get_thread_instance` ties these objects to a pthread key, whose destructor `exit` does not run. A call after that
destructor, at thread exit, creates a new instance.

The other callers of `__cxa_atexit` and `__cxa_thread_atexit` in `libleasefs.so` are harmless: only I/O threads use
`SplicePipe`, and the destructors of the static objects of Asio and iostreams free nothing.

## Cost

Up to four pthread keys.

## Test

`tests/unit/api/test_process_scenarios.py`: `test_failed_call_in_an_exit_handler_returns`,
`test_failed_call_in_an_exit_handler_corrupts_no_data`, `test_exit_handler_reads_a_compressed_file`.
