# The trash

## Problem

`rm -r` on the wrong directory destroyed its files within a second, and a metadata backup holds no data.

## Where deleted files are

| Option | Against |
| --- | --- |
| A hidden directory per user, as in HDFS | `rm -r`, `du` and `rsync` of the parent walk into it. The permissions of the original path no longer protect a file, and the directory that has the setting cannot itself be removed. |
| Entries that name their parent's inode | `rm -r out; mkdir out` leaves entries whose parent no path reaches. |
| Entries by absolute path, outside the namespace (chosen) | An entry stores its path, and keeps the old one if a directory above it is renamed. |

`rm -r` arrives as one removal per name, so a tree is a range of paths, and needs no grouping. An entry keeps its inode as an open handle does, so
repair, rebalance and snapshots needed no change. The command sends a tree back in batches of 256, each entry in its own record, so that no step is long.

A directory returns as a new inode. The kernel marks a removed directory as dead for as long as a process is in it, and would go on refusing
its entries if the same inode number came back.

For 50,100 empty files and directories on a loaded machine, `trash list` took 1.2 s, `undelete` 3.4 s and `trash purge` 1.5 s. Removing them with 20 threads on one mount had taken 62 s.

## Space

| Option | Against |
| --- | --- |
| The trash counts toward no quota | Writing and deleting in a loop fills the cluster, which quotas exist to prevent. |
| A full cluster purges the oldest entries | One runaway job destroys everyone's deleted files, and the retention time promises nothing. |
| It counts, and only expiry or `trash purge` frees it (chosen) | `rm` does not help against `EDQUOT` or `ENOSPC`, so both messages name the trash. |

## Users without a key

Only root may read a machine's key, so the first version made every `undelete` a request to an administrator. An ioctl on the mount could carry any
request, but the kernel does not check it against a read-only bind mount, and a container would reach the whole trash. Extended attributes get that
check, and the directory on which they are set limits their scope. They have no reply to a change, so the command lists first and names entries by id.

## Permissions

The directory that protected a file may be gone, so an entry names three users: the owners of the file and of its directory, and the one who deleted
it, who could have renamed it instead. The last may not purge, so that a colleague's mistake stays reversible. The target path is resolved
without symbolic links; otherwise a user could choose where root restores a file.
