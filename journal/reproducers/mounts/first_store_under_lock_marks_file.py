"""MT11, docs/posix.md: machines may store into one page under a lock, and in a file that is mapped
and open for writing, every lock updates the cached size.
Trigger: machine A has mapped a file and not yet accessed the mapping. Machine B appends a record
under a lock of the header. A takes that lock and stores into the header, far below either size.
In the control, A reads the mapping once before B's append.
Expected: no error. Got: EIO from the unlock, and B's saved record is marked as lost.
"""
import fcntl
import mmap
import os

from mount_support import IS_CONTROL, read_file, run_check, save_bytes

HEADER_SIZE = 8
RECORD = b"r" * 100


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{first}/table", b"0" * HEADER_SIZE + RECORD)
    descriptor = os.open(f"{first}/table", os.O_RDWR)
    mapping = mmap.mmap(descriptor, HEADER_SIZE)
    if IS_CONTROL:
        assert mapping[:1] == b"0"
    with open(f"{second}/table", "ab", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX, HEADER_SIZE)
        file.write(RECORD)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, HEADER_SIZE)
    mapping[:] = b"1" * HEADER_SIZE
    calls = {
        "unlock": lambda: fcntl.lockf(descriptor, fcntl.LOCK_UN, HEADER_SIZE),
        "munmap": mapping.close,
        "close": lambda: os.close(descriptor),
        "rename on B": lambda: os.rename(f"{second}/table", f"{second}/renamed"),
    }
    errors = []
    for name, function in calls.items():
        try:
            function()
        except OSError as error:
            errors.append(f"{name}: {error.strerror}")
    if os.path.exists(f"{second}/table"):
        ranges = os.getxattr(f"{second}/table", "user.leasefs.incomplete").decode()
        errors.append(f"lost ranges {ranges}")
    else:
        assert read_file(f"{second}/renamed") == b"1" * HEADER_SIZE + 2 * RECORD
    return not errors, "no error", errors or "none"


run_check(check_file)
