# Paths on a mount, and changing the striping

## Problem

Commands took only paths from the root of the file system, and a directory's striping was fixed by `mkdir`. On a lab's machines
only root can read the key, so a new method of the metadata server would not have helped users.

## Striping

| Option | Verdict |
| --- | --- |
| A method, called by the command | Needs a key. |
| An `ioctl` on the mount | Needs the method too, and a descriptor, and no standard tool can send it. |
| An attribute `user.leasefs.striping` | A server of 0.1.0 would store it and report success. |
| An attribute `system.leasefs.striping`, computed by the server | Chosen. 0.1.0 refuses the namespace, and the kernel leaves its permissions to the file system. |

One attribute holds all four settings, so one record changes them. Directories already copied their parent's settings at creation,
so the stored format is unchanged, and `-r` walks the tree.

## Paths

The kernel resolves the argument; the mount table gives the mount point; and `system.leasefs.path` of the mount point gives its path in
the file system. A path in the mount options would be wrong for a bind mount, and after a rename of a mounted subdirectory.

A wrong guess would let `rm -r` remove another tree, so each of these is an error:

- The mount's cluster id differs from the configuration's. File ids could not tell: each cluster counts them from 1.
- The root has an entry with the path of the mount point, so that the argument has two meanings.
- The mount is dead, or a symbolic link or `..` leaves it.
- `..` follows a missing name. `std::filesystem::weakly_canonical` would cancel both.

Resolving `.` or the mount point would have hidden them from the check that keeps `rm -r` from removing them, so they end in `/.`.
