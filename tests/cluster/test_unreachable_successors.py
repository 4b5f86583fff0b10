"""A server that its peers cannot reach must not take the role of servers that they can."""

import concurrent.futures
import os
import time
from collections.abc import Callable

import pytest

from cluster.test_isolated_metadata_server import count_handovers
from cluster.workloads import MIB
from support.cluster import Cluster
from support.network import apply_nftables_rules
from support.processes import wait_until

HANDOVER_DURATION = 30


def list_in_sync_servers(cluster: Cluster) -> list[str]:
    stripe = cluster.run_json_command("layout", "/file")["stripes"][0]
    return [node for node, state in zip(stripe["servers"], stripe["states"]) if state == "in_sync"]


@pytest.mark.parametrize("has_new_term", [False, True])
def test_mirror_that_returns_with_a_closed_port_blocks_no_commit(
        start_cluster: Callable[..., Cluster], has_new_term: bool) -> None:
    cluster = start_cluster(is_partitionable=True, metadata_servers=1)
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout="40s"))
    file, data = client.open_file("/file", "w", striping={"stripe_count": 1}), os.urandom(2 * MIB)
    file.write(0, data)
    restarted, absent = mirrors = list_in_sync_servers(cluster)
    wait_until(lambda: all(cluster.has_bytes_on_disk(node, data[:64]) for node in mirrors),
               "both mirrors have the first batch")
    time.sleep(1)  # The client frees the batches at their acknowledgements.
    cluster.kill_nodes(restarted, absent)
    cluster.start_node(restarted)
    wait_until(lambda: len(set(list_in_sync_servers(cluster)) - {absent}) == 2,
               "two other replicas are in sync")
    port = cluster.read_node_config(absent)["listen_address"].split(":")[1]
    apply_nftables_rules(
        "add chain inet partitions closed_port { type filter hook input priority 0; }\n"
        f"add rule inet partitions closed_port tcp dport {port} drop")
    cluster.start_node(absent)
    cluster.wait_for_server_state(absent, "up")
    if has_new_term:
        wait_until(lambda: list_in_sync_servers(cluster) == [absent], "the merge has started")
        cluster.kill_nodes("mds0")
        cluster.start_node("mds0")
    time.sleep(5)  # A correct server may leave the placement unchanged.
    file.close()
    assert client.read_file("/file") == data


def test_standby_that_one_client_reaches_locks_out_no_other(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True, metadata_servers=2)
    active = cluster.get_active_metadata_server()
    standby, = set(cluster.list_nodes("mds")) - {active}
    config_path = cluster.write_client_config(operation_timeout="45s")
    local_client = cluster.start_client("local", config_path)
    local_client.write_file("/file", b"saved")
    with (concurrent.futures.ThreadPoolExecutor(1) as executor,
          cluster.firewall.partition([standby], ["job"]),
          cluster.firewall.partition([active], ["local"])):
        read = executor.submit(local_client.read_file, "/file")
        concurrent.futures.wait([read], HANDOVER_DURATION)
        cluster.start_client("job", config_path).write_file("/output", b"saved")


def test_successor_stays_active_for_the_majority_of_clients(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True, metadata_servers=2)
    client = cluster.start_client("client0")
    client.write_file("/file", b"saved")
    with cluster.firewall.partition([cluster.get_active_metadata_server()], ["client0"]):
        wait_until(lambda: count_handovers(cluster) == 1, "the standby takes over")
        assert client.read_file("/file") == b"saved"
    for name in ("client1", "client2"):
        cluster.start_client(name).write_file(f"/{name}", b"saved")
    with cluster.firewall.partition([cluster.get_active_metadata_server()], ["client0"]):
        time.sleep(HANDOVER_DURATION)
    assert count_handovers(cluster) == 1
