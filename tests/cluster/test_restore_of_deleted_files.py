"""A restore that finds only some replicas of a file that was deleted after the backup."""

import time

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB


@pytest.mark.parametrize("is_server_stopped, has_failover", [
    (False, False), (True, False), pytest.param(True, True, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the replica counts are not journaled"))])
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
        cluster.reconfigure_node("mds0")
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
