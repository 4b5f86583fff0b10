"""Random calls of several users have the same results on two mounts as on a local ext4."""

import contextlib
import errno
import os
import random
import stat
import struct
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.users import needs_root

pytestmark = needs_root

CALL_COUNT = 2500
GROUPS_BY_USER = {0: [0], 101: [201], 102: [202, 201], 103: [203, 202, 204], 104: [204]}
USER_IDS, GROUP_IDS = [101, 102, 103, 104], [201, 202, 203, 204]
ACL_NAMES = ["system.posix_acl_access", "system.posix_acl_default"]
PATHS = ["a", "b", "c", "a/a", "a/b", "b/a", "b/b", "a/a/a"]
Call = Callable[[Path], object]


@pytest.fixture
def ext4_directory(cluster: Cluster) -> Iterator[Path]:
    path, image_path = cluster.directory / "ext4", cluster.directory / "ext4.img"
    path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image_path, "16M"], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
    yield path
    subprocess.run(["umount", path], check=True)


@contextlib.contextmanager
def act_as_user(user_id: int, umask: int) -> Iterator[None]:
    previous_umask, previous_groups = os.umask(umask), os.getgroups()
    os.setgroups(GROUPS_BY_USER[user_id][1:])
    os.setegid(GROUPS_BY_USER[user_id][0])
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)
        os.setgroups(previous_groups)
        os.umask(previous_umask)


def draw_acl(generator: random.Random) -> bytes:
    def encode_entry(tag: int, entry_id: int = 0xffffffff) -> bytes:
        return struct.pack("<HHI", tag, generator.choice([7, 7, 7, *range(8)]), entry_id)

    users, groups = (sorted(generator.sample(ids, generator.randrange(3)))
                     for ids in (USER_IDS, GROUP_IDS))
    has_mask = users or groups or generator.random() < 0.5
    return b"".join([struct.pack("<I", 2), encode_entry(1), *(encode_entry(2, n) for n in users),
                     encode_entry(4), *(encode_entry(8, n) for n in groups),
                     encode_entry(16) if has_mask else b"", encode_entry(32)])


def draw_call(generator: random.Random) -> tuple[str, Call]:
    name, other_name = generator.sample(PATHS, 2)
    mode = generator.choice([0o777, 0o777, 0o666, 0o2775, 0o1777, generator.randrange(0o1000)])
    acl_name, acl = generator.choice(ACL_NAMES), draw_acl(generator)
    flags = generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
    owner = generator.choice([-1, *USER_IDS]), generator.choice(GROUP_IDS)
    access = generator.randrange(1, 8)
    calls: dict[str, Call] = {
        "mkdir": lambda root: os.mkdir(root / name, mode),
        "mknod": lambda root: os.mknod(root / name, stat.S_IFREG | (mode & 0o777)),
        "create": lambda root: os.close(os.open(root / name, flags | os.O_CREAT, mode & 0o777)),
        "open": lambda root: os.close(os.open(root / name, flags)),
        "access": lambda root: os.access(root / name, access, effective_ids=True),
        "listdir": lambda root: sorted(os.listdir(root / name)),
        "truncate": lambda root: os.truncate(root / name, 0),
        "utime": lambda root: os.utime(root / name),
        "chmod": lambda root: os.chmod(root / name, mode),
        "chown": lambda root: os.chown(root / name, *owner),
        "set_acl": lambda root: os.setxattr(root / name, acl_name, acl),
        "set_access_acl": lambda root: os.setxattr(root / name, ACL_NAMES[0], acl),
        "remove_acl": lambda root: os.removexattr(root / name, acl_name),
        "get_acl": lambda root: os.getxattr(root / name, acl_name),
        "set_attribute": lambda root: os.setxattr(root / name, "user.name", b"value"),
        "unlink": lambda root: os.unlink(root / name),
        "rmdir": lambda root: os.rmdir(root / name),
        "rename": lambda root: os.rename(root / name, root / other_name)}
    kind = generator.choice(list(calls))
    return f"{kind} {name} {other_name} {mode:o} {flags} {acl_name}", calls[kind]


def run_call(call: Call, root: Path) -> object:
    try:
        return call(root)
    except OSError as error:
        return errno.errorcode[error.errno]


def describe_tree(root: Path) -> dict[str, object]:
    def describe_inode(path: Path) -> object:
        status = path.stat()
        return (oct(status.st_mode), status.st_uid, status.st_gid,
                {name: os.getxattr(path, name) for name in os.listxattr(path)})

    return {str(path.relative_to(root)): describe_inode(path) for path in root.rglob("*")}


@pytest.mark.parametrize("seed", range(4))
def test_random_calls_match_ext4(cluster: Cluster, ext4_directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    cluster.directory.chmod(0o755)
    expected_root = ext4_directory / "tree"
    roots = [cluster.mount().path / "tree" for _ in range(2)]
    for root in (expected_root, roots[0]):
        root.mkdir()
        root.chmod(0o777)
    results = set()
    for index in range(CALL_COUNT):
        description, call = draw_call(generator)
        user_id = generator.choice(list(GROUPS_BY_USER))
        with act_as_user(user_id, generator.choice([0, 0o002, 0o022, 0o077])):
            expected_result = run_call(call, expected_root)
            result = run_call(call, generator.choice(roots))
        assert result == expected_result, (
            index, user_id, description, describe_tree(expected_root))
        results.add(str(result))
        if result is None:
            assert describe_tree(generator.choice(roots)) == describe_tree(expected_root), (
                index, user_id, description)
    assert {"None", "True", "False", "EACCES", "EPERM", "ENODATA"} <= results
