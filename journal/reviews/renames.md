# Renames, growth and mapped buffers at `8c56d36`

By an independent tester, a model. Both finds are regressions from `eb682f0`.

## 1. A growing truncate or `fallocate` hides the hole of a crashed writer (`f5c2932`)

- **Promise.** A crashed writer's file replaces no other until a rewrite without holes.
- **Symptom.** A mount crashes with 8 KiB of unsent writes from offset 0. After the abort, another mount commits a 4-byte header, extends the file to 8 KiB and writes
  a trailer there. The rename replaces a good file with the header, zeros and the trailer.
- **Cause.** `continues_rewrite()` accepts a write at `previous_size` even if that is above `rewritten_end`.
- **Test.** `test_header_and_trailer_do_not_replace_a_lost_body`. Its control, `pwrite`, produces the same bytes without the extension, and the rename is refused.

## 2. A crashed mount's idle handle fails the rename of a complete file (`52df505`)

- **Promise.** None is clearly broken: `EIO` is documented if a writer loses its lease during a rename. No data is lost.
- **Symptom.** A mount opens a file for writing and writes nothing. Another rewrites it with `O_TRUNC`, and the first crashes. A rename of the file or its directory waits for
  the lease and gives `EIO`. A retry succeeds only to an unused name. `eb682f0` renames at once, but behaves the same without the `O_TRUNC` rewrite.
- **Cause.** `flush_source_files()` flushes each layout with `may_write`, because it may have stores in a mapping.
- **Test.** `test_idle_handle_does_not_prevent_the_rename_of_a_complete_file`. Its control has no crash.

## What held

In `test_probe_renames.py`, without faults: 266 files with stores beside six local extensions each, 418 renames of files that two mounts map,
and 3,600 library calls with eight mapped buffers each.

## Leads

- By the code, find 1 needs no trailer: `is_repaired()` ignores the size once `rewritten_end` is set. That part is intended.
- `4e1505d` and `5356b83` were only read.
