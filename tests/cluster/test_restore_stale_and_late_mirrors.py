"""Restores in which one mirror of a stripe is stale, and the other one starts late."""

from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.test_restore_missing_stripes import create_backup, write_units
from cluster.test_restore_path_records import assert_written_byte_count
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import wait_until


def mark_racy_xfail(value: object, reason: str) -> object:
    """The failure needs a count record, which a data server applies asynchronously."""
    return pytest.param(
        value, marks=pytest.mark.xfail(strict=False, raises=AssertionError, reason=reason))


def write_units_with_stale_mirror(cluster: Cluster, units: list[int]) -> str:
    """Writes `units` and stops the data servers. One mirror of stripe 0 misses their records.

    Returns the server of the other mirror. Stopping the first one during the writes has the same
    effect, unless its replica is replaced in time.
    """
    stale_node, late_node = list_stripe_servers(cluster, "/file")[0]
    cluster.stop_node(stale_node)
    cluster.copy_disk(stale_node)
    start_in_turn(cluster, [stale_node])
    write_units(cluster, units)
    stop_data_servers(cluster)
    cluster.restore_disk(stale_node)
    return late_node


def has_final_fsck_result(cluster: Cluster) -> bool:
    result = cluster.run_command("fsck", check=False)
    return result.returncode == 0 or "incomplete" in result.stdout


def restore_without_server(cluster: Cluster, backup_path: Path, late_node: str) -> None:
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node != late_node])


def commit_byte(cluster: Cluster, offset: int) -> None:
    client = cluster.start_client()
    client.write_file("/file", b"x", offset=offset)
    client.disconnect()


def restore_twice(cluster: Cluster, earlier_units: list[int], commit_count: int = 1) -> str:
    """Commits to stripe 0 between two restores of one backup, and leaves the data servers stopped.

    Returns the server that has missed the first restore.
    """
    backup_path = create_backup(cluster, earlier_units)
    late_node = write_units_with_stale_mirror(cluster, [1, 2])
    restore_without_server(cluster, backup_path, late_node)
    for index in range(commit_count):
        commit_byte(cluster, 1 + index)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path, "--number", 2)
    return late_node


def assert_intact_or_incomplete(cluster: Cluster, expected_count: int) -> None:
    wait_until(lambda: has_final_fsck_result(cluster), "fsck passes or reports an incomplete file")
    result = cluster.run_command("get", "/file", "-", check=False)
    assert "incomplete" in result.stderr or result.stdout.count("x") == expected_count


@pytest.mark.parametrize("is_late_node_first", [False, True])
@pytest.mark.parametrize("earlier_units, commit_count",
                         [([0, 1, 2], 1), ([0], 1), ([0], 2), ([0], 3)])
def test_second_restore_of_a_backup_keeps_a_commit_from_after_the_first(
        start_cluster: StartCluster, earlier_units: list[int], commit_count: int,
        is_late_node_first: bool) -> None:
    cluster = start_cluster(data_servers=8, metadata_servers=1)
    late_node = restore_twice(cluster, earlier_units, commit_count)
    other_nodes = [node for node in cluster.list_nodes("ds") if node != late_node]
    start_in_turn(cluster, [late_node] if is_late_node_first else other_nodes)
    cluster.kill_nodes("mds0")
    cluster.start_node("mds0")
    start_in_turn(cluster, other_nodes if is_late_node_first else [late_node])
    assert_intact_or_incomplete(cluster, 3 + commit_count)
    cluster.run_command("accept-loss", "/file", check=False)
    wait_until_fsck_passes(cluster)
    if not is_late_node_first or not list(cluster.directory.glob("ds*/data/diverged-*")):
        assert_written_byte_count(cluster, "/file", 3 + commit_count)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="no mutation lowers the version of a stripe")
def test_later_history_replaces_an_adopted_replica(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=8, metadata_servers=1)
    late_node = restore_twice(cluster, [0])
    start_in_turn(cluster, sorted(cluster.list_nodes("ds"), key=lambda node: node != late_node))
    cluster.run_command("accept-loss", "/file", check=False)
    assert_written_byte_count(cluster, "/file", 4)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the first change drops the history of the adopted replica")
def test_replica_of_the_later_history_is_noticed_after_a_change(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=8, metadata_servers=1)
    late_node = restore_twice(cluster, [0])
    log_path, = cluster.get_disk_path(late_node).glob("*-0.log")
    mirrors = [node for node in cluster.list_nodes("ds")
               if node != late_node and (cluster.get_disk_path(node) / log_path.name).exists()]
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node not in mirrors])
    if len(mirrors) > 1:
        for node in mirrors:
            cluster.run_command("drain", node, check=False)
    commit_byte(cluster, MIB + 1)
    start_in_turn(cluster, mirrors)
    assert_intact_or_incomplete(cluster, 5)


@pytest.mark.parametrize("later_units", [
    [], mark_racy_xfail([0], "the replica is compared with the backup, not the adopted version")],
    ids=["unchanged_stripe", "changed_stripe"])
def test_late_replica_with_only_reported_commits_does_not_mark_the_file(
        start_cluster: StartCluster, later_units: list[int]) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = create_backup(cluster, [0])
    write_units(cluster, later_units)
    late_node = write_units_with_stale_mirror(cluster, [1])
    restore_without_server(cluster, backup_path, late_node)
    client = cluster.start_client()
    client.write_file("/file", b"x", offset=1)
    client.disconnect()
    start_in_turn(cluster, [late_node])
    assert_written_byte_count(cluster, "/file", 3)


@pytest.mark.parametrize("is_write_committed", [True, False])
def test_late_replica_without_later_data_does_not_mark_an_open_file(
        start_cluster: StartCluster, is_write_committed: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = create_backup(cluster, [0])
    late_node = write_units_with_stale_mirror(cluster, [1])
    restore_without_server(cluster, backup_path, late_node)
    with cluster.start_client().open_file("/file", "w") as file:
        file.write(MIB + 1, b"x")
        if is_write_committed:
            file.sync()
        start_in_turn(cluster, [late_node])
    assert_written_byte_count(cluster, "/file", 3)


@pytest.mark.parametrize("is_backup_after_report", [True, False])
def test_adopted_late_replica_survives_the_next_restore(
        start_cluster: StartCluster, is_backup_after_report: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = create_backup(cluster, [0, 1])
    late_node = write_units_with_stale_mirror(cluster, [4])
    restore_without_server(cluster, backup_path, late_node)
    client = cluster.start_client()
    client.write_file("/file", b"x", offset=MIB + 1)
    client.disconnect()
    backup_path = take_backup(cluster, "later.backup")
    start_in_turn(cluster, [late_node])
    wait_until_fsck_passes(cluster)
    if is_backup_after_report:
        backup_path = take_backup(cluster, "last.backup")
    restore_cluster(cluster, backup_path, restore_number=2)
    assert_written_byte_count(cluster, "/file", 4)
    wait_until_fsck_passes(cluster)
    commit_byte(cluster, MIB + 2)
    restore_cluster(cluster, take_backup(cluster, "third.backup"), restore_number=3)
    assert_written_byte_count(cluster, "/file", 5)


def test_late_replica_with_a_later_commit_marks_an_open_file(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = create_backup(cluster, [0, 1])
    late_node = write_units_with_stale_mirror(cluster, [4])
    restore_without_server(cluster, backup_path, late_node)
    with cluster.start_client().open_file("/file", "w"):
        start_in_turn(cluster, [late_node])
    assert "incomplete" in cluster.run_command("get", "/file", "-", check=False).stderr
