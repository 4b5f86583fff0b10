# One mutex per process, system calls outside it

## Problem

Protocol logic must be single-threaded to run in a seeded simulator. Yet the metadata server answers
32,000 requests in a fraction of a second, and on loopback the `send` and `recv` for one request cost more
than its logic. Clients are called from many application threads.

## Options

| Option | Drawback |
| --- | --- |
| One event loop thread | All system calls on one core; two context switches per write call |
| I/O threads that queue to a logic thread | A context switch per hop, which also widens the clock interval |
| Sharded state | The simulator would not run the production concurrency |
| I/O and application threads that take one mutex and run the logic inline | Contention if the logic is heavy |

## Choice

The last. Sockets, handshakes, frame checksums and large copies (`run_in_parallel`) run outside the mutex.
A thread blocked in a library call serves as a worker for those copies. Contention later made the mutex a
combining lock; see [combining-lock.md](combining-lock.md).

Asio provides sockets and its reactor, but not the coroutines: the simulator must cancel all tasks of one
node at a crash and resume them in a seeded order, and Asio's headers in every file would multiply the
build time. `Task`, `Future` and `Condition` are about 400 lines.

## Compiler

GCC 12, Debian 12's default, can destroy an aggregate temporary inside a `co_await` expression twice. The
code passes such temporaries everywhere, so the build uses Debian's Clang 19 and refuses GCC below 13. This
rests on the compiler's known defect, not on a failure seen here.

## Authentication

With shared keys alone, any holder of the client key could pose as a server to other clients. The server
therefore signs the handshake (Ed25519). TLS would add a pass over every byte on both sides; traffic is
authenticated at connection time and not encrypted.
