# Finds of an independent tester, a model, at ae55f5a

## Strided patterns evict lost writes with exact stamps (regression)

- Promise: docs/reference/posix.md, Incomplete files: up to 128 separate lost overwrites give `EIO`.
- Symptom: a mount writes one byte, another mount commits 400 bytes, and the first overwrites 62 of
  them, in 31 pairs, and loses its lease. Reads of 14 lost bytes succeed (2 of 2 runs).
- Cause, from the code of 56b67f9: `append_lost_writes` reports 63 ranges, 31 patterns and 62 runs.
  `clip_lost_writes` keeps the largest 128. Only runs have exact stamps; the other entries have the
  transaction's lowest stamp, which the other mount's commit outranks.
- Script: `tests/applications/test_lost_pattern_stamps.py`.
- Controls: 62 equally spaced overwrites pass (2 of 2). Both cases pass on eb682f0 (1 run).

Nothing else was tested.
