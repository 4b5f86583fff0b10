"""Data servers that return with another disk or at another address, beside open writers."""

import concurrent.futures
import os
import shutil
import time
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import wait_until
from support.protocol import Protocol


def restart_metadata_server(cluster: Cluster) -> None:
    node = cluster.get_active_metadata_server()
    cluster.stop_node(node)
    cluster.start_node(node)


@pytest.mark.parametrize("variant", ["empty_disk", "new_term", "old_disk"])
def test_empty_mirror_does_not_replace_an_absent_one(start_cluster: Callable[..., Cluster],
                                                     variant: str) -> None:
    cluster = start_cluster(metadata_servers=1)
    client, data = cluster.start_client(), os.urandom(2 * MIB)
    file = client.open_file("/file", "w", striping={"stripe_count": 1})
    emptied, intact = mirrors = list_stripe_servers(cluster, "/file")[0]
    if variant == "old_disk":
        disk_path = cluster.get_disk_path(emptied)
        shutil.copytree(disk_path, disk_path.with_suffix(".old"),
                        ignore=shutil.ignore_patterns("*.tmp"))
    file.write(0, data)
    wait_until(lambda: all(cluster.has_bytes_on_disk(node, data[:64]) for node in mirrors),
               "both mirrors have the first batch")
    time.sleep(1)  # The client frees the batch at its acknowledgements.
    cluster.kill_nodes(*mirrors)
    (cluster.restore_disk if variant == "old_disk" else cluster.wipe_disk)(emptied)
    cluster.wait_for_server_state(intact, "down")
    cluster.start_node(emptied)
    time.sleep(3)  # The intact replica must stay, so there is no state to wait for.
    if variant == "new_term":
        restart_metadata_server(cluster)
    cluster.start_node(intact)
    cluster.wait_until_healthy()
    file.close()
    assert client.read_file("/file") == data


@pytest.mark.parametrize("has_new_term", [False, True])
def test_replaced_server_refuses_a_recalled_ticket(start_cluster: Callable[..., Cluster],
                                                   has_new_term: bool) -> None:
    cluster = start_cluster(metadata_servers=1, lease="20s", is_partitionable=True)
    client = cluster.start_client()
    protocol = Protocol(client)
    file = client.open_file("/file", "rw")
    server = protocol.describe_placement("/file")[0][0]
    node = server["name"]
    with cluster.partition_from_group(node, "mds"):
        cluster.wait_for_server_state(node, "down")
        cluster.start_command(
            "data-server", "--config", cluster.directory / node / "config.toml",
            "--data-dir", cluster.directory / node / "data.new",
            "--listen-address", "127.0.0.1:19000", "--metrics-address", "127.0.0.1:19001")
        cluster.wait_for_server_state(node, "up")
        ticket = file.get_ticket()
        if has_new_term:
            restart_metadata_server(cluster)
        cluster.run_command("recall", "/file")
        assert 0 not in protocol.replay_ticket(ticket, [[server]])


def test_writes_survive_an_exchange_of_addresses(start_cluster: Callable[..., Cluster]) -> None:
    """The retries of the batches race with the client's next fetch of the server map."""
    cluster = start_cluster(metadata_servers=1)
    client, nodes, data = cluster.start_client(), cluster.list_nodes("ds"), os.urandom(8 * MIB)
    for path in [f"/file{index}" for index in range(5)]:
        file = client.open_file(path, "w")
        cluster.kill_nodes(*nodes)
        addresses = [cluster.read_node_config(node)["listen_address"] for node in nodes]
        for node, address, new_address in zip(nodes, addresses, addresses[2:] + addresses[:2]):
            config_path = cluster.directory / node / "config.toml"
            config_path.write_text(config_path.read_text().replace(address, new_address))
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            write = executor.submit(file.write, 0, data)
            cluster.start_nodes(nodes)
        write.result()
        file.close()
        assert client.read_file(path) == data
        cluster.wait_until_healthy()
