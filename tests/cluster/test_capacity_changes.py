"""Space limits and usage after the addition of disks and servers, and on many disks."""

import os

import pytest

from cluster import test_move_estimates
from cluster.test_disk_capacities import get_available_mib
from cluster.test_move_estimates import MountDisks
from cluster.test_operator_procedures import StartCluster
from cluster.test_several_disks import configure_directories, make_directories
from cluster.workloads import MIB, ExpectedFiles
from support.client import ClientError
from support.users import needs_root

mount_disks = test_move_estimates.mount_disks


@pytest.mark.parametrize("initial_file_count", [0, 3, 6])
def test_capacity_holds_after_disks_are_added(
        start_cluster: StartCluster, initial_file_count: int) -> None:
    cluster = start_cluster(data_servers=1, metadata_servers=1, mirrors=1, capacity="64MiB")
    ExpectedFiles(cluster).write_files(count=initial_file_count, size=8 * MIB)
    configure_directories(
        cluster, "ds0", [cluster.get_disk_path("ds0"), *make_directories(cluster, "ds0", 3)])
    client = cluster.start_client()
    with pytest.raises(ClientError):
        for index in range(64):
            client.write_file(f"/later{index}", os.urandom(2 * MIB))
    assert cluster.get_status()["data_servers"][0]["used_bytes"] <= 64 * MIB


@needs_root
@pytest.mark.parametrize("write_mib", [1, 16])
def test_available_space_of_many_disks_fits_with_large_writes(
        start_cluster: StartCluster, mount_disks: MountDisks, write_mib: int) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        mount_disks(cluster, node, [24] * 12)
    size_mib = get_available_mib(cluster)
    with open(cluster.mount().path / "file", "wb") as file:
        for offset_mib in range(0, size_mib, write_mib):
            file.write(os.urandom(min(write_mib, size_mib - offset_mib) * MIB))


@needs_root
@pytest.mark.parametrize("write_mib", [1, pytest.param(16, marks=pytest.mark.xfail(
    strict=True, raises=ClientError,
    reason="a call's bytes for all disks of a server must fit on its fullest disk"))])
def test_large_library_writes_get_the_available_space_of_many_disks(
        start_cluster: StartCluster, mount_disks: MountDisks, write_mib: int) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        mount_disks(cluster, node, [24] * 12)
    size_mib, data = get_available_mib(cluster) * 2 // 3, os.urandom(write_mib * MIB)
    with cluster.start_client().open_file("/file", "w") as file:
        for index in range(size_mib // write_mib):
            file.write(index * len(data), data)


@needs_root
@pytest.mark.parametrize("stripe_count", [1, 0, 3])
def test_rebalance_relieves_small_servers_after_a_large_one_is_added(
        start_cluster: StartCluster, mount_disks: MountDisks, stripe_count: int) -> None:
    """ds4 can take one mirror of each stripe, which is half of the bytes."""
    cluster = start_cluster(metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        mount_disks(cluster, node, [128])
    client, data = cluster.start_client(), os.urandom(8 * MIB)
    for index in range(20):
        client.write_file(f"/file{index}", data, striping={"stripe_count": stripe_count})
    cluster.start_node("ds4")
    mount_disks(cluster, "ds4", [1024])
    cluster.run_command("rebalance", "--wait")
    logical_bytes = [server["logical_bytes"] for server in cluster.get_status()["data_servers"]]
    assert logical_bytes[-1] >= 0.4 * sum(logical_bytes)
    layouts = [cluster.run_json_command("layout", f"/file{index}") for index in range(20)]
    cluster.run_command("rebalance", "--wait")
    for index, layout in enumerate(layouts):
        assert cluster.run_json_command("layout", f"/file{index}")["stripes"] == layout["stripes"]
    cluster.run_command("fsck")
