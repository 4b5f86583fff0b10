"""Both mirrors of uncommitted writes stop, and the first to return has an old or empty disk."""

import os
import shutil
import time
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import wait_until


@pytest.mark.parametrize("has_new_term, is_empty", [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("server_count", [2, 4])
def test_stripe_is_degraded_until_the_writes_have_two_copies(
        start_cluster: Callable[..., Cluster], server_count: int, has_new_term: bool,
        is_empty: bool) -> None:
    cluster = start_cluster(data_servers=server_count, metadata_servers=1)
    client, data = cluster.start_client(), os.urandom(2 * MIB)
    file = client.open_file("/file", "w", striping={"stripe_count": 1})
    old, intact = mirrors = list_stripe_servers(cluster, "/file")[0]
    shutil.copytree(cluster.get_disk_path(old), cluster.get_disk_path(old).with_suffix(".old"),
                    ignore=shutil.ignore_patterns("*.tmp"))
    file.write(0, data)
    wait_until(lambda: all(cluster.has_bytes_on_disk(node, data[:64]) for node in mirrors),
               "both mirrors have the first batch")
    time.sleep(1)  # The client frees the batch at its acknowledgements.
    cluster.pause_node(old)
    cluster.kill_nodes(intact)
    (cluster.wipe_disk if is_empty else cluster.restore_disk)(old)
    cluster.wait_for_server_state(intact, "down")
    cluster.start_node(old)
    cluster.wait_for_server_state(old, "up")
    time.sleep(3)  # The stripe must stay degraded, so there is no state to wait for.
    if has_new_term:
        cluster.stop_node("mds0")
        cluster.start_node("mds0")
        for node in set(cluster.list_nodes("ds")) - {intact}:
            cluster.wait_for_server_state(node, "up")
    assert cluster.get_status()["degraded_stripe_count"] == 1
    cluster.start_node(intact)
    cluster.wait_until_healthy()
    cluster.wipe_disk(intact)
    cluster.start_node(intact)
    file.close()
    assert client.read_file("/file") == data
