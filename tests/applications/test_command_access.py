"""Commands give nobody more access than the same calls on a mount."""

import os
import subprocess

from applications.test_keyless_commands import OTHER_ID, OWNER_ID, KeylessUser
from support.processes import wait_until
from support.users import needs_root

pytestmark = needs_root


def test_put_leaves_a_file_alone_that_is_renamed_to_its_temporary_name(cluster):
    root = cluster.mount().path
    for name, user_id, mode in ("input", OWNER_ID, 0o644), ("private", OTHER_ID, 0o600):
        (root / name).write_text(name)
        os.chown(root / name, user_id, user_id)
        (root / name).chmod(mode)
    with subprocess.Popen([cluster.binary, "put", "-", "/input"], env=cluster.environment,
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as put:
        (temporary_path,) = wait_until(lambda: list(root.glob(".leasefs-*.tmp")), "put has begun")
        (root / "private").rename(temporary_path)
        assert "has moved or replaced" in put.communicate("new input")[1]
    assert put.returncode != 0 and (root / "input").read_text() == "input"
    status = temporary_path.stat()
    assert (status.st_uid, status.st_mode & 0o777) == (OTHER_ID, 0o600)


def test_commands_follow_no_link_of_another_user_in_a_sticky_directory(cluster):
    root = cluster.mount().path
    (root / "private").write_text("secret")
    (root / "scratch").mkdir()
    (root / "scratch").chmod(0o1777)
    (root / "scratch/link").symlink_to("../private")
    assert cluster.run_command("get", "/scratch/link", "-").stdout == "secret"
    os.lchown(root / "scratch/link", OTHER_ID, OTHER_ID)
    for arguments in ("get", "/scratch/link", "-"), ("put", "-", "/scratch/link"):
        result = cluster.run_command(*arguments, input="new", check=False)
        assert result.returncode != 0 and "sticky directory" in result.stderr
    assert (root / "private").read_text() == "secret"


def test_keyless_du_shows_no_size_without_the_search_permission(cluster, work_directory):
    user = KeylessUser(cluster, work_directory)
    (user.root / "private").mkdir()
    (user.root / "private/file").write_bytes(bytes(12345))
    assert "12345" in user.run_command("du", "private").stdout
    (user.root / "private").chmod(0o744)
    result = user.run_command("du", "private")
    assert result.returncode != 0 and "12345" not in result.stdout
