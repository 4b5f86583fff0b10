"""POSIX ACLs through mounts, the library, per-user keys and the commands."""

import errno
import os
import stat
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.sharing import back_up_and_restore, expect_errno, fail_over
from applications.test_request_counts import count_requests
from cluster.test_user_keys import USER, Caller, write_user_config
from cluster.workloads import expect_error
from support.client import ErrorCode, encode_bytes
from support.cluster import Cluster
from support.processes import wait_until
from support.users import KeyHolder, expect_command_error, needs_root, run_as_user

pytestmark = needs_root

ACCESS_ACL = "system.posix_acl_access"
NAMED_USER_ID = 60001
GROUP_MEMBER_ID = 60002  # Also the id of the owning group.
OTHER_USER_ID = 60003


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


@pytest.fixture
def local_directory(cluster: Cluster) -> Path:
    """A directory with ACL support that every user can reach."""
    cluster.directory.chmod(0o755)
    path = cluster.directory / "local"
    path.mkdir(0o755)
    return path


def run_script(directory: Path, script: str) -> str:
    return subprocess.run(["sh", "-ec", f"umask 022; {script}"], cwd=directory, check=True,
                          text=True, stdout=subprocess.PIPE).stdout


def format_acls(directory: Path) -> str:
    return run_script(directory, "find . -mindepth 1 | sort | xargs getfacl --numeric --physical")


def list_readers(path: Path) -> set[int]:
    return {user_id for user_id in (NAMED_USER_ID, GROUP_MEMBER_ID, OTHER_USER_ID)
            if run_as_user(user_id, "cat", path).returncode == 0}


def create_file(path: Path, acl: str) -> Path:
    path.write_text("content")
    os.chown(path, 0, GROUP_MEMBER_ID)
    subprocess.run(["setfacl", "--set", acl, path], check=True)
    return path


def create_shared_file(path: Path) -> Path:
    """Only the owner and NAMED_USER_ID may read it, although its mode is 0640."""
    return create_file(path, f"u::rw,u:{NAMED_USER_ID}:r,g::-,o::-")


@pytest.mark.parametrize("command", [
    'cp -a "$0" "$1"', 'rsync -aA "$0/" "$1"', 'mv "$0" "$1"',
    'mkdir "$1"; tar --acls -C "$0" -c . | tar --acls -C "$1" -x'])
def test_copy_programs_keep_acls_in_both_directions(
        cluster: Cluster, local_directory: Path, command: str) -> None:
    writer, reader = cluster.mount().path, cluster.mount().path
    source = local_directory / "source"
    source.mkdir()
    create_shared_file(source / "file")
    run_script(source, f"""
        touch plain; ln -s file link; mkfifo fifo; setfacl -m g:{OTHER_USER_ID}:w fifo
        mkdir -p tree/plain; setfacl -m u:{OTHER_USER_ID}:-,d:u:{NAMED_USER_ID}:rwx,d:o::- tree
        mkdir tree/inherited; touch tree/inherited/file; chmod 2750 tree/inherited""")
    expected_acls = format_acls(source)
    subprocess.run(["sh", "-ec", command, source, writer / "copy"], check=True)
    assert format_acls(reader / "copy") == expected_acls
    assert list_readers(reader / "copy/file") == {NAMED_USER_ID}
    subprocess.run(["sh", "-ec", command, reader / "copy", local_directory / "copy"], check=True)
    assert format_acls(local_directory / "copy") == expected_acls


def test_revocation_applies_at_once_on_every_mount(cluster: Cluster) -> None:
    roots = [cluster.mount().path for _ in range(2)]
    (roots[0] / "directory").mkdir()
    create_shared_file(roots[0] / "directory/file")
    for name, entry in (("directory", "rx"), ("directory/file", "r")):
        time.sleep(1.1)  # A directory lease then covers the file.
        for root in 2 * roots:
            assert list_readers(root / "directory/file") == {NAMED_USER_ID}
        run_script(roots[0], f"setfacl --no-mask -m u:{NAMED_USER_ID}:- {name}")
        for root in reversed(roots):
            assert list_readers(root / "directory/file") == set()
        run_script(roots[0], f"setfacl -m u:{NAMED_USER_ID}:{entry} {name}")


def test_acls_cost_no_request(cluster: Cluster) -> None:
    root = cluster.mount().path
    run_script(root, f"""
        setfacl -m d:u:{NAMED_USER_ID}:rx .; mkdir -p a/b/c; chown -R {OTHER_USER_ID} .""")
    assert count_requests(cluster, os.stat, root / "a/b/c") == 1
    assert count_requests(cluster, os.getxattr, root / "a/b/c", ACCESS_ACL) == 1


