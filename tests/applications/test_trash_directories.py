"""Trash entries whose directories were moved, replaced or bypassed with --to."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.sharing import MIB, get_usage
from applications.test_quota_limits import create_quota_directory
from applications.test_undelete_selection import run_script
from support.cluster import Cluster
from support.releases import RELEASES, get_release_binary
from support.users import expect_command_error, needs_root, run_as_user


def start_trash_cluster(start_cluster: Callable[..., Cluster], **options: object) -> Cluster:
    cluster = start_cluster(data_servers=2, metadata_servers=1, **options)
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    return cluster


def test_undelete_accepts_a_chosen_directory_with_the_same_name(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_trash_cluster(start_cluster)
    root = cluster.mount().path
    for name, mode in (("run1", 0o750), ("run2", 0o755)):
        (root / name / "output").mkdir(parents=True)
        (root / name / "output").chmod(mode)
    (root / "run1/output/file").write_text("saved")
    (root / "run1/output/file").unlink()
    cluster.run_command("undelete", "/run1/output/file", "--to", "/run2/output/file")
    assert os.listdir(root / "run2/output") == ["file"]


def test_undelete_checks_only_the_directories_below_the_chosen_target(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_trash_cluster(start_cluster)
    root = cluster.mount().path
    subprocess.run(["sh", "-ec", """
        umask 077; mkdir -p run/output; touch run/file run/output/file; rm -r run
        umask 022; mkdir -p run/output"""], cwd=root, check=True)
    expect_command_error(cluster, "/run has another owner", "undelete", "/run/file")
    expect_command_error(cluster, "/run/output has another owner", "undelete", "/run", "--to",
                         "/run")
    assert sorted(os.listdir(root / "run")) == ["file", "output"]
    assert os.listdir(root / "run/output") == []
    cluster.run_command("undelete", "/run/output", "--to", "/run/output")
    assert os.listdir(root / "run/output") == ["file"]


@pytest.mark.parametrize("purged_name", ["file", "link"])
def test_purge_moves_no_charge_to_another_quota(
        start_cluster: Callable[..., Cluster], purged_name: str) -> None:
    cluster = start_trash_cluster(start_cluster)
    root = cluster.mount().path
    run = create_quota_directory(cluster, root / "ocean", "--bytes", "8M") / "run"
    create_quota_directory(cluster, root / "ice", "--bytes", "1M")
    run.mkdir()
    (run / "file").write_bytes(bytes(6 * MIB))
    os.link(run / "file", run / "link")
    for name in ("file", "link"):
        (run / name).unlink()
    run.rename(root / "ice/run")
    cluster.run_command("trash", "purge", f"/ocean/run/{purged_name}")
    assert get_usage(cluster, "--directory", "/ocean") == (6 * MIB, 1)
    assert get_usage(cluster, "--directory", "/ice") == (0, 1)


def upgrade_with_changed_directories(start_cluster: Callable[..., Cluster]) -> tuple[Cluster, Path]:
    """Returns the cluster and the root of a mount."""
    cluster = start_trash_cluster(start_cluster, binary=get_release_binary(RELEASES[1]))
    root = cluster.mount().path
    root.chmod(0o1777)
    run_script(2000, root, """
        umask 022; mkdir owner partial next; mkdir -m 700 rotated
        touch owner/file partial/file partial/first rotated/file
        rm -r owner/file partial rotated/file; mv rotated previous; mv next rotated""")
    os.chown(root / "owner", 2001, 2001)
    cluster.run_command("undelete", "/partial/first")
    cluster.upgrade()
    return cluster, root


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="such a directory looks like a replacement, so the mode is restricted")
@pytest.mark.parametrize("name", ["owner", "partial"])
def test_entry_of_the_previous_release_keeps_its_mode_in_a_changed_directory(
        start_cluster: Callable[..., Cluster], name: str) -> None:
    cluster, root = upgrade_with_changed_directories(start_cluster)
    cluster.run_command("undelete", f"/{name}")
    assert run_as_user(2002, "cat", root / name / "file").returncode == 0


@needs_root
def test_entry_of_the_previous_release_is_compared_with_its_directory(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster, root = upgrade_with_changed_directories(start_cluster)
    for name in ("owner", "partial", "rotated"):
        report = cluster.run_json_command("undelete", f"/{name}")
        assert run_as_user(2002, "cat", root / name / "file").returncode != 0
        assert run_as_user(2000, "cat", root / name / "file").returncode == 0
        assert report["restricted_paths"] == [f"/{name}/file"]


@pytest.mark.parametrize("is_changed", [False, True])
def test_entries_of_the_previous_release_keep_their_modes_in_identified_directories(
        start_cluster: Callable[..., Cluster], is_changed: bool) -> None:
    cluster = start_trash_cluster(start_cluster, binary=get_release_binary(RELEASES[1]))
    root = cluster.mount().path
    subprocess.run(["sh", "-ec", """
        umask 022; mkdir -p home/run/tree/output; cd home/run
        touch first second tree/file tree/output/first tree/output/second
        rm -r first second tree"""], cwd=root, check=True)
    if is_changed:
        for path in ("home/new", "home/run/new"):
            (root / path).mkdir()
    cluster.upgrade()
    report = cluster.run_json_command("undelete", "/home/run")
    assert report["restored_count"] == 7
    top_paths = [f"/home/run/{name}" for name in ("first", "second", "tree")]
    assert report["restricted_paths"] == (top_paths if is_changed else [])
    assert (root / "home/run/tree/output/second").stat().st_mode & 0o777 == 0o644
