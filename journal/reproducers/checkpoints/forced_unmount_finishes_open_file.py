"""journal/bug-unreported-loss.md: the file of a program whose mount ends replaces no other file.
Trigger: `umount -f` ends the mount while a program has half of its bytes in a shared mapping.
In the control, SIGTERM ends the mount.
Expected: EIO from the rename. Got: the good checkpoint is replaced by one with zeros.
"""
import mmap
import os
import signal

from checkpoint_support import OLD_CONTENT, get_attributes, get_outcome, signal_mount, start_writer
from harness import run_command
from mount_support import IS_CONTROL, read_file, run_check, save_bytes


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/state", OLD_CONTENT)
    save_bytes(f"{second}/new", b"tail", 4096)

    def store_bytes(descriptor):
        mapping = mmap.mmap(descriptor, 4096)
        mapping[:4] = b"head"
        return mapping

    start_writer(testbed, f"{first}/new", store_bytes)
    if IS_CONTROL:
        signal_mount(testbed, first, signal.SIGTERM)
    else:
        run_command("umount", "-f", first)
    testbed.daemons[first].wait(30)
    lost_count = get_attributes(testbed, "new")["lost_transaction_count"]
    outcome = get_outcome(os.rename, f"{second}/new", f"{second}/state")
    content = read_file(f"{second}/state")
    return (content == OLD_CONTENT, f"EIO and {OLD_CONTENT}",
            f"{outcome} and {content[:14]}; lost_transaction_count {lost_count}")


run_check(check_file, "--lease", "3s")
