"""Moves whose size estimates or targets are wrong, and repeated waits for space."""

import errno
import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.test_disk_capacities import catch_error, create_file, start_client
from cluster.test_move_planning import StartCluster, get_replica_counts
from cluster.test_spare_servers import ONE_STRIPE, SPACE_REPORT_SECONDS, write_blocks
from cluster.workloads import MIB
from support.cluster import Cluster
from support.users import needs_root

pytestmark = needs_root

MountDisks = Callable[..., list[Path]]


@pytest.fixture
def mount_disks(request: pytest.FixtureRequest) -> MountDisks:
    def mount_node_disks(cluster: Cluster, node: str, sizes_mib: list[int],
                         **options) -> list[Path]:
        paths = [cluster.directory / node / f"disk{index}" for index in range(len(sizes_mib))]
        for path, size_mib in zip(paths, sizes_mib):
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}M,mode=700", "tmpfs",
                            path], check=True)
            request.addfinalizer(
                lambda path=path: subprocess.run(["umount", "--lazy", path], check=True))
        cluster.reconfigure_node(node, data_dir=list(map(str, paths)), **options)
        return paths
    return mount_node_disks


def create_sparse_file(client, path: str, block_count: int, write_count: int,
                       stripe_count: int) -> None:
    with client.open_file(path, "w", striping={"stripe_count": stripe_count}) as file:
        file.truncate(1024 * MIB)
        for _ in range(write_count):
            write_blocks(file, block_count)
            file.sync()


def wait_for_compaction(cluster: Cluster, max_bytes: int) -> None:
    cluster.wait_for_status(
        lambda status: sum(server["used_bytes"] for server in status["data_servers"]) < max_bytes,
        "the overwritten data is compacted")


def allocate_free_space(path: Path) -> None:
    """Retries if the data server allocates a block between statvfs and fallocate."""
    with path.open("wb") as file:
        while (status := os.statvfs(path)).f_bavail > 0:
            try:
                os.posix_fallocate(file.fileno(), path.stat().st_size,
                                   status.f_bavail * status.f_frsize)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


def run_move_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess:
    try:
        return cluster.run_command(*arguments, "--wait", check=False, timeout=40)
    finally:
        print(cluster.run_command("status").stdout)


@pytest.mark.parametrize("sizes_mib", [[60, 60], [28, 92], [26, 94], [20, 27, 73]])
def test_file_that_fills_unequal_disks_survives_a_server_failure(
        start_cluster: StartCluster, mount_disks: MountDisks, sizes_mib: list[int]) -> None:
    cluster = start_cluster(metadata_servers=1)
    for index in range(4):
        mount_disks(cluster, f"ds{index}", sizes_mib, failure_domain=f"rack{index % 2}")
    time.sleep(SPACE_REPORT_SECONDS)
    file = start_client(cluster).open_file("/file", "w")
    assert catch_error(errno.ENOSPC, write_blocks, file, 240) is not None
    cluster.kill_nodes("ds1")
    assert catch_error(errno.ETIMEDOUT, file.close) is None, cluster.run_command("status").stdout


@pytest.mark.parametrize("shortage_count", [2, 4])
def test_write_survives_repeated_short_shortages_of_space(
        start_cluster: StartCluster, mount_disks: MountDisks, shortage_count: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    filler_path = mount_disks(cluster, "ds0", [96])[0] / "filler"
    file = start_client(cluster).open_file("/file", "w")
    for index in range(shortage_count):
        file.write(0, b"obtains a space grant")
        file.sync()
        allocate_free_space(filler_path)
        timer = threading.Timer(2, filler_path.unlink)
        timer.start()
        catch_error(errno.ENOSPC, file.write, index * 6 * MIB, os.urandom(6 * MIB))
        error = catch_error(errno.ENOSPC, file.sync)
        timer.join()
        assert error is None, f"shortage {index}"
        time.sleep(4)


@pytest.mark.parametrize("write_count", [1, 10])
def test_drain_of_a_sparse_file_leaves_space_for_writers(
        start_cluster: StartCluster, mount_disks: MountDisks, write_count: int) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        mount_disks(cluster, node, [96, 96])
    cluster.run_command("drain", "ds2", "--wait")
    client = start_client(cluster)
    create_sparse_file(client, "/sparse", 18, write_count, stripe_count=2)
    wait_for_compaction(cluster, 40 * MIB)
    cluster.run_command("undrain", "ds2")
    cluster.run_command("drain", "ds0", "--rate", "256KiB")
    time.sleep(SPACE_REPORT_SECONDS)
    assert catch_error(errno.ENOSPC, create_file, client, "/file", 48) is None


@pytest.mark.parametrize("disk_count, filler_mib", [(1, 0), (1, 105), (8, 0), (6, 0)])
def test_rebalance_ends_if_the_emptiest_server_takes_no_replica(
        start_cluster: StartCluster, mount_disks: MountDisks, disk_count: int,
        filler_mib: int) -> None:
    cluster = start_cluster(metadata_servers=1, capacity="128MiB")
    client = cluster.start_client()
    for index in range(4):
        create_file(client, f"/file{index}", 20, striping=ONE_STRIPE)
    cluster.start_node("ds4")
    paths = mount_disks(cluster, "ds4", [128 // disk_count] * disk_count)
    (paths[0] / "filler").write_bytes(bytes(filler_mib * MIB))
    time.sleep(SPACE_REPORT_SECONDS)
    run_move_command(cluster, "rebalance")


def test_rebalance_fills_a_new_server_beside_one_without_space(
        start_cluster: StartCluster, mount_disks: MountDisks) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="128MiB")
    client = cluster.start_client()
    for index in range(12):
        create_file(client, f"/file{index}", 6, striping=ONE_STRIPE)
    cluster.start_nodes(["ds2", "ds3"])
    (mount_disks(cluster, "ds2", [128])[0] / "filler").write_bytes(bytes(121 * MIB))
    time.sleep(SPACE_REPORT_SECONDS)
    assert run_move_command(cluster, "rebalance").returncode == 0
    assert sorted(get_replica_counts(cluster)) == [0, 8, 8, 8]


@pytest.mark.parametrize("disk_count", [1, 3, 4, 5])
def test_drain_to_fragmented_disks_finishes_or_names_its_obstacle(
        start_cluster: StartCluster, mount_disks: MountDisks, disk_count: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    client = cluster.start_client()
    for index, block_count in enumerate([12] * 8 + [44, 40]):
        create_file(client, f"/file{index}", block_count, striping=ONE_STRIPE)
    cluster.start_node("ds2")
    mount_disks(cluster, "ds2", [256 // disk_count] * disk_count)
    result = run_move_command(cluster, "drain", "ds0")
    assert result.returncode == 0 or "cannot proceed" in result.stderr


@pytest.mark.parametrize("write_count", [1, 20])
def test_rebalance_moves_overwritten_sparse_files(
        start_cluster: StartCluster, write_count: int) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    client = cluster.start_client()
    for index in range(12):
        create_sparse_file(client, f"/file{index}", 1, write_count, stripe_count=1)
    wait_for_compaction(cluster, 50 * MIB)
    cluster.start_node("ds3")
    cluster.wait_until_healthy()
    assert run_move_command(cluster, "rebalance").returncode == 0
    replica_counts = get_replica_counts(cluster)
    assert replica_counts[3] >= 5, replica_counts
