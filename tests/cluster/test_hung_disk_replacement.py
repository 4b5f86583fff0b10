"""The replacement of a disk whose device completes no write, and a later restart of its server."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster.test_operator_procedures import StartCluster
from cluster.test_several_disks import configure_directories, list_disks, make_directories
from cluster.workloads import MIB, ExpectedFiles
from support.cluster import Cluster
from support.loop_disk import LoopDisk, has_loop_devices
from support.processes import WaitTimeoutError, wait_until

pytestmark = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")

TIMEOUT_SECONDS = 8


def expect_timeout(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=WaitTimeoutError, reason=reason)


def unmount_disk(path: Path) -> None:
    subprocess.run(["umount", "--lazy", "--quiet", path])


class SecondDisk:
    """Gives ds0 `disk_count` disks. The image of the last lies on a freezable file system."""

    def __init__(self, cluster: Cluster, request: pytest.FixtureRequest,
                 disk_count: int = 2) -> None:
        paths = make_directories(cluster, "ds0", disk_count)
        self.cluster, self.path = cluster, paths[-1]
        outer_path = self.path.with_name("outer")
        outer_path.mkdir()
        self.outer_disk = LoopDisk(outer_path.with_suffix(".image"), outer_path, 600 * MIB)
        request.addfinalizer(self.outer_disk.remove)
        LoopDisk(outer_path / "image", self.path, 512 * MIB)
        request.addfinalizer(lambda: unmount_disk(self.path))
        configure_directories(cluster, "ds0", paths)

    @contextlib.contextmanager
    def block_device(self, is_hung: bool) -> Iterator[None]:
        with self.outer_disk.freeze() if is_hung else contextlib.nullcontext():
            yield

    def mount_replacement(self) -> None:
        unmount_disk(self.path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512M", "tmpfs", self.path], check=True)

    def is_replacement_used(self) -> bool:
        return ((self.path / "identity").exists()
                and list_disks(self.cluster, "ds0")[-1]["state"] == "up")


@pytest.mark.parametrize("is_hung", [False, True])
@pytest.mark.parametrize("disk_count", [1, 2])
def test_replacement_of_a_stalled_disk_is_used(
        start_cluster: StartCluster, request: pytest.FixtureRequest, is_hung: bool,
        disk_count: int) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="1GiB")
    disk = SecondDisk(cluster, request, disk_count)
    with disk.block_device(is_hung):
        ExpectedFiles(cluster).write_files(count=2)
        disk.mount_replacement()
        wait_until(disk.is_replacement_used, "ds0 uses the new disk", TIMEOUT_SECONDS)


@pytest.mark.parametrize("is_hung", [False, True])
def test_replacement_of_a_disk_that_hung_at_the_start_is_used(
        start_cluster: StartCluster, request: pytest.FixtureRequest, is_hung: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="1GiB")
    disk = SecondDisk(cluster, request)
    cluster.stop_node("ds0")
    command = [cluster.binary, "data-server", "--config", cluster.directory / "ds0/config.toml"]
    with disk.block_device(is_hung):
        (disk.path / "dirty_file").write_bytes(b"data")
        cluster.start_process(command, "successor")
        time.sleep(2)
        disk.mount_replacement()
        wait_until((disk.path / "identity").exists, "ds0 uses the new disk")


@pytest.mark.parametrize("is_hung", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_server_can_be_restarted_after_a_disk_replacement(
        start_cluster: StartCluster, request: pytest.FixtureRequest, is_hung: bool,
        signal_number: int) -> None:
    if is_hung and signal_number == signal.SIGKILL:
        request.applymarker(expect_timeout(
            "threads that are blocked on the old disk keep the process, and its ports, alive"))
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="1GiB")
    disk, pid = SecondDisk(cluster, request), cluster.get_pid("ds0")
    request.addfinalizer(lambda: cluster.expect_exit("ds0"))
    command = [cluster.binary, "data-server", "--config", cluster.directory / "ds0/config.toml"]
    processes = []

    def is_successor_serving() -> bool:
        if not processes or processes[-1].poll() is not None:
            processes.append(cluster.start_process(command, "successor"))
        return "serving" in cluster.get_client_log_path("successor").read_text()

    try:
        with disk.block_device(is_hung):
            ExpectedFiles(cluster).write_files(count=2)
            disk.mount_replacement()
            os.kill(pid, signal_number)
            try:
                wait_until(lambda: not cluster.get_pid("ds0"), "ds0 exits", TIMEOUT_SECONDS / 2)
            except WaitTimeoutError:
                os.kill(pid, signal.SIGKILL)
            wait_until(is_successor_serving, "the restarted ds0 serves", TIMEOUT_SECONDS)
    finally:
        wait_until(lambda: not cluster.get_pid("ds0"), "ds0 exits after the device is unblocked")
