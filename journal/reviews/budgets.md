# Finds in ae55f5a: space accounting, merges, empty stripes and planning steps

By an independent tester, a model. The tests of both finds pass on eb682f0. The causes are from the code.
`test_probes.py` needs the fixtures of `tests/conftest.py`: copy it to `tests/cluster` and run it with `-s`.

## 1. A limit for one replica bounds the grants of a whole server (893a4a8)

- **Promise.** SP4: the available space of `df` fits into one file.
- **Symptoms.** On 4 servers with 2 disks of 128 MiB, a file with 256 stripes gets `ENOSPC` at 216 MiB. `df` shows 247 MiB, and eb682f0 stores 317 MiB.
  On 32 GiB of empty disks, a write of one byte to a file with 128 stripes waits for the lease of a stopped client that has only other files open.
- **Cause.** `get_max_growth_bytes` now divides the disks among the incoming replicas. `get_file_share` uses that growth of one replica as
  `disk_limit_bytes`, which is compared with the sum over all stripes and the grants of all files.
- **Tests.** `tests/cluster/test_wide_file_space.py`. The controls have one disk or few stripes.

## 2. The first append waits for a lease after a refused grant (8d680c5)

- **Promise.** None: it is a delay after two failures. An `operation_timeout` of 8 s turns it into `ETIMEDOUT`.
- **Symptom.** Both mirrors of an unused stripe stop less than 0.3 s before an empty file is opened with `O_APPEND`. An append of 6 bytes to a healthy stripe takes 10 s.
- **Cause.** OPEN grants only `IOMODE_READ` while a stripe is pending, so the client is not the only writer and requests `IOMODE_EXCLUSIVE`.
  That needs a fence, which the stopped servers cannot acknowledge.
- **Test.** `tests/cluster/test_first_append.py`. The controls omit `O_APPEND`, or open the file 1 s later.

## What held

- 15 rounds of restarts of up to 6 of 6 servers under 60 uncommitted files, 5 with the metadata server; then a wiped disk in each of the 3 clusters.
- 6 full clusters with several disks and 2 to 12 open files, then a server failure.
- 2 drains and 2 rebalances to disks that take one replica each.
- 802 calls of `statfs` beside 800 open files and 8 writers: at most 0.1 s.
- 160 first writes with 4 of 6 servers stopped. On eb682f0 all 4 variants time out.
- 500 open files with 256 stripes on 24 servers, and one failure: they close in 16 s, against 19 s on eb682f0.

## Leads

- On both builds, `df` exceeds what fits on several small disks with the default striping. With 12 disks of 24 MiB it shows 209 MiB;
  writes of 1 MiB store 190 MiB, and writes of 16 MiB only 64 MiB. With disks of 28 and 92 MiB it shows 108 MiB, and 97 MiB fit (112 MiB on eb682f0).
- Not run: `Rebalancer::Balance::has_space` uses a disk's free bytes, but `has_disk_for_copy` its unreserved bytes and the overhead.
  A rebalance may then succeed without a move although another server has space.
