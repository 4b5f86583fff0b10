"""The procedures of docs/operations.md, and the results of the commands that guide them."""

from collections.abc import Callable

from cluster.restores import wait_until_fsck_passes
from support.cluster import Cluster
from support.processes import wait_until

StartCluster = Callable[..., Cluster]


def start_data_servers(cluster: Cluster, *nodes: str) -> None:
    """Without `nodes`, starts all data servers."""
    nodes = nodes or cluster.list_nodes("ds")
    cluster.start_nodes(nodes)
    for node in nodes:
        cluster.wait_for_server_state(node, "up")


def wait_until_listed(cluster: Cluster, *nodes: str) -> None:
    path = cluster.get_disk_path("ds0") / "servers"
    wait_until(lambda: path.exists() and all(node.encode() in path.read_bytes() for node in nodes),
               f"the server list of ds0 has {nodes}")


def test_fsck_tells_a_stopped_server_from_lost_data(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="saved")
    wait_until_fsck_passes(cluster)
    cluster.kill_nodes("ds1")
    for node, ending in [("ds0", "ds1 cannot be inspected"),
                         ("ds1", "no data server has its data")]:
        cluster.wipe_disk(node)
        start_data_servers(cluster, node)
        problem = cluster.run_json_command("fsck", check=False)["problems"][-1]
        assert problem["description"].endswith(ending)
