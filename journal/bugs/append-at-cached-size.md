# `RWF_APPEND` overwrote a record or left a gap

An independent tester, a model, found three triggers.

| Trigger | Result | Cause |
| --- | --- | --- |
| The only writer is paused beyond its lease, and another machine appends | That record was overwritten | For the only writer, a write at the known end skipped the look at its flags and stayed positional. The size came from a layout that had ended. |
| Another machine truncates | Zeros before the record | The same shortcut; a truncate leaves the only-writer status. |
| A process is killed during `futimens` | A record was overwritten | The mount recorded the size of a reply that the kernel never got, and then took the append for a positional write. |

## Fix

The shortcut is gone. Every write at a size that the kernel may have reads its flags, and an append takes its offset under a valid layout.
Keeping the shortcut with `append` and a required offset would also be right, but the first write after each pause would wait for a view lease.

A reply changes the recorded size only after `ActiveRequest::begin_reply`, from which on the interrupt monitor leaves the request alone. An
abandoned handler sends no reply, because it could overtake the monitor's. Writes, copies and `fallocate` had the same mistake.

An `open` with `O_TRUNC` sets the kernel's size to 0 a second time, after the reply and possibly after another descriptor's write. So 0 stays a
possible size until a request on the new handle shows that the call has returned.

## Cost

One read of `/proc` for each write at the end. Sequential writes of 4 KiB took 37, 40 and 53 us instead of 36, 34 and 29, alternately at a load
average of about 30 on 32 cores. With 1 MiB it was 0.90 to 1.02 ms instead of 0.81 to 0.92.

## Tests

`test_append_after_*` in `tests/applications/test_implicit_offsets.py`.

## A defect of this fix

Another independent tester, a model, kept an `O_TRUNC` descriptor open and unused. So 0 stayed a possible size, and every io_uring overwrite at offset 0 got
`EINTR`. Before such a refusal the mount now looks whether the opening thread has exited or is in another system call. If it may not trace that thread, the refusals
last until the descriptor is used or closed. A timeout would take the append after a stalled `open` for a positional write.

Test: `test_unused_truncating_descriptor_blocks_no_hidden_overwrite`.
