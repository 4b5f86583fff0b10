# timelines: no find at commit 24c85e6

By an independent tester, a model. Three short runs, at a load average of up to about 80, are little evidence. 8280f62 was not run.

```sh
LEASEFS_BUILD=BUILD python3 timeline_recorder.py 2 100 servers OUTPUT_DIRECTORY    # As root.
python3 timeline_checker.py OUTPUT_DIRECTORY --plant
```

The recorder adds *timelines* to the load, faults and checker of [histories](histories.md), whose table maps its rules to promises.
A timeline makes one call at a time on one file, through up to six handles of three library clients and two mounts, and is compared with an exact model.
It has calls that the histories lack: vectored and strided I/O of any alignment, offsets at 2^32 and 2^45, explicit layouts and returns, `fallocate`,
truncates by path, `RWF_APPEND`, `copy_file_range`, `SEEK_DATA`, byte-range locks, and writes to removed files. Any error is a violation.

| Promise | Check in a timeline |
| --- | --- |
| B1, B3, B5, CO10, CO12, CO15, CO17, CO19 to CO21, CO26, CO30, CO34, CO42 | Each read's length and checksum, and each size |
| CO22, CO23 | Each library append's offset, and each lock's outcome |
| CO8, CO31, CO33 | No call fails |

## What held

| Recorder and arguments | History calls | Timeline calls | Faults | Drains and rebalances | Violations |
| --- | --- | --- | --- | --- | --- |
| `../histories/history_recorder.py 301 150 all` | 17,146 | | 112 | 35 | 0 |
| `timeline_recorder.py 1 25 none` | 5,161 | 3,980 | 0 | 7 | 0 |
| `timeline_recorder.py 2 100 servers` | 7,320 | 8,456 | 51 | 19 | 0 |

`timeline_checker.py --plant` detected 11 of 11 changed calls. The plants of `history_checker.py` were not run again.

## Leads with no time

- Timelines have no faults of clients or mounts; only the first run had those. Mode `single` and three mirrors were not run.
- Not checked: B6 to B9 at scale, CO2, CO6, CO18, CO27 to CO29, CO35 to CO41, CO43, CO44, power loss, full clusters, quotas, several disks, mappings, restores.
- Both mirrors away in turn with an old disk, and a metadata server that reaches only etcd, were not injected on purpose.
