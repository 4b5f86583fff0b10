# ledgers: finds at commit eb682f0

By an independent tester, a model. The tests are in `tests/applications/test_allocated_bytes.py`. The parameter `False` is each one's control.

## 1. Under a byte quota, saved data can count as a hole, and `tar --sparse` archives zeros

- Promise: `st_blocks` is an upper bound (docs/reference/posix.md); SP10 and SP16: usage counts the committed bytes.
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
- (c) docs/reference/posix.md says that a rewrite of the whole file ends an unreported loss. After such a rewrite through a mapping, `rename` still gives `EIO`.
  Test: `test_complete_rewrite_ends_an_unreported_loss`.
- Control: the same bytes through `write`.

## 3. The space that `df` shows does not fit into one file

- Promise: SP4.
- How it shows: on an empty cluster of equal servers, `ENOSPC` comes about 2% early: after 285 of 290 MiB with three servers, 380 of 387 MiB
  with four, and 393 of 401 MiB with three that have two disks each. Disks above 300 MiB were not tried.
- Likely cause: `get_usable_bytes` and `limit_file_size` give exactly two thirds, and subtract nothing for framing or for the last grant.
- Test: `test_available_space_of_equal_servers_fits_into_one_file`. Control: 95% of that space.

## What held

```sh
export LEASEFS_BUILD=BUILD    # As root.
python3 ledger_recorder.py 3 200 OUTPUT_DIRECTORY 3 3
python3 ledger_checker.py OUTPUT_DIRECTORY --plant
python3 disk_scenarios.py kill 3 4 --full
```

The recorder puts data servers and etcd on loop devices, and adds *ledgers* to the load and checker of [histories](histories.md), whose table maps its rules to promises.
A ledger makes one call at a time, through two library clients and two mounts, on files without holes under a directory quota. It is compared with an exact model.

| Promise | Rule for ledgers |
| --- | --- |
| B1, B3, CO1, CO2, CO10, CO17, CO19, CO20, CO26, CO30, CO43, mappings under locks | `wrong-read`, `wrong-load`, `wrong-stat` |
| CO31, SP1: a write that has returned commits | `failed-call` |
| SP10 to SP12, SP16, SP18 | `exceeded-quota`, `false-quota-error`, `wrong-usage` |

| Seed | Mirrors | Disks per server | Nearly full | History calls | Ledger calls | Faults |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | 2 | No | 4,707 | 1,516 | 16 |
| 2 | 2 | 2 | Briefly | 2,482 | 1,024 | 12 |
| 3 | 3 | 3 | No | 16,707 | 6,163 | 32 |
| 4 | 2 | 2 | Yes | 10,132 | 5,199 | 33 |
| 5 | 3 | 2 | Yes | 8,334 | 4,502 | 27 |
| 6, `history_recorder.py` in mode `all` | 3 | 1 | No | 9,247 | | 111 |

The faults include 45 power losses, 12 of them on all nodes, and 46 exchanges of disks for the same, an old or an empty one. There was no violation after the checker
was taught two failures: `quota show` times out after 10 s without a metadata server, and an unlock gives `EIO` for a write-back on a full cluster.
The checkers detected 9 of 9 and 16 of 16 planted violations.

Ten runs of `disk_scenarios.py` passed: `read_only 2 3`, `swap 2 3`, `freeze 3 3`, `fail_two 3 3`, `kill_two 3 5`, and with `--full`
`kill 3 4`, `fail 3 4`, `power 3 4`, `fail 2 3` and `freeze 2 3`.

## Leads with no time

- After one write-back has failed with `ENOSPC`, each further page fails and is marked separately. An unlock after 2.6 MB of stores took 68 s, beside faults.
- Find 1 should also let an unmodified client pass a byte limit.
- Not checked: corruption with three mirrors, reuse of spare segments (which needs 16 GiB free), torn sectors, user and group quotas, client faults on a full cluster, B6 to B9 at scale.
