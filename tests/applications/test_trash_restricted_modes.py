"""Undeletes of trash entries from commit 8280f62 whose directories are unidentified."""

from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_trash_directories import start_trash_cluster
from applications.test_undelete_selection import run_script
from support.cluster import Cluster
from support.releases import get_release_binary
from support.users import KeyHolder, needs_root, run_as_user


def delete_shared_tree(cluster: Cluster, is_upgraded: bool) -> Path:
    """Deletes /project/run of user 2000 as user 2001, and returns the mount point."""
    root = cluster.mount().path
    root.chmod(0o777)
    run_script(2000, root, "umask 0; mkdir -p project/run; echo saved > project/run/file")
    run_script(2001, root, "rm -r project/run; touch new project/new")
    if is_upgraded:
        cluster.upgrade()
    return root


@needs_root
def test_refused_shared_tree_is_restored_with_a_target_path(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_trash_cluster(start_cluster, binary=get_release_binary("8280f62"))
    root = delete_shared_tree(cluster, is_upgraded=True)
    user = KeyHolder(cluster, "user-2001")
    result = user.run_command("undelete", "/project/run", check=False)
    assert "--to" in result.stdout + result.stderr
    user.run_command("undelete", "/project/run", "--to", "/project/run")
    assert run_as_user(2001, "cat", root / "project/run/file").stdout == "saved\n"


@needs_root
@pytest.mark.parametrize("is_upgraded", [
    False, pytest.param(True, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="the parent directory is unidentified, so the tree needs --to"))])
def test_deleting_user_restores_the_shared_tree_of_another_user(
        start_cluster: Callable[..., Cluster], is_upgraded: bool) -> None:
    cluster = start_trash_cluster(start_cluster, binary=get_release_binary("8280f62"))
    root = delete_shared_tree(cluster, is_upgraded)
    result = KeyHolder(cluster, "user-2001").run_command("undelete", "/project/run", check=False)
    assert run_as_user(2001, "cat", root / "project/run/file").stdout == "saved\n", result


@needs_root
@pytest.mark.parametrize("replacement", ["mkdir", "undelete"])
def test_directory_that_is_undeleted_to_the_path_exposes_no_entry(
        start_cluster: Callable[..., Cluster], replacement: str) -> None:
    cluster = start_trash_cluster(start_cluster, binary=get_release_binary("8280f62"))
    root = cluster.mount().path
    root.chmod(0o777)
    run_script(2000, root, """
        umask 022; mkdir -p public/run; mkdir -m 700 run; echo private > run/file
        rm -r run/file public/run; mv run previous""")
    cluster.upgrade()
    if replacement == "mkdir":
        run_script(2000, root, "mkdir -m 755 run")
    else:
        cluster.run_command("undelete", "/public/run", "--to", "/run")
    cluster.run_command("undelete", "/run/file", check=False)
    assert run_as_user(2002, "cat", root / "run/file").stdout == ""
