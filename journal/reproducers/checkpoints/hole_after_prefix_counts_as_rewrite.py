"""journal/bug-unreported-loss.md: a file with a crashed writer's hole replaces no other file.
Trigger: of three ranks, the middle one writes first and its mount crashes. Right away, the
first and then the last rank open the file and write their parts. The control swaps those two.
Expected: EIO from the rename. Got: the good checkpoint is replaced by one with zeros in the middle.
"""
import os
import signal

from checkpoint_support import OLD_CONTENT, get_outcome, signal_mount, start_writer
from mount_support import IS_CONTROL, read_file, run_check, save_bytes


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/state", OLD_CONTENT)

    def write_middle(descriptor):
        os.pwrite(descriptor, b"LOST", 4)
        signal_mount(testbed, first, signal.SIGKILL)

    start_writer(testbed, f"{first}/new", write_middle)
    for offset, data in sorted([(0, b"head"), (8, b"tail")], reverse=IS_CONTROL):
        save_bytes(f"{second}/new", data, offset)
    outcome = get_outcome(os.rename, f"{second}/new", f"{second}/state")
    content = read_file(f"{second}/state")
    return content == OLD_CONTENT, f"EIO and {OLD_CONTENT}", f"{outcome} and {content}"


run_check(check_file, "--lease", "3s")
