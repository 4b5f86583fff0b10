"""Repairs whose target or source reaches the metadata server, but no other data server."""

from collections.abc import Callable

import pytest

from cluster.test_unreachable_successors import list_in_sync_servers
from cluster.workloads import MIB, generate_bytes
from support.cluster import Cluster, get_server_status


def test_repair_of_closed_files_leaves_an_isolated_target(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, repair_delay="1s", is_partitionable=True)
    client, nodes = cluster.start_client(), cluster.list_nodes("ds")
    for index in range(100):
        client.write_file(f"/file{index}", b"saved")
    cluster.start_node("ds4")
    cluster.wait_until_healthy()
    with cluster.firewall.partition(["ds4"], nodes):
        cluster.kill_nodes("ds0")
        cluster.wait_for_server_state("ds0", "down")
        cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0,
                                "no stripe is degraded", timeout=45)


@pytest.mark.parametrize("data_server_count", [3, 5])
def test_restart_beside_an_isolated_mirror_loses_no_write(
        start_cluster: Callable[..., Cluster], data_server_count: int) -> None:
    cluster = start_cluster(data_servers=data_server_count, metadata_servers=1,
                            is_partitionable=True)
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout="90s"))
    file, data = client.open_file("/file", "w", striping={"stripe_count": 1}), generate_bytes(MIB)
    file.write(0, data)
    file.sync()
    restarted, isolated = list_in_sync_servers(cluster)
    with cluster.firewall.partition([isolated], set(cluster.list_nodes("ds")) - {isolated}):
        file.write(MIB, data)
        cluster.stop_node(restarted)
        cluster.start_node(restarted)
        file.write(2 * MIB, data)
        file.close()
        problem = get_server_status(cluster.get_status(), isolated)["problem"]
        assert problem == "other data servers cannot copy from it"
        cluster.kill_nodes(isolated)
        assert cluster.start_client().read_file("/file") == 3 * data


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="data servers do not probe each other")
def test_status_shows_a_server_that_its_peers_cannot_reach(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, is_partitionable=True)
    with cluster.firewall.partition(["ds0"], ["ds1", "ds2"]):
        assert get_server_status(cluster.get_status(), "ds0")["problem"]
