"""journal/bug-lost-stores-under-lock.md: zeros for lost stores replace no good checkpoint.
Trigger: a program fills part of a file through a mapping under flock. Its mount is stopped beyond
the lease, and resumes before another machine's rename; in the control it resumes afterwards.
Expected: EIO from the rename. Got: the good checkpoint is replaced, and the stores never arrive.
"""
import fcntl
import mmap
import os
import signal
import time

from checkpoint_support import (OLD_CONTENT, finish_writer, get_outcome, signal_mount,
                                start_writer, wait_for_abort)
from mount_support import IS_CONTROL, run_check, save_bytes


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/state", OLD_CONTENT)
    save_bytes(f"{second}/new", b"tail", 4096)

    def store_bytes(descriptor):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping = mmap.mmap(descriptor, 4096)
        mapping[:4] = b"head"
        signal_mount(testbed, first, signal.SIGSTOP)
        return mapping

    writer = start_writer(testbed, f"{first}/new", store_bytes)
    wait_for_abort(testbed, "new")
    if not IS_CONTROL:
        signal_mount(testbed, first, signal.SIGCONT)
    time.sleep(2)
    with open(f"{second}/new", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        outcome = get_outcome(os.rename, f"{second}/new", f"{second}/state")
    signal_mount(testbed, first, signal.SIGCONT)
    finish_writer(testbed, writer)
    try:
        with open(f"{second}/state", "rb") as file:
            content = file.read()
    except OSError as error:
        content = error.strerror
    return content == OLD_CONTENT, f"EIO and {OLD_CONTENT}", f"{outcome} and {content[:20]}"


run_check(check_file, "--lease", "3s")
