"""Restarts while the source of a merge has a closed port."""

import os
import time
from collections.abc import Callable

import pytest

from cluster.test_unreachable_successors import list_in_sync_servers
from cluster.workloads import MIB
from support.cluster import Cluster
from support.network import apply_nftables_rules
from support.processes import wait_until


@pytest.mark.parametrize("fault", [
    "failovers", "source", "one_target", "both_targets_with_open_port",
    "both_targets", "retired_targets", "old_disk", "empty_disk", "both_targets_and_failover"])
def test_restart_during_a_stalled_merge_blocks_no_commit(
        start_cluster: Callable[..., Cluster], fault: str) -> None:
    cluster = start_cluster(is_partitionable=True, metadata_servers=2, snapshot_entries=5)
    timeout = "80s" if fault in ("empty_disk", "both_targets_and_failover") else "40s"
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout=timeout))
    file, data = client.open_file("/file", "w", striping={"stripe_count": 1}), os.urandom(2 * MIB)
    if fault == "old_disk":
        for node in set(cluster.list_nodes("ds")) - set(list_in_sync_servers(cluster)):
            cluster.copy_disk(node)
            cluster.start_node(node)
    file.write(0, data)
    restarted, source = mirrors = list_in_sync_servers(cluster)
    wait_until(lambda: all(cluster.has_bytes_on_disk(node, data[:64]) for node in mirrors),
               "both mirrors have the first batch")
    time.sleep(1)  # The client frees the batches at their acknowledgements.
    cluster.kill_nodes(restarted, source)
    cluster.start_node(restarted)
    wait_until(lambda: len(set(list_in_sync_servers(cluster)) - {source}) == 2,
               "two other replicas are in sync")
    targets = sorted(set(list_in_sync_servers(cluster)) - {source})
    port = cluster.read_node_config(source)["listen_address"].split(":")[1]
    apply_nftables_rules(
        "add chain inet partitions closed_port { type filter hook input priority 0; }\n"
        f"add rule inet partitions closed_port tcp dport {port} drop")
    cluster.start_node(source)
    wait_until(lambda: list_in_sync_servers(cluster) == [source], "the merge has started")
    if fault == "failovers":
        for delay_seconds in (3, 6, 1):
            cluster.kill_nodes(active := cluster.get_active_metadata_server())
            cluster.start_node(active)
            cluster.get_active_metadata_server()
            time.sleep(delay_seconds)
    else:
        nodes = {"source": [source], "one_target": targets[:1]}.get(fault, targets)
        cluster.kill_nodes(*nodes)
        if fault == "both_targets_with_open_port":
            apply_nftables_rules("flush chain inet partitions closed_port")
        elif fault == "retired_targets":
            time.sleep(6)
        elif fault in ("old_disk", "empty_disk"):
            replace_disk = cluster.restore_disk if fault == "old_disk" else cluster.wipe_disk
            replace_disk(next(node for node in targets if node != restarted))
        cluster.start_nodes(nodes)
        if fault == "both_targets_and_failover":
            cluster.kill_nodes(cluster.get_active_metadata_server())
    file.close()
    assert client.read_file("/file") == data
    if fault != "both_targets_with_open_port":
        cluster.kill_nodes(restarted)
        assert cluster.start_client().read_file("/file") == data