@pytest.mark.parametrize("restart", [fail_over, back_up_and_restore])
def test_acls_are_durable(cluster: Cluster, restart: Callable[[Cluster], None]) -> None:
    root = cluster.mount().path
    create_shared_file(root / "file")
    run_script(root, f"mkdir tree; setfacl -m d:g:{OTHER_USER_ID}:rw tree; touch tree/file")
    expected_acls = format_acls(root)
    restart(cluster)
    root = cluster.mount().path
    assert format_acls(root) == expected_acls
    assert list_readers(root / "file") == {NAMED_USER_ID}


@pytest.mark.parametrize("has_user_key", [False, True])
def test_server_enforces_acls_for_the_library(cluster: Cluster, has_user_key: bool) -> None:
    root = cluster.mount().path
    user = Caller(cluster, USER.pw_uid, has_user_key)
    user.group_ids = [USER.pw_gid]
    create_file(root / "user", f"u::rw,u:{USER.pw_uid}:rw,g::-,m::r,o::-")
    create_file(root / "group", f"u::rw,g::-,g:{USER.pw_gid}:r,o::-")
    create_file(root / "denied", f"u::rw,u:{USER.pw_uid}:-,g::r,o::r")
    run_script(root, f"""
        mkdir -m 700 tree; setfacl -m u:{USER.pw_uid}:rwx,d:u:{NAMED_USER_ID}:rw,d:o::- tree
        setfacl -m u:{NAMED_USER_ID}:x,u:{OTHER_USER_ID}:x tree""")
    for path in ("/user", "/group"):
        assert user.open_file(path).read(0, 100) == b"content"
        with expect_error(ErrorCode.ACCESS_DENIED):
            user.open_file(path, "w")
    with expect_error(ErrorCode.ACCESS_DENIED):
        user.open_file("/denied")
    user.open_file("/tree/new", "w", mode=0o644).close()
    assert list_readers(root / "tree/new") == {NAMED_USER_ID}
    with expect_error(ErrorCode.NOT_PERMITTED):
        user.call_method("SetExtendedAttribute", "/denied", name=encode_bytes(ACCESS_ACL))


def test_mount_with_a_per_user_key_obeys_acls(
        cluster: Cluster, local_directory: Path, request: pytest.FixtureRequest) -> None:
    root = cluster.mount().path
    create_shared_file(root / "shared")
    create_file(root / "denied", f"u::rw,u:{NAMED_USER_ID}:-,g::r,o::r")
    # Cluster.mount() would access this mount as root, which the key does not allow.
    cluster.start_command("mount", "--foreground", "--config",
                          write_user_config(cluster, NAMED_USER_ID), local_directory)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", local_directory], check=True))
    wait_until(lambda: str(local_directory) in Path("/proc/mounts").read_text(), "it is mounted")
    assert run_as_user(NAMED_USER_ID, "cat", local_directory / "shared").stdout == "content"
    result = run_as_user(NAMED_USER_ID, "cat", local_directory / "denied")
    assert os.strerror(errno.EACCES) in result.stderr
    expect_command_error(KeyHolder(cluster, f"user-{NAMED_USER_ID}"), "with an ACL", "get",
                         "/denied", "-")


def test_invalid_acl_changes_nothing(cluster: Cluster) -> None:
    path = create_shared_file(cluster.mount().path / "file")
    acl = os.getxattr(path, ACCESS_ACL)
    header, owner, user, group, mask, other = [acl[:4]] + [acl[n:n + 8] for n in range(4, 44, 8)]
    caller = Caller(cluster, 0, has_user_key=False)
    for value in (b"", acl[:-1], acl[:-8], b"\1" + acl[1:], header + owner + user + group + other,
                  header + user + owner + group + mask + other, acl + other,
                  header + owner + struct.pack("<HHI", 2, 8, 1) + group + mask + other,
                  header + owner + struct.pack("<HHi", 2, 4, -1) + group + mask + other,
                  header + owner + 508 * user + group + mask + other):
        with expect_error(ErrorCode.INVALID_ARGUMENT):
            caller.call_method("SetExtendedAttribute", "/file", name=encode_bytes(ACCESS_ACL),
                               value=encode_bytes(value))
    with expect_errno(errno.E2BIG):
        os.setxattr(path, ACCESS_ACL, header + owner + 508 * user + group + mask + other)
    assert os.getxattr(path, ACCESS_ACL) == acl
    largest_acl = header + owner + 507 * user + group + mask + other
    os.setxattr(path, ACCESS_ACL, largest_acl)
    assert os.getxattr(path, ACCESS_ACL) == largest_acl


