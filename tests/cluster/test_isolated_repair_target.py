"""Repairs whose target reaches the metadata server, but no other data server."""

from collections.abc import Callable

from support.cluster import Cluster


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
