"""Trash entries whose directories were moved, replaced or bypassed with --to."""

import os
import subprocess
from collections.abc import Callable

import pytest

from applications.sharing import MIB, get_usage
from applications.test_quota_limits import create_quota_directory
from support.cluster import Cluster
from support.users import expect_command_error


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
