# The first compressed write at a thread limit aborted the program

## Found

By an independent tester, a model. The program reached `RLIMIT_NPROC` after the connect, and died of `SIGABRT` in a
write.

## Cause

`RealRuntime` starts its worker threads with the first background job, where nothing caught `std::system_error`.
Servers and mounts share that code.

## Fix

A job uses the workers that could start, or an I/O thread if there is none. Each later job tries to start the others.

## Cost

Without a worker, the job delays the connections of that I/O thread.

## Test

`tests/unit/api/test_process_scenarios.py`: `test_compression_at_a_thread_limit_does_not_abort`.
