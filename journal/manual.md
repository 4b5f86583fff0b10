# The manual

**Problem.** `docs/` had 18 pages with 45,000 words, arranged by component. Each fix had added its exception to the page that a new operator read first.
The steps of a restore stood among three tables of special cases, and no page said how to replace a server.

| Option | Result |
| --- | --- |
| Shorten each page | Not tried: most rules are true, tests cite them, and they would be lost |
| Three layers: tasks in `docs/`, exact rules in `docs/reference`, internals in `docs/design` | Chosen. The task pages have 9,000 words, and the README 800, from 1,500. A test holds the limits. |

The rules moved almost verbatim, so the reference is as dense as before. The task pages link to a setting instead of repeating its default.

**Check.** The pages were followed from the packages on one machine. Each of eight nodes had its own host name, a loopback address and an overlay of the system directories;
four installed the .deb and four the tarball. The run covered the setup, a mount, the MPI job, the user and operator commands, the replacement of a
data server, a disk and an etcd member's disk, a crashed mount, the loss of both mirrors, `etcd init` without a quorum, and a restore from the archive.

| Found | Change |
| --- | --- |
| The packages had no MPI program to run | They include the example's source |
| The units name `/usr/bin` and a user that the tarball lacks | The tarball's steps create the same paths and user as the .deb |
| Wrong guess: only root can write to a new root directory. Its mode is 1777. | The page says so |
| `etcdctl` only times out if an endpoint has a host name and `members` an address | The page says to use the hosts of `members` |
| A removed file without data stayed degraded; its directory had a trash | The procedure purges it |

Not run: systemd itself, for which a script started each unit's `ExecStart` as its `User`; a mount without root, because the machine's `/dev/fuse` has mode 0600;
Slurm and containers. Loopback also needed addresses in `listen_address`, `metrics_address` and `members`.
