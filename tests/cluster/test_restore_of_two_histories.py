"""Second restores with a data server that has missed the first one."""

import pytest

from cluster.restores import restore_backup, start_in_turn, stop_data_servers, take_backup
from cluster.test_restore_evidence import StartCluster
from cluster.test_restore_missing_stripes import create_backup, move_replicas_away
from cluster.test_restore_stale_and_late_mirrors import (
    assert_intact_or_incomplete, commit_byte, mark_racy_xfail, restore_without_server,
    write_units_with_stale_mirror)
from cluster.workloads import MIB
from support.cluster import Cluster


def start_all_data_servers(cluster: Cluster, late_node: str, is_late_node_first: bool) -> None:
    start_in_turn(cluster, sorted(cluster.list_nodes("ds"),
                                  key=lambda node: (node == late_node) != is_late_node_first))


def restore_later_backup(cluster: Cluster, earlier_units: list[int]) -> str:
    """Restores a backup from after the first restore, and leaves the data servers stopped.

    Returns the server that has missed the first restore. Stripe 0 has commits in both histories.
    """
    backup_path = create_backup(cluster, earlier_units)
    late_node = write_units_with_stale_mirror(cluster, [4, 8, 12])
    restore_without_server(cluster, backup_path, late_node)
    commit_byte(cluster, MIB + 1)
    backup_path = take_backup(cluster, "later.backup")
    commit_byte(cluster, 1)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    return late_node


@pytest.mark.parametrize("commit_count", [
    0, mark_racy_xfail(3, "a replica with a lower version counts as a stale mirror")])
def test_commit_of_the_older_history_is_kept_or_reported(
        start_cluster: StartCluster, commit_count: int) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    backup_path = create_backup(cluster, [0, 1])
    late_node = write_units_with_stale_mirror(cluster, [4])
    restore_without_server(cluster, backup_path, late_node)
    for index in range(commit_count):
        commit_byte(cluster, 1 + index)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path, "--number", 2)
    start_all_data_servers(cluster, late_node, is_late_node_first=False)
    assert_intact_or_incomplete(cluster, 3 + commit_count)


@pytest.mark.parametrize("is_late_node_first", [
    False, mark_racy_xfail(True, "the replica from before the first restore is adopted first")])
def test_restore_of_a_later_backup_keeps_the_latest_commit(
        start_cluster: StartCluster, is_late_node_first: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    late_node = restore_later_backup(cluster, [0, 1])
    start_all_data_servers(cluster, late_node, is_late_node_first)
    cluster.run_command("accept-loss", "/file", check=False)
    assert cluster.run_command("get", "/file", "-").stdout[:2] == "xx"


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the first change drops the history of the adopted replica")
def test_commit_after_a_later_backup_is_noticed_after_a_change(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    late_node = restore_later_backup(cluster, [0, 1, 2, 3])
    last_node, *other_mirrors = [
        node for node in cluster.list_nodes("ds")
        if node != late_node and any(cluster.get_disk_path(node).glob("*-0.log"))]
    move_replicas_away(cluster, other_mirrors, stripe=0)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node != last_node])
    is_readable = cluster.run_command("get", "/file", "-", check=False).returncode == 0
    if is_readable:
        commit_byte(cluster, MIB + 2)
    start_in_turn(cluster, [last_node])
    assert_intact_or_incomplete(cluster, 9 + is_readable)
