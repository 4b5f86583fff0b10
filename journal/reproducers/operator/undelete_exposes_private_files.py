"""OP31, AC14: `undelete` restores a tree with its owners and modes.
Trigger: a directory with mode 0700 is removed, and another user creates one with the same name in
the shared parent before the owner runs `undelete`. In the control nobody does.
Expected: the other user can neither read nor remove the files.
Got: exit status 0, and the files are restored into the other user's directory."""
import os

from harness import BINARY, run_command
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def run_as_user(user_id, command, directory):
    return run_command("sh", "-c", command, user=user_id, group=user_id, extra_groups=[],
                       cwd=directory, env={"PATH": os.environ["PATH"]}, umask=0o022)


def check_access(cluster):
    os.chmod(cluster.directory, 0o711)
    root = f"{cluster.directory}/mount"
    cluster.mount_directory(root)
    require_success(cluster.run_cli("trash", "set", "/", "--retention", "1h"))
    require_success(run_as_user(1001, "mkdir -m 700 run && echo secret > run/data", root))
    assert run_as_user(1002, "cat run/data", root).returncode != 0
    require_success(run_as_user(1001, "rm -r run", root))
    if not IS_CONTROL:
        require_success(run_as_user(1002, "mkdir -m 777 run", root))
    result = run_as_user(1001, f"{BINARY} undelete run", root)
    content = run_as_user(1002, "cat run/data", root).stdout
    return not content, "no access", f"exit status {result.returncode}, and {content!r} was read"


run_reproducer(check_access, "--data-servers", 2, "--metadata-servers", 1)
