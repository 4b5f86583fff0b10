"""An active metadata server that reaches etcd, but not the rest of the cluster."""

import time
from collections.abc import Callable

import pytest

from support.client import ClientError
from support.cluster import Cluster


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


@pytest.mark.xfail(strict=True, raises=ClientError,
                   reason="only the connections of data servers count for a handover")
def test_standby_replaces_a_server_that_no_client_reaches(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    client = cluster.start_client("client0", cluster.write_client_config(operation_timeout="40s"))
    client.write_file("/file", b"saved")
    with cluster.firewall.partition([cluster.get_active_metadata_server()], ["client0"]):
        assert client.read_file("/file") == b"saved"
