"""Open bugs of clients that cannot reach most data servers, and of growths in an upgrade."""

import concurrent.futures
import os
import time
from collections.abc import Callable

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, stop_data_servers, take_backup,
                              wait_until_fsck_passes)
from cluster.workloads import MIB
from support.build import BINARY
from support.client import Client, File
from support.cluster import Cluster
from support.releases import get_release_binary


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


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a running suspicion report suppresses each failure report")
def test_client_that_reaches_three_of_eight_servers_saves_one_stripe(
        start_cluster: Callable[..., Cluster]) -> None:
    """The file must leave both mirrors after 30 s. The other reachable servers are the targets."""
    cluster = start_cluster(data_servers=8, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client("client0")
    file = client.open_file("/file", "w", striping={"stripe_count": 8, "stripe_unit": MIB})
    mirrors = list_stripe_servers(cluster, "/file")[0]
    others = [node for node in cluster.list_nodes("ds") if node not in mirrors]
    with cluster.firewall.partition(["client0"], mirrors + others[:3]):
        assert save_file(client, file, os.urandom(4096), timeout=50) == "ok"


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="each move of the last resort starts operation_timeout anew")
def test_sole_writer_without_data_servers_fails_after_its_timeout(
        start_cluster: Callable[..., Cluster]) -> None:
    """The timeout starts at the first failure, after 5 s, and is checked every 5 s."""
    cluster = start_cluster(data_servers=16, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client("client0", cluster.write_client_config(operation_timeout="39s"))
    file = client.open_file("/file", "w", striping={"stripe_count": 2, "stripe_unit": MIB})
    with cluster.partition_from_group("client0", "ds"):
        assert save_file(client, file, os.urandom(8 * MIB), timeout=54) not in ("ok", "no return")


def restore_current_backup(cluster: Cluster, name: str) -> None:
    backup_path = take_backup(cluster, name)
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    cluster.start_nodes(cluster.list_nodes("ds"))
    cluster.wait_for_status(
        lambda status: all(server["state"] == "up" for server in status["data_servers"]),
        "the data servers are up", timeout=20)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a manifest or copy by a data server of 8280f62 drops a growth's history")
def test_restore_keeps_replicas_that_grew_during_an_upgrade(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1,
                            binary=get_release_binary("8280f62"))
    # The 64th log entry makes an idle replica write a manifest.
    paths = {f"/file{write_count}": write_count for write_count in range(56, 66)}
    client = cluster.start_client()
    for path, write_count in paths.items():
        with client.open_file(path, "w") as file:
            for _ in range(write_count):
                file.write(0, b"saved")
                file.sync()
    client.disconnect()
    wait_until_fsck_passes(cluster)
    restore_current_backup(cluster, "first.backup")
    cluster.binary = BINARY
    cluster.stop_node("mds0")
    cluster.start_node("mds0")
    client = cluster.start_client()
    for path in paths:
        with client.open_file(path, "w") as file:
            file.truncate(MIB)
    client.disconnect()
    time.sleep(8)  # The replicas become idle.
    stop_data_servers(cluster)
    cluster.start_nodes(cluster.list_nodes("ds"))
    wait_until_fsck_passes(cluster)
    restore_current_backup(cluster, "second.backup")
    assert list(cluster.directory.glob("ds*/*/diverged-*.log")) == []
