"""MT3, MT36: a name in the working directory resolves after another machine has moved directories.
Trigger: a shell on machine A is in old/new. Machine B runs `mv old/new new; mv old new/old`.
In the control, A uses the new absolute path first.
Expected: `cat old/file` works in that shell. Got: ELOOP, for every command.
"""
import os

from harness import run_command
from mount_support import IS_CONTROL, run_check, save_bytes


def check_lookup(testbed):
    first, second = testbed.add_mount(), testbed.add_mount()
    os.makedirs(f"{first}/old/new")
    save_bytes(f"{first}/old/file", b"content")
    os.chdir(f"{first}/old/new")
    os.rename(f"{second}/old/new", f"{second}/new")
    os.rename(f"{second}/old", f"{second}/new/old")
    if IS_CONTROL:
        os.stat(f"{first}/new")
    results = [run_command("cat", "old/file") for _ in range(3)]
    os.chdir("/")
    outputs = [(result.stdout + result.stderr).strip() for result in results]
    return outputs == ["content"] * 3, "'content' 3 times", outputs


run_check(check_lookup)
