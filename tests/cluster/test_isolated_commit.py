"""Commits that need CONFIRM calls, by a client that reaches no data server."""

import concurrent.futures
import os
import time
from collections.abc import Callable

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB
from support.cluster import Cluster


def test_commit_without_data_servers_returns_after_its_timeout(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=16, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client("client0", cluster.write_client_config(operation_timeout="45s"))
    file = client.open_file("/file", "w", striping={"stripe_count": 2, "stripe_unit": MIB})
    file.write(0, os.urandom(8 * MIB))
    time.sleep(3)  # The mirrors acknowledge the batches.
    with (cluster.partition_from_group("client0", "ds"),
          concurrent.futures.ThreadPoolExecutor(1) as executor):
        mirror = list_stripe_servers(cluster, "/file")[0][0]
        cluster.kill_nodes(mirror)
        cluster.wait_for_server_state(mirror, "down")
        has_returned = bool(concurrent.futures.wait([executor.submit(file.close)], 75).done)
        client.process.kill()
    assert has_returned
