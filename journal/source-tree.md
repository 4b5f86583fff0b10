# Subdirectories and shared primitives

## Problem

`metadata`, `data` and `client` were flat, with 50 to 94 files each. The backoff and the bounded task group were each written four
times, and nothing checked which mutex guards which member.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| A mutex that Clang's analysis can follow | A wrapper around `std::mutex` | `absl::Mutex`: Debian enables its lock-order checks, and the buffer pool locks its mutex across `fork`. Not measured |
| Where a connection's handshake runs | `TcpHandshake`, before a server's stream exists | In `TcpStream`, which had to create a successor to change threads |
| A kernel without io_uring | The same operations as system calls on 32 threads | A second `Disk`, which would repeat the handling of short transfers. The threads' speed was not measured |

Two details of behaviour changed. The retries of a recall's callback have jitter, and `wait_for_all` returns the earliest error in
time, not that of the first task.

## What failed

The new files included Asio before any standard header. Asio then allocates with `operator new`, and with `aligned_alloc` in the
other files, so memory was freed by the wrong function. All tests of the release build passed; only AddressSanitizer showed it. A
compile definition now selects one allocator, whatever the order of includes.
