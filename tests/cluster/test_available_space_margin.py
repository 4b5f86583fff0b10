"""The available space of `df` is a close lower bound of the size that a new file can reach."""

import errno
import os
import time

import pytest

from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB
from support.cluster import Cluster

SPACE_REPORT_SECONDS = 3


def start_limited_cluster(start_cluster: StartCluster, server_count: int, disk_count: int,
                          capacity_mib: int) -> Cluster:
    cluster = start_cluster(data_servers=server_count, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        directories = [f"{cluster.get_disk_path(node)}{index or ''}" for index in range(disk_count)]
        cluster.reconfigure_node(node, capacity=f"{capacity_mib}MiB", data_dir=directories)
    return cluster


def check_available_space(cluster: Cluster, min_fraction: float) -> None:
    """Writes a file until ENOSPC. `df` must have shown from `min_fraction` to all of its size."""
    mount, data = cluster.mount(), os.urandom(MIB)
    time.sleep(SPACE_REPORT_SECONDS)
    statistics = os.statvfs(mount.path)
    available_mib = statistics.f_bavail * statistics.f_frsize // MIB
    with open(mount.path / "file", "wb", buffering=0) as file:
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            while True:
                file.write(data)
        written_mib = file.tell() // MIB
    print(f"available_mib={available_mib}, written_mib={written_mib}")
    assert min_fraction * written_mib <= available_mib <= written_mib


@pytest.mark.parametrize("server_count, disk_count, capacity_mib", [
    (2, 1, 200), (3, 1, 100), (4, 1, 300), (5, 1, 64), (8, 1, 128), (3, 3, 384), (4, 2, 256)])
def test_available_space_of_an_empty_cluster_fits(
        start_cluster: StartCluster, server_count: int, disk_count: int, capacity_mib: int) -> None:
    cluster = start_limited_cluster(start_cluster, server_count, disk_count, capacity_mib)
    check_available_space(cluster, min_fraction=0.9)


@pytest.mark.parametrize("server_count, disk_count, other_mib", [
    (3, 1, 200), (3, 3, 200), (3, 3, 60), (3, 3, 1), (4, 2, 200), (3, 6, 150)])
def test_all_available_space_fits_beside_an_open_file(
        start_cluster: StartCluster, server_count: int, disk_count: int, other_mib: int) -> None:
    cluster = start_limited_cluster(start_cluster, server_count, disk_count, 384)
    other_file, data = cluster.start_client().open_file("/other", "w"), os.urandom(MIB)
    for index in range(other_mib):
        other_file.write(index * MIB, data)
    other_file.sync()
    check_available_space(cluster, min_fraction=0.9 if disk_count == 1 else 0.4)
