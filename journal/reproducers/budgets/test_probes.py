"""Measurements to compare between two builds. Each prints lines that start with RESULT."""

import os
import random
import threading
import time

import pytest

from cluster import test_move_estimates
from cluster.test_disk_capacities import create_file, get_available_mib, start_client
from cluster.test_move_estimates import MountDisks
from cluster.test_move_planning import StartCluster, get_replica_counts
from cluster.workloads import MIB
from support.client import ClientError

mount_disks = test_move_estimates.mount_disks


@pytest.mark.parametrize("server_count, rack_count, sizes_mib, stripe_count, write_mib", [
    (4, 4, [128, 128], 64, 16), (4, 4, [128, 128], 256, 1), (4, 2, [32] * 8, 0, 16),
    (4, 2, [32] * 8, 0, 1), (4, 2, [28, 92], 0, 1), (4, 2, [20, 27, 73], 0, 1),
    (4, 2, [64] * 3, 0, 1), (3, 3, [24] * 12, 0, 1), (4, 2, [64] * 2, 0, 1),
    (3, 3, [24] * 12, 0, 16)])
def test_fill(start_cluster: StartCluster, mount_disks: MountDisks, server_count: int,
              rack_count: int, sizes_mib: list[int], stripe_count: int, write_mib: int) -> None:
    cluster = start_cluster(data_servers=server_count, metadata_servers=1)
    for index in range(server_count):
        mount_disks(cluster, f"ds{index}", sizes_mib, failure_domain=f"rack{index % rack_count}")
    available_mib = get_available_mib(cluster)
    striping = {"stripe_count": stripe_count} if stripe_count else {}
    file = start_client(cluster).open_file("/file", "w", striping=striping)
    written_mib, start_time = 0, time.monotonic()
    with pytest.raises(ClientError) as failure:
        while True:
            file.write(written_mib * MIB, os.urandom(write_mib * MIB))
            written_mib += write_mib
    print("\nRESULT", server_count, rack_count, sizes_mib, stripe_count, write_mib,
          f"{available_mib=} {written_mib=} {time.monotonic() - start_time:.1f}s", failure.value)
    file.close()


@pytest.mark.parametrize("mirror_count, has_failover", [(2, False), (3, False), (2, True)])
def test_restarts(start_cluster: StartCluster, mirror_count: int, has_failover: bool) -> None:
    cluster = start_cluster(data_servers=6, metadata_servers=1)
    client, nodes, generator = start_client(cluster), cluster.list_nodes("ds"), random.Random(1)
    striping = {"mirror_count": mirror_count, "stripe_unit": 65536}
    files = [client.open_file(f"/file{index}", "w", striping=striping) for index in range(60)]
    expected = b""
    for victim_count in (6, 2, 3, 6, 1):
        data = os.urandom(MIB // 2)
        for file in files:
            file.write(len(expected), data)
        expected += data
        time.sleep(1)
        victims = generator.sample(nodes, victim_count) + ["mds0"] * has_failover
        cluster.kill_nodes(*victims)
        start_time = time.monotonic()
        cluster.start_nodes(victims)
        cluster.wait_until_healthy()
        print("\nRESULT", mirror_count, victims, f"{time.monotonic() - start_time:.1f}s")
    cluster.wipe_disk("ds0")
    for index, file in enumerate(files):
        file.close()
        assert client.read_file(f"/file{index}") == expected


def test_statfs(start_cluster: StartCluster) -> None:
    cluster = start_cluster(metadata_servers=1)
    directory, stop_event = cluster.mount().path, threading.Event()

    def rewrite_file(index: int) -> None:
        while not stop_event.is_set():
            (directory / f"file{index}").write_bytes(b"x" * 4096)

    threads = [threading.Thread(target=rewrite_file, args=[index]) for index in range(8)]
    files = [open(directory / f"open{index}", "wb") for index in range(800)]
    for thread in threads:
        thread.start()
    durations, deadline = [], time.monotonic() + 8
    while (start_time := time.monotonic()) < deadline:
        os.statvfs(directory)
        durations.append(time.monotonic() - start_time)
    stop_event.set()
    for thread in threads:
        thread.join()
    for file in files:
        file.close()
    print("\nRESULT statfs", len(durations), sorted(durations)[len(durations) // 2], max(durations))


@pytest.mark.parametrize("command", [("drain", "ds0"), ("rebalance",)])
@pytest.mark.parametrize("file_count, stripe_count", [(4, 1), (1, 4)])
def test_moves(start_cluster: StartCluster, mount_disks: MountDisks, command: tuple[str, ...],
               file_count: int, stripe_count: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="256MiB")
    client = start_client(cluster)
    for index in range(file_count):
        create_file(client, f"/file{index}", 24 * stripe_count,
                    striping={"stripe_count": stripe_count})
    cluster.start_node("ds2")
    mount_disks(cluster, "ds2", [36] * 5)
    result = cluster.run_command(*command, "--wait", "--rate", "3MiB", check=False, timeout=70)
    print("\nRESULT", command, file_count, result.returncode, result.stderr[-200:],
          get_replica_counts(cluster))


@pytest.mark.parametrize("sizes_mib, file_count", [
    ([60, 60], 2), ([60, 60], 3), ([28, 92], 2), ([40] * 3, 2), ([40] * 3, 12), ([20, 27, 73], 2)])
def test_open_files(start_cluster: StartCluster, mount_disks: MountDisks, sizes_mib: list[int],
                    file_count: int) -> None:
    cluster = start_cluster(metadata_servers=1)
    for index in range(4):
        mount_disks(cluster, f"ds{index}", sizes_mib, failure_domain=f"rack{index % 2}")
    client = start_client(cluster)
    files = [client.open_file(f"/file{index}", "w") for index in range(file_count)]
    with pytest.raises(ClientError):
        for index in range(1000):
            files[index % file_count].write(index // file_count * MIB, os.urandom(MIB))
    cluster.kill_nodes("ds1")
    print("\nRESULT", sizes_mib, file_count, index)
    for file in files:
        file.close()


@pytest.mark.parametrize("mode, size", [("wb", 0), ("ab", 0), ("wb", MIB), ("r+b", 8 * MIB)])
def test_empty_stripes(start_cluster: StartCluster, mode: str, size: int) -> None:
    cluster = start_cluster(data_servers=6, metadata_servers=1)
    directory = cluster.mount(config_path=cluster.write_client_config(operation_timeout="15s")).path
    paths, data = [directory / f"file{index}" for index in range(20)], os.urandom(6 * MIB)
    for path in paths:
        path.touch()
        os.truncate(path, size)
    cluster.kill_nodes("ds0", "ds1", "ds2", "ds3")
    start_time = time.monotonic()
    for path in paths:
        with path.open(mode) as file:
            file.write(data)
        assert path.read_bytes()[:len(data)] == data
    if time.monotonic() - start_time > 8:
        print(cluster.read_log("mds0")[-2500:], cluster.get_client_log_path("mount0").read_text())
    print("\nRESULT", mode, size, time.monotonic() - start_time)


def test_many_servers(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=24, metadata_servers=1)
    client, data = start_client(cluster), os.urandom(128 * 1024)
    striping = {"stripe_count": 256, "stripe_unit": 65536}
    files = [client.open_file(f"/file{index}", "w", striping=striping) for index in range(500)]
    for file in files:
        file.write(0, data)
    cluster.kill_nodes("ds3")
    start_time = time.monotonic()
    for file in reversed(files):
        file.close()
    print("\nRESULT close", time.monotonic() - start_time)
    assert all(client.read_file(f"/file{index}") == data for index in range(len(files)))
