# Finds in the changes a2f51fa..903bc1f

Found by an independent tester, a model. Run the scripts as root with `LEASEFS_BUILD=<build directory> PYTHONPATH=HARNESS`.
Finds 1 to 6 pass with `--control`.

| | Severity, promise | Find | Cause | a2f51fa, 8280f62 | Script |
| --- | --- | --- | --- | --- | --- |
| 1 | Medium; `ENOMEM` in library.md | Under `RLIMIT_AS`, a connect, a 1 MiB write or a 4 KiB read fails with 200 to 450, 600 and sometimes 900 MiB free at the start, but succeeds with 150. The library maps up to 882 MiB instead of 561. `MALLOC_ARENA_MAX=1` avoids it | Each thread maps a 64 MiB arena at once (`combining_lock.cpp:57`), and all resolver threads start at connect (`client_api.cpp:45`) | Regression. They abort at a few lower limits | `memory_limits.py start` |
| 2 | Low to medium; the same | 8 threads that read 4 KiB get `ENOMEM` with 128 MiB free. With `mlockall(MCL_FUTURE)` and a limit, reads are 100 times slower (`memory_probe.c`, mode `locked`) | Each check maps 48 MiB, concurrently with the others (`memory_limit.h:18`) | Regression | `memory_limits.py threads` |
| 3 | Medium; "Reads work as usual" in posix.md | After SIGTERM of a writer's mount, `cat new > copy`, `cp`, `install` and `get` fail for a synced file with holes. `cp` has by then emptied its target | `check_copy_holes`; intended, but not in the manual | New behaviour | `copy_of_saved_sparse_file.py` |
| 4 | Medium; Integrity | `cp` and `get` still copy a crashed writer's hole as zeros if others have overwritten as many bytes. So does `cp` of a small hole to another file system | `hole_bytes` is a lower bound (`file_usage.h:21`); `cp` then calls only `read` | Incomplete fix; 8280f62 has no such check | `copy_with_lost_writes.py` |
| 5 | Medium; programs then write to the local directory | After `umount -l` and a new mount at that path, SIGTERM of the old daemon detaches the new mount | `fuse_session_unmount` goes by path (`mount.cpp:62`) | Both have it | `remount_before_exit.py` |
| 6 | Low; the contract of `add_user` | If only bind mounts remain, that of the first writer stays busy until no bind mount has a writer | The reference to the working directory (`superblock_reference.cpp:53`) | Regression | `busy_bind_mount.py` |
| 7 | Test; P5 | The rule `failed-handle` accepts two wrong histories | `list_reports_of_other_losses` counts every write without `is_saved` | Regression | `checker_strictness.py` |

No find: `failover_load.py` in its four modes, and `unmount_under_load.py`.
