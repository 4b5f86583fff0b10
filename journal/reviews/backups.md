# Restores with late replicas and the trash

By an independent tester, a model, on 0ba6e3f, for commits 4c1eb61, d21320a, daedbf2, dec6023 and 5d00ddf. Each linked entry has the
promise, the cause and the tests; the first parameter of each test is its control. No find is a regression of these commits.

| Find | Origin |
| --- | --- |
| [A second restore of one backup loses a commit](../bugs/second-restore-prefers-older-history.md) | Older; 5294ec4 adds a trigger |
| [A restore sets aside every replica of an adopted stripe](../bugs/next-restore-sets-adopted-stripe-aside.md) | Older |
| [A restore misjudges the restriction of a trashed file](../bugs/restore-misjudges-trashed-file.md) | Gap in dec6023 |
| [A count record still marks a changed or open file](../bugs/count-record-still-marks-file.md) | Gap in 5d00ddf |

## What held

- `test_random_late_restores.py`, seeds 4 to 14 and 16 to 23: 38 restores of 80 files each, from clusters that started with 0.1.0, 8280f62
  or this commit. Once the late server had reported, no read returned wrong bytes, also with each data server stopped in turn. Seeds 10, 20
  and 23 end in the second find. With an old disk, many files are marked; those marks were not all traced to a documented case.
- `test_random_trash_restores.py`, seeds 0 to 5: 360 files, with half of the backups from 8280f62. Every content was right. Each wrong
  mode was too narrow, and belonged to a file that was undeleted after the backup.

## Leads

- A redundant late replica is set aside even if it is the last one of its stripe, as with one mirror on a server that was drained.
- A late replica that is adopted into a forked file has its `used_stripe_count` ignored, so a missing stripe may read as zeros.
- d21320a was only read: no restore followed a crash of the data servers during a commit.
