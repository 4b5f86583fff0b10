# Calls that waited for one server stopped the whole mount

- **Found by** independent testers, models. With one data server down, 128 waiting reads blocked all reads, 384 waiting releases blocked `msync` and unlocks, and one waiting commit blocked every change after 262,144 others.
- **Cause.** They kept the client's read window, the kernel's 256 background slots, and the lowest request id, below which the metadata server forgets outcomes.
- **Fix.** A READ returns its permits once all its replicas have failed or it needs a layout, and its call starts no further READ meanwhile. A RELEASE is answered as soon as it blocks. A first attempt answered it in its handler, but it also waits before that, for an abandoned FLUSH.
  The metadata server makes its refusal final for a request id that lags 65,536 behind, and the client repeats the request with a new one. The client cannot decide that alone: an earlier transmission may have taken effect.
- **What remains.** Writes that wait for a server keep their part of `write_buffer` and of the 4,096 running transfers. Beyond 8,192 waiting closes, a RELEASE keeps its slot.
- **Tests.** `WaitingCallsScenario`, `test_waiting_closes_do_not_delay_the_unlock_of_another_file`.
