"""Clients that cannot reach most data servers."""

import concurrent.futures
import os
from collections.abc import Callable

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB
from support.client import Client, File
from support.cluster import Cluster


def save_file(client: Client, file: File, data: bytes, timeout: float) -> str:
    """Returns "ok", the error of the write or close, or "no return" after `timeout` seconds."""
    def write_and_close() -> None:
        file.write(0, data)
        file.close()

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(write_and_close)
        if not concurrent.futures.wait([future], timeout).done:
            client.process.kill()
            return "no return"
    return "ok" if future.exception() is None else str(future.exception())


def test_client_that_reaches_three_of_eight_servers_saves_one_stripe(
        start_cluster: Callable[..., Cluster]) -> None:
    """The file must leave both mirrors after 30 s. The other reachable servers are the targets."""
    cluster = start_cluster(data_servers=8, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client("client0")
    file = client.open_file("/file", "w", striping={"stripe_count": 8, "stripe_unit": MIB})
    mirrors = list_stripe_servers(cluster, "/file")[0]
    others = [node for node in cluster.list_nodes("ds") if node not in mirrors]
    with cluster.firewall.partition(["client0"], mirrors + others[:3]):
        assert save_file(client, file, os.urandom(4096), timeout=100) == "ok"


def test_sole_writer_without_data_servers_fails_after_its_timeout(
        start_cluster: Callable[..., Cluster]) -> None:
    """The timeout starts at the first failure, after 5 s, and is checked every 5 s."""
    cluster = start_cluster(data_servers=16, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client("client0", cluster.write_client_config(operation_timeout="39s"))
    file = client.open_file("/file", "w", striping={"stripe_count": 2, "stripe_unit": MIB})
    with cluster.partition_from_group("client0", "ds"):
        assert save_file(client, file, os.urandom(8 * MIB), timeout=70) not in ("ok", "no return")
