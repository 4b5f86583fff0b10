"""journal/bug-lost-tail.md: a marked file with a lost tail is not copied without an error.
Trigger: the committed size is a multiple of the page size; the control has 100 bytes more.
shutil.copy, which uses sendfile, copies it over the good checkpoint, and shutil.move moves it to
another file system.
Expected: EIO from both. Got: success, a short copy, and the marked source removed.
"""
import os
import shutil
import signal

from checkpoint_support import (OLD_CONTENT, finish_writer, get_attributes, get_outcome,
                                interrupt_writer, signal_mount)
from mount_support import IS_CONTROL, run_check, save_bytes

SIZE = (1 << 20) + 100 * IS_CONTROL


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/state", OLD_CONTENT)
    save_bytes(f"{second}/new", b"h" * SIZE)
    writer = interrupt_writer(testbed, first, "new", SIZE, b"LOST", signal.SIGSTOP)
    signal_mount(testbed, first, signal.SIGCONT)
    finish_writer(testbed, writer)
    assert get_attributes(testbed, "new")["is_incomplete"]
    outcomes = [get_outcome(shutil.copy, f"{second}/new", f"{second}/state"),
                get_outcome(shutil.move, f"{second}/new", f"{testbed.directory}/archive")]
    return ("ok" not in outcomes, "EIO from both",
            f"{outcomes}; source exists: {os.path.exists(f'{second}/new')}")


run_check(check_file, "--lease", "3s")
