"""The results of rebalances and drains with racks, sparse files and lost stripes."""

import contextlib
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers, wait_until_fsck_passes
from cluster.workloads import MIB, generate_bytes
from support.client import Client
from support.cluster import Cluster, get_server_status

StartCluster = Callable[..., Cluster]


def write_files(client: Client, file_count: int, file_size: int) -> None:
    for index in range(file_count):
        client.write_file(f"/file{index}", generate_bytes(file_size))


def get_replica_counts(cluster: Cluster) -> list[int]:
    return [server["replica_count"] for server in cluster.get_status()["data_servers"]]


@pytest.mark.parametrize("rack_count", [4, 2])
def test_rebalance_fills_a_new_server_of_an_existing_rack(
        start_cluster: StartCluster, rack_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    for index in range(4):
        cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{index % rack_count}")
    write_files(cluster.start_client(), file_count=600, file_size=MIB // 16)
    cluster.start_node("ds4")
    cluster.reconfigure_node("ds4", failure_domain="rack0")
    cluster.run_command("rebalance", "--wait")
    replica_counts = get_replica_counts(cluster)
    assert replica_counts[4] >= 0.75 * replica_counts[0], replica_counts


@pytest.mark.parametrize("overwrite_count", [1, 100])
def test_rebalance_keeps_replicas_on_the_servers_of_a_sparse_file(
        start_cluster: StartCluster, overwrite_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    client = cluster.start_client()
    write_files(client, file_count=100, file_size=MIB)
    with client.open_file("/sparse", "w", striping={"stripe_count": 1}) as file:
        file.truncate(1024 * MIB)
    for _ in range(overwrite_count):
        client.write_file("/sparse", generate_bytes(MIB))
    cluster.wait_for_status(
        lambda status: sum(server["used_bytes"] for server in status["data_servers"]) < 220 * MIB,
        "the overwritten data is compacted")
    cluster.run_command("rebalance", "--wait")
    replica_counts = get_replica_counts(cluster)
    assert min(replica_counts) >= 30, replica_counts


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_rebalance_fills_a_server_that_a_client_could_not_reach(
        start_cluster: StartCluster, is_partitioned: bool) -> None:
    cluster = start_cluster(metadata_servers=1, is_partitionable=True)
    client = cluster.start_client()
    write_files(client, file_count=100, file_size=MIB)
    cluster.start_node("ds4")
    cluster.wait_until_healthy()
    if is_partitioned:
        with cluster.firewall.partition(["ds4"], ["client"]):
            client.write_file("/wide", generate_bytes(8 * MIB))
    exit_status = cluster.run_command("rebalance", "--wait", check=False).returncode
    replica_counts = get_replica_counts(cluster)
    assert exit_status != 0 or replica_counts[4] >= 20, replica_counts


@pytest.mark.parametrize("file_count", [40, 130])
def test_drain_that_does_not_fit_its_rack_copies_nothing(
        start_cluster: StartCluster, file_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    for index in range(4):
        cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{index % 2}", capacity="128M")
    write_files(cluster.start_client(), file_count, file_size=MIB)
    initial_counts = get_replica_counts(cluster)
    exit_status = cluster.run_command("drain", "ds0", "--wait", check=False).returncode
    replica_counts = get_replica_counts(cluster)
    assert exit_status == 0 or replica_counts == initial_counts, (initial_counts, replica_counts)


@pytest.mark.parametrize("mirror_count", [2, 1])
def test_drain_after_a_disk_replacement_finishes_or_names_its_obstacle(
        start_cluster: StartCluster, mirror_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    cluster.run_command("put", "--mirrors", mirror_count, "-", "/file", input="saved")
    wait_until_fsck_passes(cluster)
    node = list_stripe_servers(cluster, "/file")[0][0]
    cluster.wipe_disk(node)
    cluster.start_node(node)
    cluster.wait_for_server_state(node, "up")
    result = cluster.run_command("drain", node, "--wait", check=False, timeout=30)
    state = get_server_status(cluster.get_status(), node)["state"]
    assert state == "drained" or "cannot proceed" in result.stderr


@pytest.mark.parametrize("is_isolated", [False, True])
def test_drain_during_a_rebalance_finishes_or_names_its_obstacle(
        start_cluster: StartCluster, is_isolated: bool) -> None:
    cluster = start_cluster(metadata_servers=1, is_partitionable=True)
    cluster.start_client().write_file("/wide", generate_bytes(128 * MIB),
                                      striping={"stripe_count": 2048, "stripe_unit": MIB // 16})
    cluster.start_nodes(["ds4", "ds5"])
    cluster.wait_until_healthy()
    with cluster.partition_from_group("ds5", "ds") if is_isolated else contextlib.nullcontext():
        cluster.run_command("rebalance")
        cluster.wait_for_status(
            lambda status: get_server_status(status, "ds4")["used_bytes"] > 32 * MIB,
            "ds4 has received replicas")
        result = cluster.run_command("drain", "ds4", "--wait", check=False, timeout=60)
    assert result.returncode == 0 or "cannot proceed" in result.stderr


@pytest.mark.parametrize("command", [("rebalance",), ("drain", "ds0")])
def test_move_names_its_only_target_if_that_is_isolated(
        start_cluster: StartCluster, command: tuple[str, ...]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, is_partitionable=True)
    write_files(cluster.start_client(), file_count=12, file_size=MIB)
    cluster.start_node("ds2")
    cluster.wait_until_healthy()
    with cluster.partition_from_group("ds2", "ds"):
        result = cluster.run_command(*command, "--wait", check=False, timeout=60)
        assert "until ds2 can copy" in result.stderr
        assert "stalled" in get_server_status(cluster.get_status(), "ds2")["problem"]
    cluster.stop_node("ds2")
    cluster.start_node("ds2")
    cluster.wait_until_healthy()
    cluster.run_command(*command, "--wait")
    assert get_replica_counts(cluster)[2] >= 7
    wait_until_fsck_passes(cluster)


def test_drain_moves_single_mirrors_out_of_a_full_rack(start_cluster: StartCluster) -> None:
    cluster = start_cluster(metadata_servers=1, mirrors=1)
    for index in range(4):
        cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{index % 2}", capacity="128M")
    write_files(cluster.start_client(), file_count=240, file_size=MIB)
    cluster.run_command("drain", "ds0", "--wait")


def test_rebalance_fills_a_new_server_of_a_small_rack(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=5, metadata_servers=1)
    for index in range(5):
        cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{min(index, 1)}")
    cluster.start_client().write_file("/wide", generate_bytes(24 * MIB),
                                      striping={"stripe_count": 24, "stripe_unit": MIB})
    cluster.start_node("ds5")
    cluster.reconfigure_node("ds5", failure_domain="rack0")
    cluster.run_command("rebalance", "--wait")
    assert get_replica_counts(cluster)[5] >= 11


@pytest.mark.parametrize("file_count", [12, 34, 48])
def test_drain_of_a_whole_domain_that_does_not_fit_copies_nothing(
        start_cluster: StartCluster, file_count: int) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    write_files(cluster.start_client(), file_count, file_size=3 * MIB)
    cluster.reconfigure_node("ds2", capacity="128M")
    cluster.wait_until_healthy()
    initial_counts = get_replica_counts(cluster)
    exit_status = cluster.run_command("drain", "ds0", "--wait", check=False).returncode
    assert exit_status == 0 or get_replica_counts(cluster) == initial_counts


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="with more domains than mirrors, a drain checks only the total space")
def test_drain_that_does_not_fit_several_domains_copies_nothing(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    write_files(cluster.start_client(), file_count=24, file_size=3 * MIB)
    for node in ("ds2", "ds3"):
        cluster.start_node(node)
        cluster.reconfigure_node(node, capacity="32M")
    cluster.wait_until_healthy()
    initial_counts = get_replica_counts(cluster)
    cluster.run_command("drain", "ds0", "--wait", check=False)
    assert get_replica_counts(cluster) == initial_counts
