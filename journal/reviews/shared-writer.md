# Review of the shared writer and the staging buffers

A model that had not written these changes read the joining of handles, the sharing of requests, the reopen of a shared handle and the stager. It found no defect.
It did not read the stamp rule or the metadata server's side of OPENPATH.

## Recorded histories

Twelve processes on one or two mounts overwrote 2,400 unaligned records of 3,992 bytes in one file, in strided, sequential and random order. A lock outside leasefs ordered the writes
of each record, so its last returned version was known. Each process opened the file again for every 80 calls, with `O_WRONLY`, `O_RDWR`, `O_CREAT` or `O_RDONLY`.

| Check | Required version |
| --- | --- |
| A read on a writable descriptor | The last one whose write has returned, or that of a killed caller |
| A read on a read-only descriptor | At least the last one that `close` or `fsync` has saved |
| Every record at the end, on a new mount | As for a writable descriptor |

Five runs of 40 s, with and without trusted clocks, made 461,000 writes and 152,000 read-only reads. They killed 58 callers, 14 active metadata servers and 30 data servers, and paused callers 24 times
and mounts 37 times, for up to 1.5 s. No call failed, and no record was torn or outdated. With each final version lowered by one, the last check failed for all 2,400.

Not tried: a killed mount, pauses beyond the lease, truncates, appends, descriptors of different users, quotas and full disks.
