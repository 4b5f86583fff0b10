"""After a restore, `fsck` counts stale replicas only if together they store every commit."""

import os

import pytest

from cluster.restores import list_stripe_servers, take_backup, wait_until_fsck_passes
from cluster.test_restore_evidence import StartCluster, restore_cluster
from cluster.workloads import MIB
from support.processes import wait_until


@pytest.mark.parametrize("stale_count, head_mib", [(1, 4), (2, 4), (2, 12)])
def test_fsck_counts_a_batch_on_several_replicas_once(
        start_cluster: StartCluster, stale_count: int, head_mib: int) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    client, head = cluster.start_client(), os.urandom(head_mib * MIB)
    with client.open_file("/file", "w", striping={"stripe_count": 1}) as file:
        file.write(0, head)
        for node in list_stripe_servers(cluster, "/file")[0][:stale_count]:
            wait_until(lambda: cluster.has_bytes_on_disk(node, head[-64:]), f"{node} has the head")
            cluster.stop_node(node)
            cluster.run_command("drain", node, "--wait")
        file.write(len(head), b"tail")
    cluster.kill_nodes("mds0")  # It trims no record before the backup.
    backup_path = take_backup(cluster)
    cluster.start_node("mds0")
    client.remove_file("/file")
    client.disconnect()
    cluster.wait_until_healthy()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    [problem] = cluster.run_json_command("fsck", check=False)["problems"]
    assert "no data server has its data" in problem["description"]
