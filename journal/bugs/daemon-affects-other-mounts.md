# A daemon detached its successor, and kept a bind mount busy

**Found by** an independent tester, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `umount -l` and a new mount at the same path, SIGTERM to the old daemon removed the new mount. Programs then wrote to the local directory. | libfuse unmounts by path. | The daemon unmounts only its own device. Otherwise it just closes its connection. |
| With only bind mounts left, that of the first writer gave `EBUSY` while another one had a writer. It was in no release. | The daemon [held](detached-mount-end.md) that writer's working directory. | It holds a detached clone. |

**Cost.** A mount that another one covers stays behind as a dead mount. Without `CAP_SYS_ADMIN` the daemon cannot clone, so the second case remains there.

**Test.** `tests/applications/test_shared_mount_points.py`.
