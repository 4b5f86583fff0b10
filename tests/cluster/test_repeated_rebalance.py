"""A rebalance that is requested while an earlier one waits for a data server."""

from collections.abc import Callable

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB, generate_bytes
from support.cluster import Cluster, get_server_status


def test_second_rebalance_plans_again(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=5, metadata_servers=1, repair_delay="1s")
    cluster.kill_nodes("ds4")
    cluster.wait_for_server_state("ds4", "down")
    client = cluster.start_client()
    paths = [f"/file{index}" for index in range(48)]
    for path in paths:
        client.write_file(path, generate_bytes(MIB), striping={"stripe_count": 1})
    cluster.run_command("rebalance", "--wait", check=False)
    for path in paths:
        if "ds0" in list_stripe_servers(cluster, path)[0]:
            client.remove_file(path)
    cluster.run_command("rebalance")
    cluster.run_command("drain", "ds4", "--wait")
    status = cluster.wait_for_status(lambda status: not status["is_rebalancing"],
                                     "the rebalance has ended")
    assert get_server_status(status, "ds0")["logical_bytes"] > 0