@pytest.mark.parametrize("command", ["put", "get"])
def test_copy_commands_do_not_widen_access(
        cluster: Cluster, local_directory: Path, command: str) -> None:
    root = cluster.mount().path
    source, target = (local_directory, root) if command == "put" else (root, local_directory)
    os.chown(target, 0, GROUP_MEMBER_ID)
    target.chmod(0o2755)

    def copy_file(source_name: str, target_name: str) -> set[int]:
        cluster.run_command(command, source / source_name, target / target_name, umask=0o022)
        return list_readers(target / target_name)

    create_shared_file(source / "shared")
    create_file(source / "denied", f"u::rw,u:{NAMED_USER_ID}:-,g::r,o::r")
    create_file(source / "public", "u::rw,g::r,o::r")
    assert copy_file("shared", "shared") == set()
    assert NAMED_USER_ID not in copy_file("denied", "denied")

    create_shared_file(target / "replaced_shared")
    create_file(target / "replaced_plain", "u::rw,g::r,o::-")
    run_script(target, f"setfacl -m d:u:{OTHER_USER_ID}:r,d:g::-,d:o::- .")
    assert copy_file("public", "replaced_shared") == {NAMED_USER_ID}
    assert copy_file("public", "replaced_plain") == {GROUP_MEMBER_ID}
    assert copy_file("public", "new") == {OTHER_USER_ID}


def test_put_that_cannot_keep_the_group_does_not_widen_access(cluster: Cluster) -> None:
    root = cluster.mount().path
    root.chmod(0o777)
    path = create_file(root / "file", f"u::rw,u:{NAMED_USER_ID}:r,g::r,o::-")
    KeyHolder(cluster, f"user-{USER.pw_uid}").run_command("put", "-", "/file", input="new")
    assert list_readers(path) == {NAMED_USER_ID}
    assert "group::---" in format_acls(root)


def test_default_acl_replaces_the_umask_of_commands(cluster: Cluster) -> None:
    root = cluster.mount().path
    run_script(root, "mkdir shared plain; setfacl -m d:g::rwx,d:o::- shared")
    for name, expected_modes in (("shared", [0o770, 0o770, 0o660]),
                                 ("plain", [0o700, 0o700, 0o600])):
        cluster.run_command("mkdir", "-p", f"/{name}/a/b", umask=0o077)
        cluster.run_command("put", "-", f"/{name}/a/file", input="content", umask=0o077)
        assert [stat.S_IMODE((root / name / path).stat().st_mode)
                for path in ("a", "a/b", "a/file")] == expected_modes


@pytest.mark.parametrize("former_acl, later_acl, is_refused", [
    (f"u:{NAMED_USER_ID}:rx,g::-,o::-", f"u:{NAMED_USER_ID}:rx,g::-,o::-", False),
    (f"u:{NAMED_USER_ID}:rx,g::-,o::-", "g::-,o::-", False),
    (f"u:{NAMED_USER_ID}:rx,g::-,o::-", "g::rx,o::-", True),
    (f"u:{NAMED_USER_ID}:rx,g::-,o::-", f"u:{OTHER_USER_ID}:rx,g::-,o::-", True),
    ("g::rx,o::-", f"u:{OTHER_USER_ID}:rx,g::rx,o::-", True),
    (f"u:{OTHER_USER_ID}:-,g::rx,o::rx", "g::rx,o::rx", True),
    (f"u:{OTHER_USER_ID}:-,g::rx,o::rx", f"u:{OTHER_USER_ID}:-,g::rx,m::-,o::rx", True),
    ("g::rx,o::rx", f"u:{OTHER_USER_ID}:rwx,g::rx,o::rx", False)])
def test_undelete_compares_the_acls_of_a_replaced_directory(
        cluster: Cluster, former_acl: str, later_acl: str, is_refused: bool) -> None:
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    root = cluster.mount().path
    make_directory = f"mkdir run; chgrp {GROUP_MEMBER_ID} run; setfacl --set u::rwx"
    run_script(root, f"{make_directory},{former_acl} run; touch run/file")
    former_readers = list_readers(root / "run/file")
    run_script(root, f"rm -r run; {make_directory},{later_acl} run")
    result = cluster.run_command("undelete", "/run/file", check=False)
    assert list_readers(root / "run/file") <= former_readers
    assert ("wider mode or ACL" in result.stderr, os.listdir(root / "run")) == (
        is_refused, [] if is_refused else ["file"])


def test_undeleted_tree_has_its_own_acls(cluster: Cluster) -> None:
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    root = cluster.mount().path
    run_script(root, f"mkdir run; touch run/plain; setfacl -m d:u:{NAMED_USER_ID}:r,u:1:x run")
    create_shared_file(root / "run/file")
    expected_acls = format_acls(root)
    run_script(root, f"rm -r run; setfacl -m d:u:{OTHER_USER_ID}:rwx .")
    cluster.run_command("undelete", "/run")
    assert format_acls(root) == expected_acls
