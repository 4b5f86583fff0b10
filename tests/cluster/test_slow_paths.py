"""Clients behind a slow shared uplink, or without a path to most servers."""

import concurrent.futures
import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.client import Client, ClientError
from support.cluster import Cluster
from support.network import has_network_privileges
from support.rate_limited_cluster import RateLimitedCluster, start_rate_limited_cluster

MIB = 1 << 20


@pytest.fixture
def start_routed_cluster(work_directory: Path) -> Iterator[Callable[..., RateLimitedCluster]]:
    if not has_network_privileges():
        pytest.skip("rate limits need root and network namespaces")
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: start_rate_limited_cluster(
            stack, work_directory, *arguments, metadata_servers=1, **options)


def start_clients_behind_uplink(cluster: RateLimitedCluster, client_count: int, rate: str,
                                **settings: str) -> list[Client]:
    cluster.create_link("uplink")
    config_path = cluster.write_client_config(**settings)
    with cluster.enter_machine("uplink"):
        subprocess.run(f"tc qdisc replace dev uplink root tbf rate {rate} burst 32k "
                       "latency 50ms".split(), check=True)
        return [cluster.start_client(f"client{index}", config_path)
                for index in range(client_count)]


def save_files(clients: list[Client], data: bytes) -> list[str]:
    """Each client writes `data` to its own file, all at once. Returns the error messages."""
    def save_file(index: int) -> str | None:
        try:
            clients[index].write_file(f"/file{index}", data)
        except ClientError as error:
            return str(error)
        return None

    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        return [error for error in executor.map(save_file, range(len(clients))) if error]


def test_clients_behind_one_slow_uplink_save_their_files(
        start_routed_cluster: Callable[..., RateLimitedCluster]) -> None:
    """If all transfers ran at once, each would take 28 s, and arrive after its ticket's expiry."""
    cluster, data = start_routed_cluster(8, 100 * MIB), os.urandom(4 * MIB)
    clients = start_clients_behind_uplink(cluster, 5, "12mbit")
    assert save_files(clients, data) == []
    mirrored_bytes = 2 * len(clients) * len(data)
    assert sum(cluster.get_received_bytes().values()) < 2.5 * mirrored_bytes
    reader = cluster.start_client()
    for index in range(len(clients)):
        assert reader.read_file(f"/file{index}") == data


def test_uplink_slower_than_one_batch_per_lease_saves_a_file(
        start_routed_cluster: Callable[..., RateLimitedCluster]) -> None:
    """One batch takes 14 s."""
    cluster, data = start_routed_cluster(2, 100 * MIB), os.urandom(MIB)
    clients = start_clients_behind_uplink(cluster, 1, "600kbit", operation_timeout="5s")
    assert save_files(clients, data) == []
    assert cluster.start_client().read_file("/file0") == data


def test_file_leaves_a_server_behind_a_slow_link(
        start_routed_cluster: Callable[..., RateLimitedCluster]) -> None:
    """One batch would need 28 s on that link."""
    cluster, data = start_routed_cluster(6, 100 * MIB), os.urandom(8 * MIB)
    subprocess.run("tc qdisc replace dev ds0 root tbf rate 300kbit burst 16k latency 100ms".split(),
                   check=True)
    client = cluster.start_client()
    assert save_files([client], data) == []
    assert cluster.get_received_bytes()["ds0"] < 2 * MIB
    assert client.read_file("/file0") == data


@pytest.mark.parametrize("callback", ["recall", "flush"])
def test_holder_behind_links_that_queue_more_than_a_lease_keeps_its_writes(
        start_routed_cluster: Callable[..., RateLimitedCluster], callback: str) -> None:
    """The links need 25 s for the partial batches, and drop no packet."""
    cluster, data = start_routed_cluster(4, 100 * MIB), os.urandom(200 << 10)
    holder, other = (cluster.start_client(name).open_file(
        "/file", "rw", striping={"stripe_count": 64}) for name in ("holder", "other"))
    for node in cluster.list_nodes("ds"):
        subprocess.run(f"tc qdisc replace dev {node} root tbf rate 2mbit burst 16k latency 60s"
                       .split(), check=True)
    for stripe in range(64):
        holder.write(stripe * MIB, data)
    if callback == "recall":
        assert cluster.run_json_command("recall", "/file")["revoked_count"] == 0
    assert other.read(0, 4) == data[:4]
    holder.close()


def test_recall_does_not_revoke_clients_that_pause_after_congestion(
        start_routed_cluster: Callable[..., RateLimitedCluster]) -> None:
    """The pauses last up to 56 s, and a holder reports its commit for half of its timeout."""
    cluster = start_routed_cluster(2, 100 * MIB)
    clients = start_clients_behind_uplink(cluster, 6, "2mbit", operation_timeout="20s")
    files = [client.open_file(f"/file{index}", "w") for index, client in enumerate(clients)]
    for file in files:
        file.write(0, os.urandom(MIB))
    time.sleep(15)
    with cluster.enter_machine("uplink"):
        subprocess.run("tc qdisc del dev uplink root".split(), check=True)
    with concurrent.futures.ThreadPoolExecutor(len(files)) as executor:
        results = executor.map(lambda index: cluster.run_json_command("recall", f"/file{index}"),
                               range(len(files)))
        assert [result["revoked_count"] for result in results] == [0] * len(files)
    for file in files:
        file.close()


@pytest.mark.parametrize("is_shared, operation_timeout", [
    (False, "120s"),
    (False, "15s"),
    pytest.param(True, "15s", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="the reports of a client that cannot reach most servers move no shared file"))])
def test_client_that_reaches_three_of_eight_servers_saves_a_file(
        start_cluster: Callable[..., Cluster], is_shared: bool, operation_timeout: str) -> None:
    cluster = start_cluster(data_servers=8, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client(
        "client0", cluster.write_client_config(operation_timeout=operation_timeout))
    other_client, data = cluster.start_client(), os.urandom(8 * MIB)
    if is_shared:
        other_client.open_file("/file0", "w").write(len(data), b"x")
    with cluster.firewall.partition(["client0"], cluster.list_nodes("ds")[:5]):
        assert save_files([client], data) == []
    assert other_client.read_file("/file0")[:len(data)] == data


def test_read_of_over_half_a_lease_succeeds_under_continuous_commits(
        start_routed_cluster: Callable[..., RateLimitedCluster]) -> None:
    """The links need 6 s for the read, and the writer changes both stripes."""
    cluster, size = start_routed_cluster(2, 8 * MIB, lease="4s"), 96 * MIB
    writer = cluster.start_client().open_file("/file", "w")
    writer.write(0, os.urandom(size))
    writer.sync()
    client = cluster.start_client("reader", cluster.write_client_config(operation_timeout="2s"))
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        read = executor.submit(client.open_file("/file", "r").read, 0, size)
        while not read.done():
            writer.write(MIB - 1, os.urandom(2))
            writer.sync()
    assert read.exception() is None
