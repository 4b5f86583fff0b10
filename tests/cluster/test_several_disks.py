"""Data servers with several directories, on file systems of limited size."""

import contextlib
import errno
import os
import subprocess

import pytest

from cluster.workloads import MIB, Checkpoint, ExpectedFiles, generate_bytes
from support.cluster import get_server_status
from support.loop_disk import LoopDisk, has_loop_devices
from support.metrics import fetch_metrics
from support.processes import wait_until

needs_mounts = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")


def make_directories(cluster, node, count):
    paths = [cluster.directory / node / f"data{index}" for index in range(count)]
    for path in paths:
        path.mkdir()
    return paths


def configure_directories(cluster, node, paths):
    cluster.reconfigure_node(node, data_dir=[str(path) for path in paths])


def list_disks(cluster, node):
    return get_server_status(cluster.get_status(), node)["disks"]


def wait_for_disk(cluster, node, index, predicate, description):
    status = cluster.wait_for_status(
        lambda status: predicate(get_server_status(status, node)["disks"][index]), description)
    return get_server_status(status, node)["disks"][index]


@pytest.fixture
def mount_tmpfs(request):
    def mount(path, size):
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", "--quiet", path]))

    return mount


@needs_mounts
def test_failed_disk_is_repaired_and_replaced_without_restart(start_cluster, request):
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    paths = make_directories(cluster, "ds0", 2)
    disks = [LoopDisk(path.with_suffix(".image"), path, 512 * MIB) for path in paths]
    request.addfinalizer(lambda: [disk.remove() for disk in disks])
    configure_directories(cluster, "ds0", paths)
    pid = cluster.get_pid("ds0")
    files = ExpectedFiles(cluster).write_files(count=4, size=3 * MIB)
    intact_inodes = {path.name: path.stat().st_ino for path in paths[0].glob("*.log")}
    assert intact_inodes and list(paths[1].glob("*.log"))

    with Checkpoint(files):
        disks[1].cut_power()
        wait_for_disk(cluster, "ds0", 1, lambda disk: disk["state"] == "failed", "the disk fails")
    cluster.wait_until_healthy()
    assert intact_inodes.items() <= {
        path.name: path.stat().st_ino for path in paths[0].iterdir()}.items()
    wait_until(lambda: fetch_metrics(cluster, "ds0")["leasefs_data_disk_up"] == 1, "one disk is up")

    disks.pop().remove()
    wait_for_disk(cluster, "ds0", 1, lambda disk: "no file system is mounted" in disk["problem"],
                  "the missing mount is reported")
    assert not list(paths[1].iterdir())
    replacement = paths[1].with_name("replacement")
    replacement.mkdir()
    disks.append(LoopDisk(replacement.with_suffix(".image"), replacement, 512 * MIB))
    subprocess.run(["mount", "--bind", replacement, paths[1]], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", paths[1]], check=True))
    wait_for_disk(cluster, "ds0", 1, lambda disk: disk["state"] == "up", "the new disk is in use")
    files.write_range("/later", 0, 9 * MIB)
    assert list(paths[1].glob("*.log"))
    assert cluster.get_pid("ds0") == pid
    cluster.kill_nodes("ds1")
    files.verify_files()


def start_unequal_disks(start_cluster, mount_tmpfs):
    """Each server has a small disk, and two directories that share a large one."""
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        small, large = make_directories(cluster, node, 2)
        mount_tmpfs(small, 32 * MIB)
        mount_tmpfs(large, 96 * MIB)
        configure_directories(cluster, node, [small, large / "first", large / "second"])
    return cluster


@needs_mounts
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="df subtracts an upper bound of the overhead, and 2 MiB for each disk")
def test_df_shows_nearly_all_the_space_of_unequal_disks(start_cluster, mount_tmpfs):
    space = os.statvfs(start_unequal_disks(start_cluster, mount_tmpfs).mount().path)
    assert space.f_bavail * space.f_frsize > 120 * MIB


