"""docs/posix.md: after `umount -f`, a file that a program had open for writing replaces no other.
Trigger: `umount -f -l` ends the mount while a shell runs `{ first; second; } > new`. The second
command fails with ENOTCONN, and the shell exits. In the control, the unmount is `umount -f`.
Expected: EIO from the rename. Got: the good checkpoint is replaced by the first half of the file.
"""
import os
import subprocess

from checkpoint_support import OLD_CONTENT, get_outcome
from harness import run_command
from mount_support import IS_CONTROL, read_file, run_check, save_bytes

JOB = '{ /bin/echo head; echo ready >&2; read line; /bin/echo tail; } > "$1"'


def check_file(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    save_bytes(f"{second}/state", OLD_CONTENT)
    job = subprocess.Popen(["bash", "-ec", JOB, "job", f"{first}/new"], stdin=subprocess.PIPE,
                           stderr=subprocess.PIPE, text=True)
    assert job.stderr.readline() == "ready\n"
    run_command("umount", "-c", "-f", *([] if IS_CONTROL else ["-l"]), first)
    job.communicate("\n", timeout=20)
    assert job.returncode != 0, "the job has succeeded"
    testbed.daemons[first].wait(30)
    outcome = get_outcome(os.rename, f"{second}/new", f"{second}/state")
    content = read_file(f"{second}/state")
    return content == OLD_CONTENT, f"EIO and {OLD_CONTENT}", f"{outcome} and {content}"


run_check(check_file, "--lease", "3s")
