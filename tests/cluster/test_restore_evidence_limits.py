"""Restores for which the reporting data servers lack the evidence for an exact result."""

import pytest

from cluster.restores import restore_backup, stop_data_servers, take_backup, wait_until_fsck_passes
from cluster.test_operator_procedures import StartCluster, start_data_servers
from cluster.test_restore_marks import restore_cluster
from support.processes import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="neither the backup nor a reporting server has the added servers' names")
def test_restore_waits_for_servers_that_joined_while_the_others_were_down(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    client.open_file("/file", "w", striping={"stripe_count": 1}).close()
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    stop_data_servers(cluster)
    start_data_servers(cluster, "ds2", "ds3")
    client.write_file("/file", b"saved")
    client.disconnect()
    for node in ("ds2", "ds3"):
        cluster.stop_node(node)
    restore_backup(cluster, backup_path)
    start_data_servers(cluster, "ds0", "ds1")
    config_path = cluster.write_client_config(operation_timeout="15s")
    result = cluster.run_command("get", "--config", config_path, "/file", "-", check=False)
    assert result.returncode != 0 or result.stdout == "saved"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a report that marked the file may not have reached the replicas")
def test_file_of_an_idle_crashed_writer_is_readable_after_a_restore(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="saved")
    client = cluster.start_client()
    client.open_file("/file", "w")
    client.process.kill()
    wait_until(lambda: cluster.run_json_command("stat", "/file")["may_be_incomplete"],
               "the file has an unreported loss")
    restore_cluster(cluster, take_backup(cluster))
    assert cluster.run_command("get", "/file", "-", check=False).stdout == "saved"
