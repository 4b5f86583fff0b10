"""An operator who waits until the tools report full redundancy loses nothing with the next disk."""

import concurrent.futures
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.workloads import MIB, ExpectedFiles, generate_bytes
from support.cluster import Cluster, get_server_status
from support.loop_disk import LoopDisk, has_loop_devices
from support.processes import wait_until

pytestmark = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")

DISK_SIZE = 256 * MIB


class LoopServer:
    """Restarts a data server on an empty LoopDisk, which hides its previous directory."""

    def __init__(self, cluster: Cluster, node: str, request: pytest.FixtureRequest) -> None:
        self.cluster = cluster
        self.node = node
        self.path = cluster.get_disk_path(node)
        self.image_path = cluster.directory / f"{node}.image"
        cluster.stop_node(node)
        self.disk = LoopDisk(self.image_path, self.path, DISK_SIZE)
        request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", "--quiet", self.path]))
        cluster.start_node(node)
        cluster.wait_until_healthy()

    def reboot(self) -> None:
        """Discards the page cache and the open files of the server."""
        self.cluster.kill_nodes(self.node)
        self.disk.restore_power()
        self.cluster.start_node(self.node)

    def list_segments(self) -> list[Path]:
        """Returns the files of the only replica in log order."""
        return [*self.path.glob("*.log"),
                *sorted(self.path.glob("*.seg"), key=lambda path: int(path.stem.split("-")[-1]))]


def save_file(files: ExpectedFiles, size: int, *options: object) -> list[str]:
    """Saves /file in one stripe, and returns the names of its servers."""
    data = generate_bytes(size)
    source_path = files.cluster.directory / "source"
    source_path.write_bytes(data)
    files.cluster.run_command("put", source_path, "/file", "--stripe-count", 1, *options)
    files.record_write("/file", 0, data)
    return files.cluster.run_json_command("layout", "/file")["stripes"][0]["servers"]


def flip_byte(path: Path, pattern: bytes) -> None:
    """Changes the first byte of each occurrence of `pattern`."""
    with open(path, "r+b") as file:
        content = file.read()  # mmap.find() of Python 3.11.2 can read past the end of its mapping.
        offset = content.find(pattern)
        assert offset >= 0
        while offset >= 0:
            os.pwrite(file.fileno(), bytes([content[offset] ^ 0xFF]), offset)
            offset = content.find(pattern, offset + 1)
        os.fsync(file.fileno())


def corrupt_cached_chunk(server: LoopServer, content: bytes) -> None:
    server.cluster.run_command("scrub", "--wait")
    for path in server.list_segments():
        path.read_bytes()
    flip_byte(server.image_path, content[5 * MIB:5 * MIB + 64])


def corrupt_cached_descriptors(server: LoopServer, _: bytes) -> None:
    for path in server.list_segments():
        path.read_bytes()
    flip_byte(server.image_path, b"LFSG")


def shorten_segment(server: LoopServer, _: bytes) -> None:
    path = server.list_segments()[1]
    os.truncate(path, path.stat().st_size // 2 + 1000)


def remove_first_segment(server: LoopServer, _: bytes) -> None:
    server.list_segments()[0].unlink()


def remove_last_segment(server: LoopServer, _: bytes) -> None:
    server.list_segments()[-1].unlink()


@pytest.mark.parametrize("inject_fault", [corrupt_cached_chunk, corrupt_cached_descriptors,
                                          shorten_segment, remove_first_segment,
                                          remove_last_segment])
def test_next_disk_can_be_replaced_after_a_scrub(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
        inject_fault: Callable[[LoopServer, bytes], None]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    server = LoopServer(cluster, "ds0", request)
    files = ExpectedFiles(cluster)
    save_file(files, 24 * MIB)
    server.reboot()
    files.verify_without_each_server()
    inject_fault(server, files.contents["/file"])

    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] > 0
    cluster.wait_until_healthy()
    cluster.wipe_disk("ds1")
    server.reboot()
    cluster.start_node("ds1")
    files.verify_without_each_server()
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0


def test_scrub_finds_nothing_in_replicas_that_are_written_and_compacted(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="256M")
    files = ExpectedFiles(cluster)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        writes = pool.submit(lambda: [files.write_range("/file", index * 4099, 16 * MIB)
                                      for index in range(30)])
        while not writes.done():
            assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0
        writes.result()
    files.verify_files()


def test_replicas_of_a_dead_single_disk_are_degraded_and_rebuilt(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, repair_delay="1s")
    server = LoopServer(cluster, "ds0", request)
    files = ExpectedFiles(cluster).write_files(count=3, size=3 * MIB)
    server.reboot()
    cluster.wait_until_healthy()
    server.disk.cut_power()
    assert cluster.get_status()["degraded_stripe_count"] > 0

    cluster.start_node("ds2")
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0,
                            "the replicas are rebuilt")
    cluster.wipe_disk("ds1")
    files.verify_files()
    cluster.wait_for_status(
        lambda status: get_server_status(status, "ds0")["problem"] == "it has no disk that works",
        "the failure is reported")


