"""journal/bug-lost-overwrite.md, CO26: a lost overwrite does not read as the older bytes.
Trigger: A writes elsewhere in the file, B saves a record, A overwrites that record in the same
transaction, and A's mount is stopped beyond its lease. With --mapping, A instead overwrites the
record through a mapping under flock. In the control, B saves the record before A's first write.
Expected: EIO from a read of the record. Got: B's older record, from a marked file.
"""
import fcntl
import mmap
import os
import signal
import sys

from checkpoint_support import finish_writer, signal_mount, start_writer, wait_for_abort
from mount_support import IS_CONTROL, run_check, save_bytes

OFFSET = 4096


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    path = f"{second}/table"
    save_bytes(path, b"0" * 2 * OFFSET)
    uses_mapping = "--mapping" in sys.argv and not IS_CONTROL
    if IS_CONTROL or uses_mapping:
        save_bytes(path, b"old!", OFFSET)

    def overwrite_record(descriptor):
        mapping = None
        if uses_mapping:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            mapping = mmap.mmap(descriptor, 0)
            mapping[OFFSET:OFFSET + 4] = b"new!"
        else:
            os.pwrite(descriptor, b"head", 0)
            if not IS_CONTROL:
                save_bytes(path, b"old!", OFFSET)
            os.pwrite(descriptor, b"new!", OFFSET)
        signal_mount(testbed, first, signal.SIGSTOP)
        return mapping

    writer = start_writer(testbed, f"{first}/table", overwrite_record)
    wait_for_abort(testbed, "table")
    signal_mount(testbed, first, signal.SIGCONT)
    finish_writer(testbed, writer)
    ranges = os.getxattr(path, "user.leasefs.incomplete").decode()
    with open(path, "rb", buffering=0) as file:
        try:
            record = os.pread(file.fileno(), 4, OFFSET)
        except OSError as error:
            record = error.strerror
    return record != b"old!", "EIO", f"{record} with lost ranges {ranges}"


run_check(check_file, "--lease", "3s")
