"""A restore that finds only some replicas of a file that was deleted after the backup."""

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn, stop_data_servers,
                              take_backup, wait_until_fsck_passes)
from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB


@pytest.mark.parametrize("is_server_stopped", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="a deleted stripe that had no data in the backup counts as a hole"))])
def test_file_that_was_deleted_during_an_outage_reads_no_zeros_after_a_restore(
        start_cluster: StartCluster, is_server_stopped: bool) -> None:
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
    start_in_turn(cluster, cluster.list_nodes("ds"))
    fsck_status = cluster.run_command("fsck", check=False).returncode
    result = cluster.run_command("get", "/file", "-", check=False)
    get_status, zero_count = result.returncode, result.stdout.count("\0")
    assert get_status != 0 or zero_count == 0, (
        f"{zero_count} of {len(result.stdout)} bytes are zero; fsck exited with {fsck_status}")
