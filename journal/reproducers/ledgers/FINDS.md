# ledgers: finds at commit eb682f0

By an independent tester, a model. The tests are in `tests/applications/test_allocated_bytes.py`. The parameter `False` is each one's control.

## 1. Under a byte quota, saved data can count as a hole, and `tar --sparse` archives zeros

- Promise: Integrity (CO26), and SP10 and SP16: usage counts the committed bytes.
- How it shows: no fault is needed. A descriptor overwrites a file, and another machine commits a write past the end before that overwrite commits.
  The descriptor then truncates the file to 0, sets its size and writes 1 MiB. Reads are right, but `st_blocks` and `used_bytes` stay 0.
  `tar --sparse` exits with 0, and its archive has only zeros.
- Cause: `QuotaGrants::charge_commit` adds free overwrites to `committed_bytes` once the file has a hole, while the client's `QuotaAllowance` does not
  charge them. The client then writes new data under the rest of its grant, and the metadata server caps that commit's `written_bytes` at 0.
  The capped number also sets the file's `hole_bytes`, which must be a lower bound.
- Test: `test_archive_has_a_file_that_was_rewritten_under_a_quota`. Control: no quota.

## 2. Stores into a mapping are saved as one extent per run of changed bytes

- Cause: `find_differences` in `commit_stores` drops each stored byte that equals the file's, so in a new file every zero byte stays a hole.
- (a) SP12 and SP16: a file that was stored completely, and in which `SEEK_HOLE` can find no hole, has holes for the quota.
  At the limit an overwrite gives `EDQUOT`. An array of small 32-bit integers is charged a quarter of its size.
  Test: `test_completely_stored_file_can_be_overwritten_at_its_quota`.
- (b) That array has 262,144 extents per MiB, so its index counts as 16 times its size. One sequential copy into a mapping reaches `index_memory`,
  and `msync` loses the stores with `EIO` and the advice to write larger records. The test sets `index_memory` to 64 MiB; by calculation, the default
  is reached at 256 MiB per stripe. On a loaded machine, 32 MiB took 15 s to save and 9 s to read, against 1.8 s and 0.7 s for random bytes.
  Test: `test_array_of_small_integers_fits_an_index_of_its_own_size`.
- Control: the same bytes through `write`.