@pytest.mark.parametrize("directory_count", [1, 2])
def test_disks_can_be_replaced_in_turn_without_a_pause(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
        directory_count: int) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)

    def mount_empty_disk(path: Path) -> None:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256M", "tmpfs", path], check=True)

    paths = [cluster.directory / "ds0" / f"data{index}" for index in range(directory_count)]
    for path in paths:
        path.mkdir()
        mount_empty_disk(path)
        request.addfinalizer(lambda path=path: subprocess.run(["umount", "--lazy", path]))
    cluster.reconfigure_node("ds0", data_dir=[str(path) for path in paths])
    files = ExpectedFiles(cluster).write_files(count=4, size=3 * MIB)
    names = {log.name for path in paths for log in path.glob("*.log")}
    for _ in range(3):
        path = max(paths, key=lambda path: len(list(path.iterdir())))
        subprocess.run(["umount", "--lazy", path], check=True)
        mount_empty_disk(path)
        cluster.wait_until_healthy()
        assert {log.name for path in paths for log in path.glob("*.log")} == names
        cluster.wipe_disk("ds1")
        cluster.start_node("ds1")
        cluster.wait_until_healthy()
    files.verify_without_each_server()


def test_drain_keeps_a_source_that_it_cannot_read(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    cluster = start_cluster(data_servers=1, metadata_servers=1, mirrors=1)
    server = LoopServer(cluster, "ds0", request)
    files = ExpectedFiles(cluster)
    save_file(files, 8 * MIB)
    server.reboot()
    files.verify_files()
    cluster.start_node("ds1")
    server.disk.cut_power()
    result = cluster.run_command("drain", "ds0", "--wait", check=False)
    assert result.returncode != 0 and "disk" in result.stderr

    server.reboot()
    cluster.run_command("drain", "ds0", "--wait")
    cluster.kill_nodes("ds0")
    files.verify_files()


@pytest.mark.parametrize("is_hidden_directory_empty", [True, False])
def test_server_is_refused_while_its_only_disk_is_not_mounted(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
        is_hidden_directory_empty: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    server = LoopServer(cluster, "ds0", request)
    files = ExpectedFiles(cluster).write_files(count=2, size=MIB)
    cluster.stop_node("ds0")
    wait_until(lambda: subprocess.run(["umount", server.path]).returncode == 0, "it is unmounted")
    if is_hidden_directory_empty:
        (server.path / "identity").unlink()
    active_server = cluster.get_active_metadata_server()
    cluster.kill_nodes(active_server)
    cluster.start_node(active_server)

    result = cluster.run_command("cluster", "start", "--dir", cluster.directory, "ds0", check=False)
    assert result.returncode != 0
    assert f"the disk of {server.path} is not mounted" in cluster.read_log("ds0")
    assert not list(server.path.glob("*.log"))

    LoopDisk(cluster.directory / "replacement.image", server.path, DISK_SIZE)
    cluster.start_node("ds0")
    files.verify_without_each_server()


def test_directory_can_be_copied_from_its_disk_to_the_parent_file_system(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    cluster = start_cluster(data_servers=1, metadata_servers=1, mirrors=1)
    server = LoopServer(cluster, "ds0", request)
    files = ExpectedFiles(cluster).write_files(count=2, size=MIB)
    cluster.copy_disk("ds0")
    wait_until(lambda: subprocess.run(["umount", server.path]).returncode == 0, "it is unmounted")
    cluster.restore_disk("ds0")
    cluster.start_node("ds0")
    files.verify_files()


def test_segment_that_cannot_be_examined_is_not_taken_for_missing(
        start_cluster: Callable[..., Cluster]) -> None:
    """A loop of symbolic links stands for an inode whose stat() gives an I/O error."""
    cluster = start_cluster(data_servers=1, metadata_servers=1, mirrors=1)
    files = ExpectedFiles(cluster)
    save_file(files, 12 * MIB)
    cluster.stop_node("ds0")
    path = max(cluster.get_disk_path("ds0").glob("*.seg"),
               key=lambda path: int(path.stem.split("-")[-1]))
    saved_path = path.rename(cluster.directory / "segment")
    path.symlink_to(path)
    (path.parent / "unrelated").symlink_to("unrelated")
    result = cluster.run_command("cluster", "start", "--dir", cluster.directory, "ds0", check=False)
    assert result.returncode != 0
    assert f"cannot stat {path}" in cluster.read_log("ds0")

    saved_path.replace(path)
    cluster.start_node("ds0")
    files.verify_files()
