"""The file system under a data server hangs, fills up, fails or loses power."""

import contextlib
import itertools
import os
import random
import re
import shutil

import pytest

from cluster.workloads import MIB, Checkpoint, ExpectedFiles, generate_bytes
from support.loop_disk import LoopDisk, cycle_power, has_loop_devices
from support.processes import wait_until
from support.protocol import Protocol

pytestmark = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")


@pytest.fixture
def attach_disk(cluster, request):
    """Returns a function that restarts a data server on an empty LoopDisk."""
    # New files avoid a server that has far less free space than the others.
    for server in cluster.list_nodes("ds"):
        cluster.reconfigure_node(server, capacity="1GiB")

    def attach(node, size=1024 * MIB):
        cluster.wipe_disk(node)
        disk = LoopDisk(cluster.directory / f"{node}.image", cluster.get_disk_path(node), size)
        request.addfinalizer(disk.remove)
        cluster.start_node(node)
        cluster.wait_until_healthy()
        client = cluster.start_client()
        client.write_file(f"/probe_{node}", b"")
        placement = Protocol(client).describe_placement(f"/probe_{node}")
        assert node in [server["name"] for stripe in placement for server in stripe]
        return disk

    return attach


def test_checkpoint_ends_with_two_copies_while_a_disk_hangs(cluster, attach_disk):
    disk = attach_disk("ds0")
    files = ExpectedFiles(cluster)
    with contextlib.ExitStack() as stack:
        with Checkpoint(files) as checkpoint:
            stack.enter_context(disk.freeze())
            checkpoint.wait_for_progress()
        cluster.kill_nodes("ds1")
        files.verify_files()
    cluster.start_node("ds1")
    files.verify_without_each_server()


def test_checkpoint_ends_with_two_copies_after_a_disk_fails(cluster, attach_disk):
    disk = attach_disk("ds0")
    files = ExpectedFiles(cluster)
    with Checkpoint(files):
        disk.cut_power()
    cluster.kill_nodes("ds0", "ds1")
    files.verify_files()


def test_full_file_system_sends_writes_elsewhere(cluster, attach_disk):
    attach_disk("ds0", size=48 * MIB)
    files = ExpectedFiles(cluster)
    files.write_range("/file", 0, 200 * MIB)
    files.verify_without_each_server()


def allocate_all_blocks(directory):
    with open(directory / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, 1024 * MIB)


def allocate_all_inodes(directory):
    for index in itertools.count():
        (directory / str(index)).touch()


@pytest.mark.parametrize("fill_file_system", [allocate_all_blocks, allocate_all_inodes])
def test_writes_survive_enospc_from_the_file_system(cluster, attach_disk, fill_file_system):
    """Another program fills the disk while the server's last measurement still shows room."""
    attach_disk("ds0", size=128 * MIB)
    files = ExpectedFiles(cluster)
    filler_directory = cluster.get_disk_path("ds0") / "filler"

    def write_to_full_disk():
        """Returns False if the server measured the free space before a write could fail."""
        path, data = f"/file{len(files.contents)}", generate_bytes(8 * MIB)
        with cluster.start_client().open_file(path, "w") as file:
            filler_directory.mkdir()
            with pytest.raises(OSError, match="No space left"):
                fill_file_system(filler_directory)
            file.write(0, data)
        files.record_write(path, 0, data)
        files.verify_files()
        shutil.rmtree(filler_directory)
        cluster.wait_until_healthy()
        return re.search("cannot append to log .*No space left", cluster.read_log("ds0"))

    wait_until(write_to_full_disk, "a write fails with ENOSPC")
    files.write_files(count=3)
    files.verify_without_each_server()


def test_restored_directory_survives_a_power_loss(cluster, attach_disk):
    disk = attach_disk("ds0")
    files = ExpectedFiles(cluster).write_files(count=2)
    cluster.copy_disk("ds0")
    for path in cluster.list_disk_files("ds0"):
        path.unlink()
    cluster.roll_back_disk("ds0")  # Leaves the copied bytes in the page cache.
    cluster.start_node("ds0")
    cluster.wait_until_healthy()
    files.write_range("/later", 0, 8 * MIB)
    cycle_power(cluster, {"ds0": disk})
    cluster.start_node("ds0")
    cluster.wait_until_healthy()
    files.verify_without_each_server()


@pytest.mark.parametrize("run_index", range(2))
def test_committed_data_survives_power_loss_on_every_data_server(
        cluster, attach_disk, is_soak, run_index):
    """Each round waits for the lease of the last one's client, so a soak has two parallel runs."""
    if run_index > 0 and not is_soak:
        pytest.skip("runs with --soak")
    disks = {node: attach_disk(node) for node in cluster.list_nodes("ds")}
    files = ExpectedFiles(cluster)
    for index in range(50 if is_soak else 8):
        client = cluster.start_client()
        client.open_file("/uncommitted", "w").write(0, generate_bytes(16 * MIB))
        files.record_write("/uncommitted", 0, b"")
        path, offset = f"/file{index // 2}", random.randrange(MIB)
        data = generate_bytes(random.randrange(6 * MIB))
        client.write_file(path, data, offset)
        cycle_power(cluster, disks, [client])
        files.record_write(path, offset, data)
        cluster.start_nodes(list(disks))
        cluster.wait_until_healthy()
        files.verify_files()
    files.verify_without_each_server()
