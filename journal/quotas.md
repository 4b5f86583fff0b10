# Quotas

## Problem

One user could fill the cluster, and nobody could tell who had without a walk of the tree. A limit must fail `write`, because netCDF
and gfortran drop the result of `close`, and must cost the checkpoint no request.

## Usage

Usage is derived while records are applied, like the link counts. Stored counters would need a scan at the upgrade from format 1, and could
disagree with the inodes after a bug; derived ones are right again after the next snapshot load. Nothing is added per file.

| Usage of a directory | `quota set` on a tree | Renaming a tree | Other cost |
| --- | --- | --- | --- |
| A project id in each inode, as in XFS and Lustre | Rewrites every inode | `EXDEV`, so `mv` copies it | 4 bytes per inode; quotas cannot nest |
| Counters only for directories with a quota | A scan, in steps that race with renames | A scan | None |
| Counters for every directory, as in CephFS (chosen) | Constant | One step per ancestor | One step per ancestor for each change of size; one table entry per directory |

Counting a hard-linked file once in every tree that has one of its names, as `du` does, makes the rename of a directory depend on all such
files below it. Counting it per name doubles a conda environment. It therefore counts toward one directory, the one with the lowest id, which
needs no stored field. New links across a quota's boundary are refused, so that the choice is visible only for links that predate the quota, or whose
directory has moved.

A file that is unlinked while open would leave its directory's usage, and gfortran opens every scratch file that way. It stays charged to the
deepest directory with a quota. Its own directory would not do: `rm -r` removes that next, and moving the charges up costs a step per file and level.

## Enforcement

The space grant is in log bytes per stripe, with framing, and is released when a batch is durable. A quota counts file bytes, which are known
only at the commit. The grant therefore has a second, single number.

- A commit does not report what it used, so its bytes count twice until the layout's next GETSPACE or its close. That only matters near the limit,
  where the round below corrects it, and the commit's message and record stay as they were.
- A shortage starts a commit round among the quota's writers. A write fails only if the committed bytes and those reported since leave no room. Failing on
  the sum of the grants would refuse writes at half of the limit; waiting for all to commit would never end for library handles, which do not.
- Overwrites must work at the limit, or a model cannot update the header of its output. The grant names the size up to which the file
  has no holes. A truncate advances the epoch, which ends that exemption.

## Measurements

`bench checkpoint --clients 256 --size 256M` on four data servers, under a directory quota. The machine was loaded, so only the counts are given.

| Limit | None | 16 GiB | 1.25 GiB | 1 GiB | 512 MiB | 280 MiB | 256 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| GETSPACE requests, for 1,024 layouts | 0 | 0 | 0 | 58 | 586 | 962 | 1,853 |

OPEN cannot know how many writers follow, so the last one gets about a quarter of an equal share. The checkpoint also fits a limit of exactly its size.

## What failed

- A layout's answer counted only for the round with exactly its time. With a user quota and a directory quota short at once, the answer to the
  later round hid that to the earlier one, which would have waited for a lease. An answer now covers all earlier rounds.
- `rm` followed by `write` failed with `EDQUOT` in 1 of 5 test runs on a loaded machine: another mount had read the file, and kept the handle after its `close`. A refused request now waits for
  the files that were unlinked in the last 3 s, and runs once more. Answering "retry later" instead would never end beside a job that keeps creating scratch files.
