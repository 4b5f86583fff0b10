"""journal/bug-late-mark.md: a late mark spares a file that was rewritten after the abort.
Trigger: a program stores into a mapping under flock, and its mount is stopped beyond the lease.
The next job takes the lock, rewrites the whole file in place and syncs. The mount resumes.
In the control, the first program uses pwrite in place of the store.
Expected: the saved file stays complete. Got: it is marked, and its rename gives EIO.
"""
import fcntl
import mmap
import os
import signal

from checkpoint_support import (finish_writer, get_attributes, get_outcome, signal_mount,
                                start_writer, wait_for_abort)
from mount_support import IS_CONTROL, run_check, save_bytes

SIZE = 8192


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/new", b"o" * SIZE)

    def store_bytes(descriptor):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping = mmap.mmap(descriptor, SIZE)
        if IS_CONTROL:
            os.pwrite(descriptor, b"LOST", 0)
        else:
            mapping[:4] = b"LOST"
        signal_mount(testbed, first, signal.SIGSTOP)
        return mapping

    writer = start_writer(testbed, f"{first}/new", store_bytes)
    wait_for_abort(testbed, "new")
    with open(f"{second}/new", "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(b"n" * SIZE)
    assert not get_attributes(testbed, "new").get("may_be_incomplete")
    signal_mount(testbed, first, signal.SIGCONT)
    os.listdir(first)
    finish_writer(testbed, writer)
    is_marked = get_attributes(testbed, "new")["is_incomplete"]
    outcome = get_outcome(os.rename, f"{second}/new", f"{second}/state")
    return outcome == "ok", "no mark, rename ok", f"is_incomplete {is_marked}, rename {outcome}"


run_check(check_file, "--lease", "3s")
