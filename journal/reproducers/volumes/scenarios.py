"""Exploratory scenarios for disks and space. To run them, copy this file to tests/cluster."""

import concurrent.futures
import errno
import os
import random
import signal
import subprocess
import threading
import time

import pytest

from cluster import test_move_estimates
from cluster.test_commit_after_disk_failure import detach_disk
from cluster.test_move_estimates import MountDisks
from cluster.test_operator_procedures import StartCluster
from cluster.test_several_disks import configure_directories, make_directories, wait_for_disk
from cluster.workloads import MIB, Checkpoint, ExpectedFiles
from support.loop_disk import LoopDisk
from support.processes import is_process_running, wait_until

mount_disks = test_move_estimates.mount_disks


@pytest.mark.parametrize("seed", range(24))
def test_available_space_fits(start_cluster: StartCluster, mount_disks: MountDisks,
                              seed: int) -> None:
    generator = random.Random(seed)
    server_count = generator.choice([3, 4, 5])
    options = {"mirrors": generator.choice([1, 2, 2, 2, 3]),
               "stripe_unit": generator.choice(["64KiB", "1MiB", "1MiB", "8MiB"])}
    cluster = start_cluster(data_servers=server_count, metadata_servers=1, **options)
    sizes = [[generator.choice([64, 64, 96]) for _ in range(generator.choice([1, 2, 3]))]
             for _ in range(server_count)]
    if seed % 2 == 0:
        sizes = [sizes[0]] * server_count
    for node, sizes_mib in zip(cluster.list_nodes("ds"), sizes):
        mount_disks(cluster, node, sizes_mib)
    mount, data = cluster.mount(), os.urandom(generator.choice([47008, 128 << 10, MIB]))
    (mount.path / "other").write_bytes(os.urandom(generator.choice([0, 20]) * MIB))
    time.sleep(3)
    statistics = os.statvfs(mount.path)
    available_bytes = statistics.f_bavail * statistics.f_frsize
    with open(mount.path / "file", "wb", buffering=0) as file:
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            while True:
                file.write(data)
        written_bytes = file.tell()
    print(f"RESULT {seed} {options} {sizes} write={len(data)} "
          f"available={available_bytes / MIB:.1f} written={written_bytes / MIB:.1f}")
    assert available_bytes <= written_bytes + len(data)


@pytest.mark.parametrize("seed", range(3))
def test_termination_during_a_stall(start_cluster: StartCluster, request: pytest.FixtureRequest,
                                    seed: int) -> None:
    generator = random.Random(seed)
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    paths = make_directories(cluster, "ds0", 2)
    disks = [LoopDisk(path.with_suffix(".image"), path, 1024 * MIB) for path in paths]
    request.addfinalizer(lambda: [disk.remove() for disk in disks])
    configure_directories(cluster, "ds0", paths)
    files = ExpectedFiles(cluster)
    for index in range(4):
        with Checkpoint(files, f"/checkpoint{index}", sync_interval=20):
            files.write_range(f"/file{index}", 0, 12 * MIB)
            pid = cluster.get_pid("ds0")
            with generator.choice(disks).freeze():
                time.sleep(generator.choice([0, 0, 1]))
                os.kill(pid, signal.SIGTERM)
                time.sleep(generator.uniform(2, 5))
            wait_until(lambda: not is_process_running(pid), "ds0 exits", 20)
            cluster.start_node("ds0")
        cluster.wait_until_healthy()
    files.verify_without_each_server()
    cluster.run_command("fsck")


@pytest.mark.parametrize("has_returning_disk", [False, True])
def test_capacity_with_a_missing_disk(start_cluster: StartCluster, mount_disks: MountDisks,
                                      has_returning_disk: bool) -> None:
    """Fills, deletes and overwrites on servers whose first directory exceeds its share."""
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="128MiB")
    paths = {node: mount_disks(cluster, node, [256])[0] for node in cluster.list_nodes("ds")}
    files = ExpectedFiles(cluster).write_files(count=10, size=8 * MIB)
    for node, path in paths.items():
        configure_directories(cluster, node, [path, *make_directories(cluster, node, 3)])
    if has_returning_disk:
        with detach_disk(paths["ds0"]):
            wait_for_disk(cluster, "ds0", 0, lambda disk: disk["state"] == "failed", "disk 0 fails")
            time.sleep(8)
        cluster.wait_until_healthy()
        time.sleep(5)
    mount = cluster.mount()
    for index in range(3):
        time.sleep(3)
        statistics = os.statvfs(mount.path)
        with open(mount.path / f"later{index}", "wb", buffering=0) as file:
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                while True:
                    file.write(os.urandom(MIB // 4))
            print("RESULT", statistics.f_bavail * statistics.f_frsize / MIB, file.tell() / MIB,
                  [server["used_bytes"] / MIB for server in cluster.get_status()["data_servers"]])
        for name in (f"/file{index}", f"/file{index + 3}"):
            (mount.path / name[1:]).unlink()
            del files.contents[name]
    files.verify_files()


@pytest.mark.parametrize("limit", ["quota", "capacity"])
def test_rotation_across_failovers(start_cluster: StartCluster, limit: str) -> None:
    """Only one of the files fits, and an unlinked file stays open throughout."""
    cluster = start_cluster(data_servers=2, **({"capacity": "48MiB"} if limit != "quota" else {}))
    if limit == "quota":
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", 40 * MIB)
    writer, reader = cluster.mount(), cluster.mount()
    is_finished = threading.Event()

    def rotate_files() -> int:
        count = 0
        while not is_finished.is_set():
            data = os.urandom(28 * MIB)
            (writer.path / f"file{count}").write_bytes(data)
            assert (reader.path / f"file{count}").read_bytes() == data
            (writer.path / f"file{count}").unlink()
            count += 1
        return count

    with open(reader.path / "temporary", "w+b", 0) as file, \
            concurrent.futures.ThreadPoolExecutor() as pool:
        (reader.path / "temporary").unlink()
        file.write(b"data")
        rotation = pool.submit(rotate_files)
        try:
            for index in range(10):
                time.sleep(random.uniform(1, 4))
                if index % 4 == 1:
                    cluster.mount().process.kill()
                node = cluster.get_active_metadata_server()
                cluster.stop_node(node) if index % 2 else cluster.kill_nodes(node)
                cluster.start_node(node)
                if rotation.done():
                    break
        finally:
            is_finished.set()
        print("RESULT", index, rotation.result())
        assert os.pread(file.fileno(), 4, 0) == b"data"


@pytest.mark.parametrize("seed", range(4))
def test_server_failure_with_many_disks(start_cluster: StartCluster, mount_disks: MountDisks,
                                        seed: int) -> None:
    """A server or one of its disks fails while a file of the available size is uncommitted."""
    cluster = start_cluster(data_servers=3 + seed % 2, metadata_servers=1)
    paths = [mount_disks(cluster, node, [48] * 4) for node in cluster.list_nodes("ds")]
    time.sleep(3)
    statistics = os.statvfs(cluster.mount().path)
    size_mib, data = statistics.f_bavail * statistics.f_frsize // MIB, os.urandom(MIB)
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="30s"))
    with client.open_file("/file", "w") as file:
        for index in range(size_mib):
            file.write(index * MIB, data)
        if seed < 2:
            cluster.kill_nodes("ds0")
        else:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "ro,size=1M", "tmpfs", paths[0][0]],
                           check=True)
            try:
                time.sleep(3)
                file.sync()
            finally:
                subprocess.run(["umount", "--lazy", paths[0][0]], check=True)
    assert client.read_file("/file") == data * size_mib
