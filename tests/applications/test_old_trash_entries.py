"""Trash entries of commit 8280f62 have neither the ids nor the modes of their directories."""

import errno
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.sharing import expect_errno
from applications.test_trash_directories import start_trash_cluster
from applications.test_undelete_selection import run_script
from support.cluster import Cluster
from support.releases import get_release_binary
from support.users import KeyHolder, expect_command_error, needs_root, run_as_user

pytestmark = needs_root


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_trash_cluster(start_cluster, binary=get_release_binary("8280f62"))


def mount_shared_root(cluster: Cluster) -> Path:
    root = cluster.mount().path
    root.chmod(0o777)
    return root


@pytest.mark.parametrize("has_key", [False, True])
def test_undelete_of_an_old_entry_exposes_nothing(cluster: Cluster, has_key: bool) -> None:
    root = mount_shared_root(cluster)
    replacements = {
        "renamed": "mv run previous; mv next run",
        "deleted": "mv run previous; mv next run; rmdir run",
        "created": "rmdir run; mkdir run",
        "undeleted": "mv run previous; rmdir next",
        "unchanged": ":"}
    for name, replacement in replacements.items():
        run_script(2000, root, f"""
            umask 022; mkdir -p {name}/next; cd {name}; mkdir -m 700 run
            echo secret > run/file; ln -s secret run/link; rm run/file run/link; {replacement}""")
    cluster.upgrade()
    cluster.run_command("undelete", "/undeleted/next", "--to", "/undeleted/run")
    if not has_key:
        del cluster.environment["LEASEFS_CONFIG"]
    for name in replacements:
        for path in (root / name, root / name / "run", root / name / "run/file"):
            expect_command_error(cluster, "an earlier release has deleted it", "undelete", path)
        assert list((root / name).glob("*/*")) == []
        cluster.run_command("undelete", root / name / "run/file", "--to", root / f"{name}.file")
        assert (root / f"{name}.file").read_text() == "secret\n"


def test_server_refuses_an_old_entry_without_a_chosen_target(cluster: Cluster) -> None:
    root = mount_shared_root(cluster)
    run_script(2000, root, "touch file; rm file")
    cluster.upgrade()
    (entry,) = cluster.run_json_command("trash", "list", "/")["entries"]
    # A pb::TrashCommand with `undelete`, which has entry_id and target_path.
    item = bytes([0x08, entry["id"] & 0x7f | 0x80, entry["id"] >> 7, 0x22, 5]) + b"/file"
    with expect_errno(errno.EPERM):
        os.setxattr(root, "system.leasefs.trash_command", bytes([0x12, len(item)]) + item)
    assert os.listdir(root) == []


def test_old_trees_keep_their_modes_with_a_chosen_target(cluster: Cluster) -> None:
    root = mount_shared_root(cluster)
    run_script(2000, root, """
        umask 022; mkdir -p owner partial tree/output; mkdir -m 700 private
        for name in owner partial tree/output private; do echo saved > $name/file; done
        touch partial/first; rm -r owner/file partial tree private
        umask 0; mkdir -p project/run; echo saved > project/run/file""")
    run_script(2001, root, "rm -r project/run; touch new project/new")
    os.chown(root / "owner", 2001, 2001)
    cluster.run_command("undelete", "/partial/first")
    cluster.upgrade()
    for path in ("/owner", "/partial", "/tree", "/private"):
        cluster.run_command("undelete", path, "--to", path)
    KeyHolder(cluster, "user-2001").run_command("undelete", "/project/run", "--to", "/project/run")
    for name in ("owner", "partial", "tree/output", "project/run"):
        assert run_as_user(2002, "cat", root / name / "file").stdout == "saved\n"
    assert (root / "private/file").read_text() == "saved\n"
    assert os.strerror(errno.EACCES) in run_as_user(2002, "cat", root / "private/file").stderr
