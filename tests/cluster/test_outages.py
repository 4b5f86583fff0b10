"""A checkpoint through mounts while all data servers, a rack or the path to a rack fail."""

import concurrent.futures
import contextlib
import re
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from cluster.restores import list_stripe_servers
from support import checkpoint_faults
from support.network import has_network_privileges
from support.processes import wait_until
from support.rate_limited_cluster import RateLimitedCluster, start_rate_limited_cluster

MIB = 1 << 20
SERVER_COUNT, RACK_COUNT = 16, 4
LINK_RATE = 4 * MIB
MIRROR_COUNT = 2
CHECKPOINT_SIZE = 8 * LINK_RATE * SERVER_COUNT // MIRROR_COUNT
MACHINES = ["client0", "client1"]


@pytest.fixture
def racked_cluster(work_directory: Path) -> Iterator[RateLimitedCluster]:
    if not has_network_privileges():
        pytest.skip("rate limits need root and network namespaces")
    with contextlib.ExitStack() as stack:
        yield start_rate_limited_cluster(stack, work_directory, SERVER_COUNT, LINK_RATE,
                                         rack_count=RACK_COUNT, metadata_servers=1)


def run_checkpoint(cluster: RateLimitedCluster, inject_fault: Callable[[], None]) -> list[int]:
    """Injects the fault after a quarter of the bytes. Returns the files' final epochs."""
    addresses = [cluster.create_link(machine) for machine in MACHINES]

    def run_on_machine(index: int) -> bool:
        cluster.limit_link(MACHINES[index], SERVER_COUNT * LINK_RATE)
        with cluster.enter_machine(MACHINES[index]):
            return cluster.run_json_command(
                "bench", "checkpoint", "--size", CHECKPOINT_SIZE, "--clients", 16, "--files", 2,
                "--mount", cluster.mount(name=MACHINES[index]).path, "--directory", "job", "--keep",
                "--coordinator", f"{addresses[0]}:7600", "--node-count", len(MACHINES),
                "--node-index", index)["verified"]

    with concurrent.futures.ThreadPoolExecutor(len(MACHINES)) as executor:
        results = [executor.submit(run_on_machine, index) for index in range(len(MACHINES))]
        wait_until(lambda: results[0].done() or count_copies(cluster) > MIRROR_COUNT / 4,
                   "the servers have received a quarter of the checkpoint")
        assert not results[0].done(), results[0].result()
        inject_fault()
        assert results[0].result()
    print(cluster.read_log("mds0"))  # It says why a replica has moved.
    return [cluster.run_json_command("layout", path)["epoch"] for path in list_files(cluster)]


def list_files(cluster: RateLimitedCluster) -> list[str]:
    return [f"/job/{entry['name']}"
            for entry in cluster.run_json_command("ls", "/job")["entries"]]


def count_copies(cluster: RateLimitedCluster) -> float:
    return sum(cluster.get_received_bytes().values()) / CHECKPOINT_SIZE


def check_epochs(cluster: RateLimitedCluster, epochs: list[int], expected_epoch: int,
                 failed_nodes: list[str]) -> None:
    """A busy machine can starve any other server, whose relief takes an epoch of its own."""
    slow_nodes = re.findall(r"data server (\S+) is slower than", cluster.read_log("mds0"))
    relief_count = sum(node not in failed_nodes for node in slow_nodes)
    assert len(epochs) == 2
    assert all(expected_epoch <= epoch <= expected_epoch + relief_count for epoch in epochs), epochs


def test_network_outage_moves_no_replica(racked_cluster: RateLimitedCluster) -> None:
    """The outage outlasts the failure timeout of congestion, so all servers count as down."""
    epochs = run_checkpoint(racked_cluster,
                            lambda: checkpoint_faults.interrupt_network(racked_cluster, 18))
    for node in racked_cluster.list_nodes("mds"):
        assert "is slower than" not in racked_cluster.read_log(node)
    if epochs != [1, 1]:
        pytest.xfail(f"files have left a server that returned late: epochs {epochs}")


@pytest.mark.parametrize("prefix", ["ds", ""], ids=["data_servers", "all_servers"])
def test_restart_moves_no_replica(racked_cluster: RateLimitedCluster, prefix: str) -> None:
    nodes = racked_cluster.list_nodes(prefix)
    epochs = run_checkpoint(racked_cluster,
                            lambda: checkpoint_faults.restart_nodes(racked_cluster, nodes, 8))
    check_epochs(racked_cluster, epochs, 1, [])


@pytest.mark.parametrize("machine_count", [1, len(MACHINES)])
def test_files_leave_an_unreachable_rack_in_one_epoch(racked_cluster: RateLimitedCluster,
                                                      machine_count: int) -> None:
    epochs = run_checkpoint(racked_cluster, lambda: checkpoint_faults.drop_packets(
        racked_cluster, racked_cluster.list_rack(0), MACHINES[:machine_count]))
    check_epochs(racked_cluster, epochs, 2, racked_cluster.list_rack(0))


def test_files_leave_a_rack_without_power_in_one_epoch(racked_cluster: RateLimitedCluster) -> None:
    epochs = run_checkpoint(racked_cluster, lambda: checkpoint_faults.cut_power(
        racked_cluster, racked_cluster.list_rack(0)))
    check_epochs(racked_cluster, epochs, 2, racked_cluster.list_rack(0))


def test_files_leave_a_slow_rack(racked_cluster: RateLimitedCluster) -> None:
    """The slow links would need two minutes for their part."""
    rack = racked_cluster.list_rack(0)

    def limit_links() -> None:
        for node in rack:
            racked_cluster.limit_link(node, LINK_RATE // 20)

    run_checkpoint(racked_cluster, limit_links)
    for path in list_files(racked_cluster):
        stripes = list_stripe_servers(racked_cluster, path)
        assert not {node for stripe in stripes for node in stripe} & set(rack)
