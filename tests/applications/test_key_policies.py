"""Revoked keys, root squash and CAP_DAC_READ_SEARCH, through mounts and commands."""

import contextlib
import errno
import os

import pytest

from applications.sharing import back_up_and_restore, expect_errno, fail_over
from cluster.test_recall import assert_fenced, wait_until_accepted
from support.protocol import Protocol
from support.users import KeyHolder, expect_command_error, needs_root, run_as_user

USER_ID = 54321
ANONYMOUS_ID = 65534
READ_CAPABILITY = ("--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search")


def test_revocation_ends_only_the_sessions_of_one_key(cluster):
    revoked, other = KeyHolder(cluster, "client-1"), KeyHolder(cluster, "client-2")
    revoked_root, other_root = (cluster.mount(config_path=holder.config_path).path
                                for holder in (revoked, other))
    (revoked_root / "saved").write_text("saved")
    descriptor = os.open(revoked_root / "saved", os.O_RDWR)
    with open(other_root / "other", "wb", buffering=0) as other_file:
        other_file.write(b"before ")
        result = cluster.run_json_command("key", "revoke", cluster.directory / "client-1.key")
        assert (result["name"], result["evicted_count"]) == ("client-1", 1)
        other_file.write(b"after")
    with pytest.raises(OSError):
        os.write(descriptor, b"wrong")
        os.fsync(descriptor)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    with expect_errno(errno.EACCES):
        os.listdir(revoked_root)
    assert (other_root / "other").read_text() == "before after"

    def check_revocation():
        for arguments in (["ls"], ["status"], ["trash", "list"]):
            expect_command_error(revoked, "the key client-1 is revoked", *arguments)
        other.run_command("ls")

    check_revocation()
    fail_over(cluster)
    check_revocation()
    back_up_and_restore(cluster)
    check_revocation()
    assert {"name": "client-1", "is_revoked": True, "root_squash": False,
            "client_count": 0} in cluster.run_json_command("key", "list")["keys"]
    cluster.run_command("key", "unrevoke", "client-1")
    revoked.run_command("ls")


def test_revoked_keys_are_fenced_and_have_replacements(start_cluster):
    cluster = start_cluster(lease="60s")
    for name in ("", "server", "client-0", "client-01", "user", "user-x", "client-40000"):
        expect_command_error(cluster, "invalid key name", "key", "revoke", name)
    expect_command_error(cluster, "missing.key", "key", "revoke", "missing.key")
    expect_command_error(cluster, "cannot revoke itself", "key", "revoke", "operator")
    user = KeyHolder(cluster, f"user-{USER_ID}")
    expect_command_error(user, "operator key", "key", "revoke", "client")

    file = cluster.start_client(config_path=user.config_path).open_file("/file", "rw")
    protocol = Protocol(cluster.start_client("operator"))
    replay = protocol, file.get_ticket(), protocol.describe_placement("/file")
    wait_until_accepted(*replay)
    cluster.run_command("key", "revoke", f"user-{USER_ID}")
    assert_fenced(*replay)

    operator = KeyHolder(cluster, "operator-1")
    operator.run_command("key", "revoke", "operator")
    expect_command_error(cluster, "is revoked", "key", "unrevoke", "operator")
    expect_command_error(user, "is revoked", "ls")
    KeyHolder(cluster, f"user-{USER_ID}-1").run_command("mkdir", "/directory")
    assert operator.run_json_command("stat", "/directory")["user_id"] == USER_ID

    # The serial number is part of what the key proves.
    key_path = cluster.directory / f"user-{USER_ID}.key"
    key_path.write_text(key_path.read_text() + "serial = 1\n")
    expect_command_error(user, "authentication failed", "ls")


@needs_root
def test_root_squash_and_read_capability(cluster):
    node = KeyHolder(cluster, "client-1")
    root = cluster.mount("-o", "allow_other", config_path=node.config_path).path
    script = f"cd {root} && umask 077 && mkdir private && echo secret >private/file"
    assert run_as_user(USER_ID, "sh", "-c", script).returncode == 0
    path = root / "private/file"

    def run_with_capability(*command):
        return run_as_user(USER_ID + 1, *command, setpriv_options=READ_CAPABILITY)

    assert run_with_capability("cat", path).stdout == "secret\n"
    assert run_with_capability("ls", path.parent).stdout == "file\n"
    assert "Permission denied" in run_with_capability("rm", "-f", path).stderr
    assert run_as_user(USER_ID + 1, "cat", path).stdout == ""
    assert run_as_user(USER_ID + 1, "unshare", "--map-root-user", "cat", path).stdout == ""
    assert path.read_text() == "secret\n"

    expect_command_error(cluster, "--root-squash", "key", "set", "client-1", "--root-squash", "x")
    cluster.run_command("key", "set", "client-1", "--root-squash", "on")
    fail_over(cluster)
    with expect_errno(errno.EACCES):
        path.read_text()
    assert "Permission denied" in run_with_capability("cat", path).stderr
    assert run_as_user(USER_ID, "cat", path).stdout == "secret\n"
    expect_command_error(node, "permission denied", "rm", "/private/file")
    (root / "squashed").write_text("content")
    status = (root / "squashed").stat()
    assert (status.st_uid, status.st_gid, status.st_size) == (ANONYMOUS_ID, ANONYMOUS_ID, 7)
    with expect_errno(errno.EPERM):
        os.chown(root / "squashed", 0, 0)
    assert cluster.run_command("get", "/private/file", "-").stdout == "secret\n"

    cluster.run_command("key", "set", "client-1", "--root-squash", "off")
    assert path.read_text() == "secret\n"
