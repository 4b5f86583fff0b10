"""An active metadata server that reaches etcd, but not the rest of the cluster."""

import time
from collections.abc import Callable

import pytest

from cluster.test_user_keys import UNKNOWN_USER_ID, write_user_config
from support.cluster import Cluster
from support.processes import wait_until

HANDOVER_DURATION = 25


def count_handovers(cluster: Cluster) -> int:
    return sum(cluster.read_log(node).count("taking over from a leader")
               for node in cluster.list_nodes("mds"))


def test_standby_replaces_a_server_that_reaches_only_etcd(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    client = cluster.start_client("client0", cluster.write_client_config(operation_timeout="40s"))
    client.write_file("/file", b"old")
    active = cluster.get_active_metadata_server()
    with cluster.firewall.partition([active], ["client0", *cluster.list_nodes("ds")]):
        client.write_file("/file", b"new")
        assert client.read_file("/file") == b"new"


def test_standby_replaces_a_server_that_reaches_one_data_server(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    active = cluster.get_active_metadata_server()
    term = cluster.get_status()["term"]
    with cluster.firewall.partition([active], cluster.list_nodes("ds")[1:]):
        cluster.wait_for_status(lambda status: status["term"] > term, "a new term", timeout=45)
        cluster.wait_until_healthy()


def test_stopped_data_servers_cause_no_failover(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    term = cluster.get_status()["term"]
    cluster.kill_nodes(*cluster.list_nodes("ds"))
    time.sleep(25)  # Handover offers start 15 s into a term.
    assert cluster.get_status()["term"] == term


def test_uncommitted_writes_survive_an_isolated_server(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    client = cluster.start_client("client0")
    handle = client.open_file("/file", "w")
    handle.write(0, b"uncommitted")
    active = cluster.get_active_metadata_server()
    with cluster.firewall.partition([active], ["client0", *cluster.list_nodes("ds")]):
        handle.close()
        assert client.read_file("/file") == b"uncommitted"


def test_standby_replaces_a_server_that_no_client_reaches(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    client = cluster.start_client("client0", cluster.write_client_config(operation_timeout="40s"))
    client.write_file("/file", b"saved")
    with cluster.firewall.partition([cluster.get_active_metadata_server()], ["client0"]):
        assert client.read_file("/file") == b"saved"


@pytest.mark.parametrize("cause", ["user_key", "other_client"])
def test_partitioned_client_causes_no_failover(start_cluster: Callable[..., Cluster],
                                               cause: str) -> None:
    cluster = start_cluster(is_partitionable=True)
    config_path = write_user_config(cluster, UNKNOWN_USER_ID) if cause == "user_key" else None
    for _ in range(3 if cause == "user_key" else 1):
        cluster.start_client("client0", config_path)
    if cause == "other_client":
        cluster.start_client("client1").write_file("/file", b"saved")
    with cluster.firewall.partition([cluster.get_active_metadata_server()], ["client0"]):
        time.sleep(HANDOVER_DURATION)
    assert count_handovers(cluster) == 0


def test_client_causes_one_handover_per_server(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True, metadata_servers=2)
    client = cluster.start_client("client0")
    client.write_file("/file", b"saved")
    for index in range(2):
        with cluster.firewall.partition([cluster.get_active_metadata_server()], ["client0"]):
            wait_until(lambda: count_handovers(cluster) > index, "a standby takes over")
            assert client.read_file("/file") == b"saved"
    with cluster.firewall.partition([cluster.get_active_metadata_server()], ["client0"]):
        time.sleep(HANDOVER_DURATION)
    assert count_handovers(cluster) == 2


@pytest.mark.parametrize("cause", ["user_keys", "other_client"])
def test_standby_replaces_a_server_that_most_clients_cannot_reach(
        start_cluster: Callable[..., Cluster], cause: str) -> None:
    cluster = start_cluster(is_partitionable=True)
    names = [f"client{index}" for index in range(3)]
    clients = [
        cluster.start_client(name, write_user_config(cluster, UNKNOWN_USER_ID + index)
                             if cause == "user_keys" else None)
        for index, name in enumerate(names)]
    for name, client in zip(names, clients):
        client.write_file(f"/{name}", b"saved")
    if cause == "other_client":
        cluster.start_client("connected").write_file("/connected", b"saved")
    with cluster.firewall.partition([cluster.get_active_metadata_server()], names):
        assert clients[0].read_file("/client0") == b"saved"
    assert count_handovers(cluster) == 1
