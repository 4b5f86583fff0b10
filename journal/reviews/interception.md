# Review of interception

A model that had not written the change read `src/intercept` and ran programs under `leasefs run` on two mounts and four data servers.

| Check | Result |
| --- | --- |
| Random series of 60 calls on three descriptors of one file, compared with tmpfs after each call: writes, appends, raw system calls, seeks, truncates, `fallocate`, `mmap`, `dup2`, `sendfile`, and reads from the other mount | One difference, below. None in 140 series without the library. |
| The same, with the offset set again after each append | None in 200 series with 3,389 staged writes |
| Six writers on two mounts record each returned write, and are killed. Meanwhile a data server or the metadata server is killed or paused, or a mount is paused. | 1.29 million writes, none missing or wrong. The checker found a changed byte in each run. |

**Found:** after a staged extension, an append through another descriptor of the file, with `O_APPEND` set by `fcntl`, left that descriptor's offset at the kernel's earlier size
plus its length. The library updated the size only for the descriptor that had staged the extension. After the fix, 140 series with 2,091 staged writes had no difference.

Not tried: several threads on one descriptor, full disks, and the mount's side of the code, which was not read.
