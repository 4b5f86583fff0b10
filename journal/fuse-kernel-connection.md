# The mount's own part of the FUSE protocol

## Problem

The mount used `fuse_session_custom_io` to add flags to libfuse's replies, and to read each request's header into the watchdog's memory. A default build of
libfuse 3.18.3 returns `ENOTSUP` for it, so the mount could not start. It also ignored three settings of the kernel.

| Option | Verdict |
| --- | --- |
| Bundle libfuse with the hook enabled | A copy of a library to maintain, and distributions would replace it. |
| Use the newer API where it exists | Two paths, and the watchdog needs its own read anyway. |
| Drop libfuse | About 40 requests to decode, and `fusermount3` to drive. |
| Read `/dev/fuse`, and encode the INIT, OPEN and CREATE replies | Chosen. It needs only `fuse_session_process_buf` and `fuse_reply_buf`. |

libfuse serves nothing before it has seen INIT, and answers that by itself. So it gets a copy with an unused id, whose reply the kernel ignores. The flags no longer depend on
libfuse's defaults. Requests above SYNCFS get `ENOSYS` from the mount: libfuse 3.18 would pass `FUSE_COPY_FILE_RANGE_64` to the handler of a copy, and the checks for lost locks
do not know that opcode.

Built against libfuse 3.18.3, whose `enable-custom-io` was at its default, the mount passed 104 tests: the POSIX scenarios, ACLs, mounting, mappings, the deviations and the settings below.

## The kernel's settings

| Setting | Source | Handling |
| --- | --- | --- |
| `default_request_timeout` | `fuse_init_server_timeout` uses it unless the INIT reply has a timeout, of 16 bits | The mount asks for 65535 s, but only if a timeout would apply anyway. |
| `max_request_timeout` | It caps that value, and `fuse_check_timeout` aborts the connection | The mount is refused. Failing each call shortly before the limit would lose write-backs, and end `F_SETLKW` with an error that programs do not expect. |
| `max_pages_limit` | It caps the reply's `max_pages` | The mount asks for at most that, and uses it to recognize split appends and reads. |

The tests show the mount copies of these files. So the kernel has split calls at 8 pages, but has never enforced a timeout in a test.

## syncfs

`fuse_sync_fs` sends SYNCFS only to virtiofs and, since 6.18, to `fuseblk` mounts.

| Option | Verdict |
| --- | --- |
| `fuseblk` on a loop device | Needs root and a device for each mount, changes the file system's type, and does nothing on Debian 12's kernels. |
| Keep a dirty page of a private file, whose write-back shows the call | The mapping would keep the mount busy. Not built. |
| `FUSE_HAS_SYNCFS`, bit 44 of protocol 7.47 | Chosen. The mount asks for it if the kernel offers it. The kernel here has 7.46, so no kernel with the flag has been tried. On a mount that was forced to be `fuseblk`, the handler committed the writes. |

## io_uring at a thread limit

If the kernel cannot start a first worker, `create_worker_cont` cancels the queued operations. Submitting them again would repeat that for as long as the limit holds. So the ring's thread makes
the system call itself, and that disk then does one such operation at a time.
