"""Both mirrors of uncommitted writes stop, and the first to return has an old or empty disk."""

import os
import shutil
import time
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers
from cluster.test_operator_procedures import start_data_servers
from cluster.workloads import MIB
from support.client import File
from support.cluster import Cluster
from support.processes import wait_until


def write_after_disk_copy(cluster: Cluster, file: File, data: bytes) -> tuple[str, str]:
    """Returns the two mirrors. The first has a copy of its disk without `data`."""
    old, intact = mirrors = list_stripe_servers(cluster, "/file")[0]
    shutil.copytree(cluster.get_disk_path(old), cluster.get_disk_path(old).with_suffix(".old"),
                    ignore=shutil.ignore_patterns("*.tmp"))
    file.write(0, data)
    wait_until(lambda: all(cluster.has_bytes_on_disk(node, data[:64]) for node in mirrors),
               "both mirrors have the first batch")
    time.sleep(1)  # The client frees the batch at its acknowledgements.
    return old, intact


@pytest.mark.parametrize("has_new_term, is_empty", [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("server_count", [2, 4])
def test_stripe_is_degraded_until_the_writes_have_two_copies(
        start_cluster: Callable[..., Cluster], server_count: int, has_new_term: bool,
        is_empty: bool) -> None:
    cluster = start_cluster(data_servers=server_count, metadata_servers=1)
    client, data = cluster.start_client(), os.urandom(2 * MIB)
    file = client.open_file("/file", "w", striping={"stripe_count": 1})
    old, intact = write_after_disk_copy(cluster, file, data)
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


@pytest.mark.parametrize("is_wiped", [False, True])
def test_mirror_that_returns_during_a_copy_round_is_merged(
        start_cluster: Callable[..., Cluster], is_wiped: bool) -> None:
    """A partition delays the copy rounds of the other two replicas until the mirror is up."""
    cluster = start_cluster(data_servers=3, metadata_servers=1, is_partitionable=True)
    client, data = cluster.start_client(), os.urandom(2 * MIB)
    file = client.open_file("/file", "w", striping={"stripe_count": 1})
    old, intact = write_after_disk_copy(cluster, file, data)
    replacement, = set(cluster.list_nodes("ds")) - {old, intact}
    cluster.kill_nodes(old, intact)
    cluster.restore_disk(old)
    wait_until(lambda: f"{intact} is down" in cluster.read_log("mds0"),
               f"the reconnect timeout of {intact} has expired")
    with cluster.firewall.partition([old], [replacement]):
        start_data_servers(cluster, old)
        wait_until(lambda: replacement in list_stripe_servers(cluster, "/file")[0],
                   "the stripe has a third replica")
        time.sleep(0.5)  # Both copy rounds have started.
        start_data_servers(cluster, intact)
    cluster.wait_until_healthy()
    if is_wiped:
        cluster.wipe_disk(intact)
        cluster.start_node(intact)
    file.close()
    assert client.read_file("/file") == data