@needs_mounts
def test_capacity_is_counted_once_and_can_be_filled(start_cluster, mount_tmpfs):
    cluster = start_unequal_disks(start_cluster, mount_tmpfs)
    assert [disk["capacity_bytes"] for disk in list_disks(cluster, "ds0")] == [
        32 * MIB, 48 * MIB, 48 * MIB]
    assert get_server_status(cluster.get_status(), "ds0")["capacity_bytes"] == 128 * MIB

    mount = cluster.mount()
    space = os.statvfs(mount.path)
    free_bytes = space.f_bavail * space.f_frsize
    assert 0 < free_bytes <= 128 * MIB
    expected_bytes = max(free_bytes, 120 * MIB)
    contents = {}
    for index in range(expected_bytes // (2 * MIB) + 1):
        data = generate_bytes(2 * MIB)
        with open(mount.path / str(index), "wb", buffering=0) as file:
            try:
                contents[index] = data[:file.write(data)]
            except OSError as error:
                assert error.errno == errno.ENOSPC
                break
    assert sum(map(len, contents.values())) > 0.8 * expected_bytes
    for index, data in contents.items():
        assert (mount.path / str(index)).read_bytes() == data


def test_added_directory_is_used_and_wrong_ones_are_refused(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    files = ExpectedFiles(cluster).write_files(count=1, size=3 * MIB)
    original, (added,) = cluster.get_disk_path("ds0"), make_directories(cluster, "ds0", 1)
    configure_directories(cluster, "ds0", [original, added])
    files.write_range("/later", 0, 9 * MIB)
    assert list(added.glob("*.log"))
    assert str(added) in cluster.run_command("status").stdout

    link = added.with_name("link")
    link.symlink_to(added)
    cluster.kill_nodes("ds0")

    def start_with(*paths):
        flags = [f"--data-dir={path}" for path in paths]
        config_path = cluster.directory / "ds0" / "config.toml"
        result = cluster.run_command("data-server", "--config", config_path,
                                     *flags, check=False, timeout=120)
        assert result.returncode != 0
        return result.stderr

    assert "data_dir also lists it as" in start_with(original, added, link)
    assert "another data server" in start_with(original, cluster.get_disk_path("ds1"))
    cluster.kill_nodes("ds1")
    assert "belongs to server 'ds1'" in start_with(original, cluster.get_disk_path("ds1"))
    cluster.start_node("ds0")
    files.verify_files()


def test_one_file_uses_every_disk(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    paths = {node: make_directories(cluster, node, 4) for node in cluster.list_nodes("ds")}
    for node, node_paths in paths.items():
        configure_directories(cluster, node, node_paths)
    ExpectedFiles(cluster).write_files(count=1).verify_files()
    for node_paths in paths.values():
        assert [len(list(path.glob("*.log"))) for path in node_paths] == [1, 1, 1, 1]


@needs_mounts
def test_full_disk_fails_only_writes_of_its_own_files(start_cluster, mount_tmpfs, work_directory):
    cluster = start_cluster(data_servers=1, metadata_servers=1, mirrors=1)
    paths = make_directories(cluster, "ds0", 2)
    for path in paths:
        mount_tmpfs(path, 32 * MIB)
    configure_directories(cluster, "ds0", paths)
    (work_directory / "empty").touch()
    cluster.run_command("put", "--stripe-count", 1, work_directory / "empty", "/first")
    mount = cluster.mount()
    content = b""
    with open(mount.path / "first", "r+b", buffering=0) as file:
        with pytest.raises(OSError, match="No space left"):
            for _ in range(64):
                data = generate_bytes(MIB)
                content += data[:file.write(data)]
        os.fsync(file.fileno())
    assert len(content) > 16 * MIB
    assert (mount.path / "first").read_bytes() == content
    ExpectedFiles(cluster).write_files(count=1, size=16 * MIB).verify_files()


@needs_mounts
def test_checkpoint_continues_while_one_disk_hangs(start_cluster, request):
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, capacity="1GiB")
    paths = make_directories(cluster, "ds0", 2)
    disks = [LoopDisk(path.with_suffix(".image"), path, 512 * MIB) for path in paths]
    request.addfinalizer(lambda: [disk.remove() for disk in disks])
    configure_directories(cluster, "ds0", paths)
    files = ExpectedFiles(cluster)
    with contextlib.ExitStack() as stack:
        with Checkpoint(files, sync_interval=10) as checkpoint:
            assert list(paths[1].glob("*.log"))
            stack.enter_context(disks[1].freeze())
            checkpoint.wait_for_progress(100)
        wait_for_disk(cluster, "ds0", 1, lambda disk: disk["state"] != "up", "the disk stalls")
        files.verify_files()
    wait_for_disk(cluster, "ds0", 1, lambda disk: disk["state"] == "up", "the disk works again")
    files.verify_without_each_server()


@needs_mounts
def test_only_directory_is_refused_while_its_entry_in_fstab_is_not_mounted(start_cluster):
    cluster = start_cluster(data_servers=1, metadata_servers=1, mirrors=1)
    cluster.kill_nodes("ds0")
    (mount_point,) = make_directories(cluster, "ds0", 1)
    # Only the server's mount namespace sees this table, through an overlay of /etc.
    layer = cluster.directory / "layer"
    layer.mkdir()
    (layer / "fstab").write_text(f"/dev/missing {mount_point}/ ext4 nofail 0 0\n")
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c",
         f'mount -t overlay -o lowerdir={layer}:/etc overlay /etc && exec "$@"', "sh",
         cluster.binary, "data-server", "--config", cluster.directory / "ds0" / "config.toml",
         "--data-dir", mount_point / "leasefs"], capture_output=True, text=True, timeout=120)
    assert result.returncode != 0
    assert f"no file system is mounted at {mount_point};" in result.stderr
    assert not list(mount_point.iterdir())
