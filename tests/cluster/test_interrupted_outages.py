"""Servers that return before their replacement is complete."""

import os
import shutil
import signal
import time
from collections.abc import Callable

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB
from support.cluster import Cluster, get_server_status


class DefectError(AssertionError):
    """Distinguishes the defect from a failed assertion of the set-up."""


def test_refilled_mirror_suffices_after_a_pause(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="20s"))
    file, data = client.open_file("/file", "w", striping={"stripe_count": 1}), os.urandom(4 * MIB)
    cluster.wipe_disk("ds0")
    for node in ("ds0", "ds2"):
        cluster.start_node(node)
        cluster.wait_until_healthy()
    file.write(0, data)
    file.sync()
    with cluster.partition_from_group("ds1", "ds"):  # Delays the copy to ds2.
        cluster.pause_node("ds0")
        cluster.wait_for_server_state("ds0", "down")
        time.sleep(0.5)
        cluster.kill_nodes("ds1")
    os.kill(cluster.get_pid("ds0"), signal.SIGCONT)
    file.write(len(data), b"tail")
    file.close()
    assert client.read_file("/file") == data + b"tail"


def test_last_mirror_with_an_old_disk_does_not_replace_an_absent_one(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1)
    client, data = cluster.start_client(), os.urandom(4 * MIB)
    file = client.open_file("/file", "w", striping={"stripe_count": 1})
    old, intact = list_stripe_servers(cluster, "/file")[0]
    shutil.copytree(cluster.get_disk_path(old), cluster.get_disk_path(old).with_suffix(".old"),
                    ignore=shutil.ignore_patterns("*.tmp"))
    file.write(0, data)
    time.sleep(2)  # The client frees the batches at their acknowledgements.
    cluster.pause_node(old)
    cluster.kill_nodes(intact)
    time.sleep(0.7)  # The intact replica is retired.
    cluster.restore_disk(old)
    time.sleep(2)
    cluster.start_node(old)
    time.sleep(5)  # The intact replica must stay, so there is no state to wait for.
    cluster.start_node(intact)
    cluster.wait_until_healthy()
    file.close()
    assert client.read_file("/file") == data


def test_clients_survive_an_isolation_that_ends_before_the_handover(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    files = [cluster.start_client().open_file(f"/{index}", "w") for index in range(10)]
    for file in files:
        file.write(0, b"uncommitted")
    active = cluster.get_active_metadata_server()
    with cluster.firewall.partition([active], ["client", *cluster.list_nodes("ds")]):
        time.sleep(12)
    time.sleep(5)
    for file in files:
        file.close()


def test_snapshot_of_a_running_server_does_not_take_its_name(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, failure_timeout="10s")
    address = cluster.read_node_config("ds0")["listen_address"]
    host = address.split(":")[0]
    time.sleep(3)  # A disk probe stores any change of the identity.
    cluster.stop_node("mds0")
    cluster.pause_node("ds0")  # The owner of the name reconnects last.
    shutil.copytree(cluster.get_disk_path("ds0"), cluster.directory / "copy")
    cluster.start_command("data-server", "--config", cluster.directory / "ds0/config.toml",
                          "--data-dir", cluster.directory / "copy",
                          "--listen-address", f"{host}:19731", "--metrics-address", f"{host}:19732")
    cluster.start_node("mds0")
    time.sleep(3)
    os.kill(cluster.get_pid("ds0"), signal.SIGCONT)
    actual_address = get_server_status(cluster.wait_until_healthy(), "ds0")["address"]
    if actual_address != address:
        raise DefectError(f"expected ds0 at {address}, got {actual_address}")


def test_rebalance_to_an_isolated_target_leaves_balanced_servers_unchanged(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, is_partitionable=True)
    client, nodes = cluster.start_client(), cluster.list_nodes("ds")
    paths = [f"/{index}" for index in range(20)]
    for path in paths:
        client.write_file(path, os.urandom(4 * MIB), striping={"stripe_count": 1})
    cluster.run_command("rebalance", "--wait")
    cluster.start_node("ds4")
    cluster.wait_until_healthy()

    def list_replicas() -> set[tuple[str, str]]:
        return {(path, node) for path in paths for node in list_stripe_servers(cluster, path)[0]
                if node in nodes}

    replicas, move_count = list_replicas(), 0
    with cluster.firewall.partition(["ds4"], nodes):
        cluster.run_command("rebalance")
        for _ in range(10):
            time.sleep(5)
            previous_replicas, replicas = replicas, list_replicas()
            move_count += len(replicas - previous_replicas)
    if move_count > 16:  # Twice the share of ds4.
        raise DefectError(f"{move_count} replicas moved between balanced servers")
