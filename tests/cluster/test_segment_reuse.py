"""All data servers crash or lose power while they reuse or reclaim segments."""

import concurrent.futures
import contextlib
import fcntl
import itertools
import os
import random
import threading
import time

import pytest

from cluster.workloads import MIB, Checkpoint, ExpectedFiles, generate_bytes
from support.loop_disk import LoopDisk, cycle_power, has_loop_devices
from support.processes import wait_until

pytestmark = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")

FS_IOC_GETVERSION = 0x80087601
# A server reuses segments only while 16 GiB are free. The images are sparse.
LARGE_DISK_SIZE = 20 * 1024 * MIB
# The first 4 MiB of a replica are never reused.
OLD_FILE_SIZE = 40 * MIB
SMALL_DISK_SIZE = 96 * MIB


@pytest.fixture
def replace_disks(cluster, request):
    """Returns a function that restarts every data server on an empty LoopDisk of a given size.

    The function returns the disks by node.
    """
    def replace(size):
        disks = {}
        for node in cluster.list_nodes("ds"):
            cluster.wipe_disk(node)
            disk = LoopDisk(cluster.directory / f"{node}.image", cluster.get_disk_path(node), size)
            request.addfinalizer(disk.remove)
            disks[node] = disk
        cluster.start_nodes(list(disks))
        cluster.wait_until_healthy()
        return disks

    return replace


def list_segment_inodes(cluster, file_ids):
    """Returns (node, inode number, generation) of each segment. ext4 reuses the numbers alone."""
    inodes = set()
    for node, file_id in itertools.product(cluster.list_nodes("ds"), file_ids):
        for path in cluster.get_disk_path(node).glob(f"{file_id}-*.seg"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                generation = fcntl.ioctl(file, FS_IOC_GETVERSION, bytes(8))
                inodes.add((node, os.fstat(file.fileno()).st_ino, generation))
    return inodes


def get_file_ids(client, paths):
    return [client.get_attributes(path)["file_id"] for path in paths]


def kill_servers(cluster, disks):
    cluster.kill_nodes(*disks)


@pytest.mark.parametrize("stop_servers", [kill_servers, cycle_power])
def test_reused_segments_keep_commits_and_show_no_other_data(cluster, replace_disks, is_soak,
                                                             stop_servers):
    disks = replace_disks(LARGE_DISK_SIZE)
    files = ExpectedFiles(cluster)
    client = cluster.start_client()
    round_indexes = itertools.count()

    def run_round():
        """Returns False if the spares expired before the abandoned file had taken some."""
        index = next(round_indexes)
        for path in "/old0", "/old1", "/old2":
            client.write_file(path, generate_bytes(OLD_FILE_SIZE))
        old_file_ids = get_file_ids(client, ["/old0", "/old1"])
        old_inodes = list_segment_inodes(cluster, old_file_ids)
        client.remove_file("/old0")
        client.remove_file("/old1")
        wait_until(lambda: not list_segment_inodes(cluster, old_file_ids), "the logs are removed")

        # The writers of the first file outlive the servers. That of the second crashes with them.
        paths = f"/checkpoint{index}", f"/abandoned{index}"
        crashing_client = cluster.start_client()
        with Checkpoint(files, paths[0], sync_interval=random.choice([None, 7])):
            data = generate_bytes(random.randrange(24 * MIB, 32 * MIB))
            file = crashing_client.open_file(paths[1], "w")
            file.write(0, data)
            file.sync()
            files.record_write(paths[1], 0, data)
            has_reused_segments = bool(
                old_inodes & list_segment_inodes(cluster, get_file_ids(client, paths[1:])))
            file.write(len(data) // 2, generate_bytes(24 * MIB))
            client.remove_file("/old2")  # Its segments become spares around the fault.
            time.sleep(random.uniform(0, 0.03))
            stop_servers(cluster, disks)
            crashing_client.process.kill()
            cluster.start_nodes(list(disks))
        cluster.wait_until_healthy()
        files.verify_files()
        print(f"round {index}: has_reused_segments={has_reused_segments}")
        return has_reused_segments

    for _ in range(20 if is_soak else 3):
        wait_until(run_round, "a fault occurs while segments are being reused")
    for path in files.contents:
        if path.startswith("/abandoned"):
            files.write_range(path, 40 * MIB, 1)  # Extends the file over the uncommitted writes.
    files.verify_without_each_server()
    cluster.run_command("fsck")
    assert not [node for node in disks if "missing regions" in cluster.read_log(node)]


@pytest.mark.parametrize("stop_servers", [kill_servers, cycle_power])
def test_reclamation_keeps_commits(cluster, replace_disks, is_soak, stop_servers):
    """Each fault follows the release of a segment, while overwrites cause further ones."""
    disks = replace_disks(SMALL_DISK_SIZE)
    files = ExpectedFiles(cluster)
    client = cluster.start_client()
    file_size = SMALL_DISK_SIZE // 2
    files.write_range("/file", 0, file_size)
    file_ids = get_file_ids(client, ["/file"])

    def overwrite_ranges(is_stopped):
        while not is_stopped.is_set():
            offset = random.randrange(file_size - 2 * MIB)
            data = generate_bytes(random.randrange(1, 2 * MIB))
            client.write_file("/file", data, offset)
            files.record_write("/file", offset, data)

    for _ in range(20 if is_soak else 3):
        inodes = list_segment_inodes(cluster, file_ids)
        is_stopped = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            writer = pool.submit(overwrite_ranges, is_stopped)
            try:
                wait_until(lambda: writer.done() or inodes - list_segment_inodes(cluster, file_ids),
                           "a segment is released")
                stop_servers(cluster, disks)
                cluster.start_nodes(list(disks))
            finally:
                is_stopped.set()
            writer.result()
        cluster.wait_until_healthy()
        files.verify_files()
    files.verify_without_each_server()
    cluster.run_command("fsck")
    assert not [node for node in disks if "missing regions" in cluster.read_log(node)]
