# The library aborted its program at a limit on descriptors or threads

**Found by** an independent tester, a model: SIGABRT in 21 of 39 cases with few free descriptors or threads.

**Cause.** Asio opens the descriptors of an I/O context at its first socket and starts its resolver thread at the first
name, and both throw. So does `std::thread`. Two `timerfd_create` calls were checked as invariants.

**Fix.** `leasefs_connect` creates all contexts and threads and returns their errno. The runtime starts its threads after its
construction, so that the destructor joins those that did start. If a resolver thread cannot start, the I/O thread resolves the address.

**Remains.** Exhausted memory still aborts.

**Test.** `tests/unit/api/test_resource_limits.py`.
