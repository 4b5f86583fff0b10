"""docs/posix.md: only a file that a program still has open for writing gets an unreported loss.
Trigger: `umount -l` while a program has a file mapped. A second later the program stores, syncs,
unmaps and closes without an error, and exits with 0. In the control, the unmount follows the exit.
Expected: the file replaces the old checkpoint. Got: EIO from the rename, until `accept-loss`.
"""
import mmap
import os
import signal
import time

from checkpoint_support import OLD_CONTENT, finish_writer, get_outcome
from harness import run_command
from mount_support import IS_CONTROL, repeat_for, run_check, save_bytes


def write_checkpoint(path):
    with open(path, "w+b") as file:
        file.truncate(4096)
        with mmap.mmap(file.fileno(), 0) as mapping:
            os.kill(os.getpid(), signal.SIGSTOP)
            mapping[:] = b"n" * 4096
            mapping.flush()
        os.fsync(file.fileno())


def check_file(testbed):
    observer, outcomes = testbed.add_mount(), []
    for iteration in repeat_for(60, 8):
        mount = testbed.add_mount()
        save_bytes(f"{observer}/state", OLD_CONTENT)
        process_id = testbed.fork_function(write_checkpoint, f"{mount}/new{iteration}")
        assert os.WIFSTOPPED(os.waitpid(process_id, os.WUNTRACED)[1])
        if not IS_CONTROL:
            assert run_command("umount", "-l", mount).returncode == 0
        time.sleep(1)
        finish_writer(testbed, process_id)
        if IS_CONTROL:
            time.sleep(0.2)
            assert run_command("umount", "-l", mount).returncode == 0
        testbed.daemons[mount].wait(30)
        outcomes.append(get_outcome(os.rename, f"{observer}/new{iteration}", f"{observer}/state"))
    return set(outcomes) == {"ok"}, "only successful renames", outcomes


run_check(check_file, "--lease", "3s")
