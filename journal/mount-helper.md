# The mount helper and subdirectory mounts

**Problem.** A client machine could not mount at boot, and after a crash of the daemon the next mount failed on the dead
mount point.

| Decision | Alternative | Reason |
| --- | --- | --- |
| `mount.leasefs` is a symbolic link to the program | A shell script | One option parser serves both commands. |
| `get_file_id()` maps the kernel's root node to the subdirectory | Mount the root and bind the subdirectory | A bind mount needs root and exposes the whole tree meanwhile. The mapping costs one process-wide variable. |
| The dead mount is detached after the cluster has replied | Detach it first | During the wait, programs would write to the local directory. A short interval between the detach and the mount remains. |
| The helper names the configuration file as the mount's source | `leasefs` | `mount -a` compares sources to skip mounted entries. |
| `-s` does not excuse an unknown option | Ignore it, as NFS does | A misspelled `subdirectory` would mount the whole tree. |

The alternatives were not built. One wrong guess: `mount` 2.38 drops `suid` and `dev` before it runs a helper, so mounts
from fstab are always `nosuid,nodev`.
