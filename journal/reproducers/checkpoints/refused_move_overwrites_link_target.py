"""journal/bug-lost-tail.md: shutil.move does not empty the good checkpoint after a refused rename.
Trigger: the target name is a symbolic link to the good checkpoint; in the control it is the file.
The source's writer has crashed with uncommitted writes.
Expected: an error, and the checkpoint intact. Got: no error, and the checkpoint overwritten.
"""
import os
import shutil
import signal

from checkpoint_support import OLD_CONTENT, get_outcome, interrupt_writer
from mount_support import IS_CONTROL, read_file, run_check, save_bytes


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    checkpoint = f"{second}/step-100"
    save_bytes(checkpoint, OLD_CONTENT)
    os.symlink("step-100", f"{second}/state")
    save_bytes(f"{second}/new", b"tail", 4)
    interrupt_writer(testbed, first, "new", 0, b"LOST", signal.SIGKILL)
    target = checkpoint if IS_CONTROL else f"{second}/state"
    outcome = get_outcome(shutil.move, f"{second}/new", target)
    content = read_file(checkpoint)
    return content == OLD_CONTENT, f"EIO and {OLD_CONTENT}", f"{outcome} and {content}"


run_check(check_file, "--lease", "3s")
