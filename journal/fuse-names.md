# Directories that another machine moves or removes

## Moved directories

After another machine had moved `x/run` to `y/run`, `mv y/run z/run` failed with `ESTALE` on every attempt. The kernel keeps one
parent per directory node. A lookup that finds the node elsewhere must move it, and only tries the locks for that; a rename already
holds them. Any lookup can fail in the same way while another thread renames.

| Option | Verdict |
| --- | --- |
| Invalidate the old name | It takes the old parent's lock, which the rename may hold, and a node in use stays. |
| A new generation | The kernel marks the old inode bad, so processes inside get `EIO`. |
| A new node whenever the parent has changed | Processes inside never get a right `getcwd` or `..` again. |
| The old node first, and a new one for the kernel's retry | Chosen. |

Nothing in a LOOKUP marks the retry. The mount takes it for one if the same thread looks up the same name again without having used
the node. That rule alone mistook `mkdir` followed by `stat` for a retry, and detached the working directory. So the system call and its
arguments must be the same too, where `/proc` shows them.

## Removed nodes

The metadata server keeps a removed inode only for the layouts of a regular file. Holding open directories there would cost two journal
records per `opendir`, and miss working directories. The mount remembers the last attributes of the directories, symbolic links and special
files that the kernel references, and answers with a link count of 0. That also serves the target of a replaced symbolic link.

## Current attributes

The kernel cached the attributes of directories for a second, so `fstat` and `stat .` could miss another machine's change. It asks for them
with the same request for a permission check, so making them current costs a round trip at the start of each path. Milliseconds per call on
loopback, three directories deep, three alternating runs of 100 calls at a load average of 50. The first column is the previous release:

| Call | Cached | Current |
| --- | --- | --- |
| `stat` | 0.7, 2.0, 2.0 | 1.7, 2.4, 2.6 |
| `fstatat` in the directory | 0.07, 0.66, 0.65 | 0.76, 1.0, 1.0 |
| Create and close | 9.4, 9.1, 7.2 | 9.1, 8.2, 8.1 |
| `unlink` | 5.6, 6.3, 6.0 | 7.1, 6.7, 6.8 |

[path-prefetch.md](path-prefetch.md) wins that round trip back.
