# The first compressed write at a thread limit aborted the program

## Found

By an independent tester, a model. The program reached `RLIMIT_NPROC` after the connect, and died of `SIGABRT` in a
write.

## Cause

`RealRuntime` starts its worker threads with the first background job, where nothing caught `std::system_error`.
Servers and mounts share that code.

## Fix

A job uses the workers that could start, or an I/O thread if there is none. Each later job tries to start the others.

The resolver threads of Asio also started late, with the first connection to a data server. Writes that had returned
then timed out. If that thread cannot start, the I/O thread now resolves the address itself. Starting the threads at
connect (903bc1f) was withdrawn with the memory check (`bug-library-at-memory-limit.md`).

## Cost

Without a worker or resolver thread, the job or name resolution delays the connections of that I/O thread.

## Test

`tests/unit/api/test_process_scenarios.py`: `test_compression_at_a_thread_limit_does_not_abort`,
`test_first_write_at_a_thread_limit_is_saved`.
