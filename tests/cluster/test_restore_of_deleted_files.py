"""A restore that finds only some replicas of a file that was deleted after the backup."""

import time
from pathlib import Path

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB
from support.cluster import Cluster

WRITE_OFFSETS = (0, 2 * MIB, 4 * MIB)  # In stripes 0 and 2, which share no server.


def restart_metadata_server(cluster: Cluster) -> None:
    """Does not wait for full redundancy, which needs every report."""
    cluster.kill_nodes("mds0")
    cluster.start_node("mds0")
    cluster.get_active_metadata_server()


@pytest.mark.parametrize("is_server_stopped, has_failover", [
    (False, False), (True, False), (True, True)])
def test_file_that_was_deleted_during_an_outage_reads_no_zeros_after_a_restore(
        start_cluster: StartCluster, is_server_stopped: bool, has_failover: bool) -> None:
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"header")
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    client.write_file("/file", b"x" * (32 * MIB), offset=len(b"header"))
    wait_until_fsck_passes(cluster)
    if is_server_stopped:
        cluster.stop_node(list_stripe_servers(cluster, "/file")[0][0])
    client.remove_file("/file")
    client.disconnect()
    wait_until_fsck_passes(cluster)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds")[:-1])
    if has_failover:
        restart_metadata_server(cluster)
    start_in_turn(cluster, cluster.list_nodes("ds")[-1:])
    fsck_status = cluster.run_command("fsck", check=False).returncode
    result = cluster.run_command("get", "/file", "-", check=False)
    get_status, zero_count = result.returncode, result.stdout.count("\0")
    assert get_status != 0 or zero_count == 0, (
        f"{zero_count} of {len(result.stdout)} bytes are zero; fsck exited with {fsck_status}")


@pytest.mark.parametrize("mirror_count", [2, 3])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_restore_marks_a_sparse_file_only_if_it_was_deleted(
        start_cluster: StartCluster, is_deleted: bool, mirror_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    cluster.reconfigure_node("mds0", mirrors=mirror_count)
    client = cluster.start_client()
    client.write_file("/file", b"")
    backup_path = take_backup(cluster)
    client.write_file("/file", b"tail", offset=2 * MIB)
    wait_until_fsck_passes(cluster)
    cluster.stop_node(list_stripe_servers(cluster, "/file")[2][0])
    client.write_file("/file", b"TAIL", offset=2 * MIB)
    client.write_file("/file", b"HEAD")
    if is_deleted:
        client.remove_file("/file")
    client.disconnect()
    time.sleep(3)  # The running servers apply the records or delete the replicas.
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, cluster.list_nodes("ds"))
    if is_deleted:
        assert "incomplete" in cluster.run_command("fsck", check=False).stdout
    else:
        assert cluster.run_command("get", "/file", "-").stdout.replace("\0", "") == "HEADTAIL"


def delete_file_during_outage(cluster: Cluster, stopped_count: int) -> tuple[Path, list[str]]:
    """Returns the backup, and the servers: first the `stopped_count` that have kept replicas."""
    client = cluster.start_client()
    client.write_file("/file", b"header", striping={"stripe_count": 4})
    backup_path = take_backup(cluster)
    for offset in WRITE_OFFSETS:
        client.write_file("/file", b"x" * MIB, offset=offset)
    wait_until_fsck_passes(cluster)
    stopped_nodes = list_stripe_servers(cluster, "/file")[0][:stopped_count]
    for node in stopped_nodes:
        cluster.stop_node(node)
    client.remove_file("/file")
    client.disconnect()
    time.sleep(3)  # The running servers delete the replicas.
    stop_data_servers(cluster)
    return backup_path, sorted(cluster.list_nodes("ds"), key=lambda node: node not in stopped_nodes)


def count_returned_zeros(cluster: Cluster) -> int:
    config_path = cluster.write_client_config(operation_timeout="15s")
    result = cluster.run_command("get", "--config", config_path, "/file", "-", check=False)
    return sum(result.stdout.count("\0", offset, offset + MIB) for offset in WRITE_OFFSETS)


@pytest.mark.parametrize("is_lost", [False, True])
def test_partly_deleted_file_reads_no_zeros_without_the_last_report(
        start_cluster: StartCluster, is_lost: bool) -> None:
    cluster = start_cluster(metadata_servers=1)
    backup_path, nodes = delete_file_during_outage(cluster, stopped_count=1)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, nodes[:-1])
    if is_lost:
        cluster.run_command("drain", nodes[-1])
    assert count_returned_zeros(cluster) == 0


def test_file_that_was_deleted_without_both_mirrors_of_a_stripe_reads_no_zeros(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(metadata_servers=1)
    backup_path, nodes = delete_file_during_outage(cluster, stopped_count=2)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, nodes)
    assert count_returned_zeros(cluster) == 0


def test_partly_deleted_file_reads_no_zeros_after_a_repeated_restore(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(metadata_servers=1)
    backup_path, nodes = delete_file_during_outage(cluster, stopped_count=1)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, nodes)
    cluster.wait_until_healthy()
    time.sleep(3)  # The replicas apply the abort record of the mark.
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path, "--number", 2)
    start_in_turn(cluster, nodes)
    assert count_returned_zeros(cluster) == 0


@pytest.mark.parametrize("is_lost", [False, True])
def test_failovers_between_reports_mark_no_intact_sparse_file(
        start_cluster: StartCluster, is_lost: bool) -> None:
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client()
    client.write_file("/file", b"")
    backup_path = take_backup(cluster)
    client.write_file("/file", b"tail", offset=2 * MIB)
    client.disconnect()
    wait_until_fsck_passes(cluster)
    last_node = list_stripe_servers(cluster, "/file")[2][0]
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node != last_node])
    restart_metadata_server(cluster)
    if is_lost:
        cluster.run_command("drain", last_node)
    else:
        start_in_turn(cluster, [last_node])
    restart_metadata_server(cluster)
    time.sleep(1)  # The new term checks the replica counts after 250 ms.
    assert cluster.run_command("get", "/file", "-").stdout.lstrip("\0") == "tail"
