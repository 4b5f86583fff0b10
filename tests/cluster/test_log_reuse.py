"""All data servers crash or lose power while new logs overwrite the blocks of removed ones."""

import concurrent.futures
import contextlib
import fcntl
import itertools
import os
import random
import time

import pytest

from cluster.workloads import MIB, Checkpoint, ExpectedFiles, generate_bytes
from support.loop_disk import LoopDisk, cycle_power, has_loop_devices
from support.processes import wait_until

pytestmark = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")

FS_IOC_GETVERSION = 0x80087601
# A server reuses logs of at least 8 MiB, and only while 16 GiB are free. The images are sparse.
DISK_SIZE = 20 * 1024 * MIB
OLD_FILE_SIZE = 40 * MIB
# A log moves to a spare only while it is below an eighth of the spare's size.
MOVED_FILE_SIZE = 4 * MIB


@pytest.fixture
def disks(cluster, request):
    """Restarts every data server on an empty LoopDisk, and returns the disks by node."""
    disks_by_node = {}
    for node in cluster.list_nodes("ds"):
        cluster.wipe_disk(node)
        disk = LoopDisk(cluster.directory / f"{node}.image", cluster.get_disk_path(node), DISK_SIZE)
        request.addfinalizer(disk.remove)
        disks_by_node[node] = disk
    cluster.start_nodes(list(disks_by_node))
    cluster.wait_until_healthy()
    return disks_by_node


def list_log_inodes(cluster, file_ids):
    """Returns (node, inode number, generation) of each log. ext4 reuses the numbers alone."""
    inodes = set()
    for node, file_id in itertools.product(cluster.list_nodes("ds"), file_ids):
        for path in cluster.get_disk_path(node).glob(f"{file_id}-*.log"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as log:
                generation = fcntl.ioctl(log, FS_IOC_GETVERSION, bytes(8))
                inodes.add((node, os.fstat(log.fileno()).st_ino, generation))
    return inodes


def get_file_ids(client, paths):
    return [client.get_attributes(path)["file_id"] for path in paths]


def kill_servers(cluster, disks):
    cluster.kill_nodes(*disks)


@pytest.mark.parametrize("stop_servers", [kill_servers, cycle_power])
def test_reused_logs_keep_commits_and_show_no_other_data(cluster, disks, is_soak, stop_servers):
    files = ExpectedFiles(cluster)
    client = cluster.start_client()
    round_indexes = itertools.count()

    def run_round():
        """Returns False if the spares expired before both new files had taken some."""
        index = next(round_indexes)
        for path in "/old0", "/old1", "/old2":
            client.write_file(path, generate_bytes(OLD_FILE_SIZE))
        old_file_ids = get_file_ids(client, ["/old0", "/old1"])
        old_inodes = list_log_inodes(cluster, old_file_ids)
        client.remove_file("/old0")
        client.remove_file("/old1")
        wait_until(lambda: not list_log_inodes(cluster, old_file_ids), "the old logs are removed")

        # The writers of the first file outlive the servers. That of the second crashes with them.
        paths = f"/checkpoint{index}", f"/abandoned{index}"
        crashing_client = cluster.start_client()
        with Checkpoint(files, paths[0], sync_interval=random.choice([None, 7])):
            data = generate_bytes(random.randrange(4 * MIB, 12 * MIB))
            file = crashing_client.open_file(paths[1], "w")
            file.write(0, data)
            file.sync()
            files.record_write(paths[1], 0, data)
            has_reused_logs = all(old_inodes & list_log_inodes(cluster, [file_id])
                                  for file_id in get_file_ids(client, paths))
            file.write(len(data) // 2, generate_bytes(16 * MIB))
            client.remove_file("/old2")  # Its logs become spares at about the time of the fault.
            time.sleep(random.uniform(0, 0.03))
            stop_servers(cluster, disks)
            crashing_client.process.kill()
            cluster.start_nodes(list(disks))
        cluster.wait_until_healthy()
        files.verify_files()
        print(f"round {index}: has_reused_logs={has_reused_logs}")
        return has_reused_logs

    for _ in range(20 if is_soak else 3):
        wait_until(run_round, "a fault occurs while logs are being reused")
    for path in files.contents:
        if path.startswith("/abandoned"):
            files.write_range(path, 24 * MIB, 1)  # Extends the file over the uncommitted writes.
    files.verify_without_each_server()
    cluster.run_command("fsck")
    assert not [node for node in disks if "corrupt regions" in cluster.read_log(node)]


@pytest.mark.parametrize("stop_servers", [kill_servers, cycle_power])
def test_logs_that_move_to_spares_keep_commits(cluster, disks, is_soak, stop_servers):
    """The logs hold commits before any spare exists, so their next append copies them to one."""
    files = ExpectedFiles(cluster)
    clients = [cluster.start_client() for _ in range(4)]
    old_paths = [f"/old{rank}" for rank in range(len(clients))]
    round_indexes = itertools.count()

    def append_and_commit(client, path):
        offset, data = len(files.contents.get(path, b"")), generate_bytes(MOVED_FILE_SIZE)
        client.write_file(path, data, offset)
        files.record_write(path, offset, data)

    def run_round():
        """Returns True if the fault occurred after the first move and before the last."""
        index = next(round_indexes)
        paths = [f"/moved{index}-{rank}" for rank in range(len(clients))]
        for client, old_path, path in zip(clients, old_paths, paths):
            append_and_commit(client, path)
            client.write_file(old_path, generate_bytes(OLD_FILE_SIZE))
        file_ids = get_file_ids(clients[0], paths)
        old_file_ids = get_file_ids(clients[0], old_paths)
        original_inodes = list_log_inodes(cluster, file_ids)
        spare_inodes = list_log_inodes(cluster, old_file_ids)
        for old_path in old_paths:
            clients[0].remove_file(old_path)
        wait_until(lambda: not list_log_inodes(cluster, old_file_ids), "the old logs are removed")

        with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
            futures = [pool.submit(append_and_commit, *pair) for pair in zip(clients, paths)]
            moved_count = 0
            while not moved_count and not all(future.done() for future in futures):
                moved_count = len(spare_inodes & list_log_inodes(cluster, file_ids))
            stop_servers(cluster, disks)
            unmoved_count = len(original_inodes & list_log_inodes(cluster, file_ids))
            cluster.start_nodes(list(disks))
            for future in futures:
                future.result()
        cluster.wait_until_healthy()
        files.verify_files()
        print(f"round {index}: moved_count={moved_count}, unmoved_count={unmoved_count}")
        return moved_count > 0 and unmoved_count > 0

    for _ in range(10 if is_soak else 2):
        wait_until(run_round, "a fault occurs while logs are moving to spares")
    files.verify_without_each_server()
    cluster.run_command("fsck")
    assert not [node for node in disks if "corrupt regions" in cluster.read_log(node)]
