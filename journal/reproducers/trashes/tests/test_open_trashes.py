"""Open bugs of the trash, quotas and per-user keys."""

import os
from collections.abc import Callable

import pytest

from applications.sharing import MIB, fail_over, get_usage
from applications.test_quota_limits import create_quota_directory
from applications.test_undelete_selection import run_script
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until
from support.releases import RELEASES, get_release_binary
from support.users import KeyHolder, needs_root, run_as_user


def expect_failure(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def start_trash_cluster(start_cluster: Callable[..., Cluster], **options: object) -> Cluster:
    cluster = start_cluster(data_servers=2, metadata_servers=1, **options)
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    return cluster


@expect_failure("the server compares each target directory that has the name of a former one")
def test_undelete_accepts_a_chosen_directory_with_the_same_name(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_trash_cluster(start_cluster)
    root = cluster.mount().path
    for name, mode in (("run1", 0o750), ("run2", 0o755)):
        (root / name / "output").mkdir(parents=True)
        (root / name / "output").chmod(mode)
    (root / "run1/output/file").write_text("saved")
    (root / "run1/output/file").unlink()
    cluster.run_command("undelete", "/run1/output/file", "--to", "/run2/output/file", check=False)
    assert os.listdir(root / "run2/output") == ["file"]


@expect_failure("the removal of an entry charges the present quota of the other entry's directory")
def test_purge_moves_no_charge_to_another_quota(start_cluster: Callable[..., Cluster]) -> None:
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
    cluster.run_command("trash", "purge", "/ocean/run/file")
    assert get_usage(cluster, "--directory", "/ice") == (0, 1)


@needs_root
@expect_failure("all users share the row of the empty job, which belongs to its last reporter")
def test_per_user_key_sees_only_its_bytes_outside_a_job(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.environment.pop("SLURM_JOB_ID", None)
    holder = KeyHolder(cluster, "user-65534")
    cluster.run_command("put", "-", "/file", input="x" * MIB)
    holder.run_command("stat", "/file")

    def list_jobs() -> list[dict]:
        return holder.run_json_command("top", "--by=job", "--count=1", "--interval=1ms")["jobs"]

    wait_until(list_jobs, "the user has a row", timeout=20)
    assert [row["written_bytes"] for row in list_jobs()] == [0]


@needs_root
@expect_failure("infer_ancestor() identifies a directory by its age and owner")
@pytest.mark.parametrize("name, is_readable", [
    ("owner", True), ("partial", True), ("rotated", False)])
def test_entry_of_the_previous_release_is_compared_with_its_directory(
        start_cluster: Callable[..., Cluster], name: str, is_readable: bool) -> None:
    cluster = start_trash_cluster(start_cluster, binary=get_release_binary(RELEASES[1]))
    root = cluster.mount().path
    root.chmod(0o1777)
    run_script(2000, root, """
        umask 022; mkdir owner partial next; mkdir -m 700 rotated
        touch owner/file partial/file partial/first rotated/file
        rm -r owner/file partial rotated/file; mv rotated previous; mv next rotated""")
    os.chown(root / "owner", 2001, 2001)
    cluster.run_command("undelete", "/partial/first")
    cluster.binary = BINARY
    fail_over(cluster)
    cluster.run_command("undelete", f"/{name}", check=False)
    assert (run_as_user(2002, "cat", root / name / "file").returncode == 0) == is_readable
