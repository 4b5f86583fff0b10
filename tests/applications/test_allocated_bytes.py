"""The accounting of written bytes: quotas, st_blocks, stores into mappings, and `df`."""

import array
import mmap
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.interpreter import (
    execute_successfully, read_result, send_line, start_interpreter)
from support.cluster import Cluster
from support.loop_disk import limit_disk_sizes
from support.processes import wait_until

MIB = 1 << 20
StartCluster = Callable[..., Cluster]
# A write-back saves single bytes if another writer does not answer within 5% of the lease.
LONG_LEASE = "100s"


def get_used_bytes(cluster: Cluster) -> int:
    quotas = cluster.run_json_command("quota", "show", "--directory", "/project")["quotas"]
    return quotas[0]["used_bytes"]


def store_file(path: Path, data: bytes) -> None:
    path.touch()
    with open(path, "r+b") as file:
        file.truncate(len(data))
        with mmap.mmap(file.fileno(), len(data)) as mapping:
            mapping[:] = data
            mapping.flush()


@pytest.mark.parametrize("has_quota", [False, True])
def test_archive_has_a_file_that_was_rewritten_under_a_quota(
        start_cluster: StartCluster, has_quota: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    path = cluster.mount().path / "project/file"
    other_path = cluster.mount().path / "project/file"
    path.parent.mkdir()
    if has_quota:
        cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "64M")
    path.write_bytes(os.urandom(24 * MIB))
    data = os.urandom(MIB)
    with open(path, "r+b", buffering=0) as file:
        file.write(os.urandom(24 * MIB))
        with open(other_path, "r+b", buffering=0) as other_file:
            os.pwrite(other_file.fileno(), b"trailer", 60 * MIB)
        # Spans the recall of the grant, without an idle period that would start a commit.
        for _ in range(30):
            os.pwrite(file.fileno(), data[:4096], 0)
            time.sleep(0.05)
        os.fsync(file.fileno())
        file.truncate(0)
        file.truncate(len(data))
        os.pwrite(file.fileno(), data, 0)
    assert other_path.read_bytes() == data
    archive = subprocess.check_output(["tar", "--sparse", "-c", "-C", other_path.parent, "file"])
    archived_data = subprocess.check_output(["tar", "-xO"], input=archive)
    is_intact = archived_data == data
    assert is_intact, (f"{archived_data.count(0)} of {len(data)} archived bytes are zeros; "
                       f"st_blocks={path.stat().st_blocks}, used_bytes={get_used_bytes(cluster)}")
    assert other_path.stat().st_blocks * 512 == get_used_bytes(cluster) == len(data)


def test_file_without_counted_bytes_has_one_block(start_cluster: StartCluster) -> None:
    path = start_cluster(data_servers=2, metadata_servers=1).mount().path / "file"
    os.mknod(path)
    assert path.stat().st_blocks == 0
    os.truncate(path, MIB)
    assert path.stat().st_blocks == 1


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_completely_stored_file_is_charged_in_full(
        start_cluster: StartCluster, has_other_writer: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease=LONG_LEASE)
    path, other_path = (cluster.mount().path / "file" for _ in range(2))
    os.mknod(path)
    with open(other_path, "r+b" if has_other_writer else "rb"):
        store_file(path, (bytes(1023) + b"x") * 1023)
    assert path.stat().st_blocks * 512 == path.stat().st_size


@pytest.mark.parametrize("is_mapped", [False, True])
def test_completely_stored_file_can_be_overwritten_at_its_quota(
        start_cluster: StartCluster, is_mapped: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    path = cluster.mount().path / "project/file"
    path.parent.mkdir()
    cluster.run_command("quota", "set", "--directory", "/project", "--bytes", "4M")
    (store_file if is_mapped else Path.write_bytes)(path, os.urandom(4 * MIB))
    with open(path, "r+b", buffering=0) as file:
        assert file.write(os.urandom(MIB // 4)) == MIB // 4


@pytest.mark.parametrize("is_mapped", [False, True])
def test_array_of_small_integers_fits_an_index_of_its_own_size(
        start_cluster: StartCluster, is_mapped: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, index_memory="64M")
    path = cluster.mount().path / "file"
    data = array.array("i", range(1, 129)).tobytes() * (64 * MIB // 512)
    (store_file if is_mapped else Path.write_bytes)(path, data)
    is_intact = path.read_bytes() == data
    assert is_intact


def test_array_that_two_machines_store_fits_an_index_of_its_own_size(
        start_cluster: StartCluster) -> None:
    """One extent for each run of nonzero bytes would need more than index_memory."""
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease=LONG_LEASE)
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, index_memory="64M")
    paths = [cluster.mount().path / "file" for _ in range(2)]
    size, row = 16 * MIB, array.array("i", range(1, 129)).tobytes()
    data = row * (size // len(row))
    with open(paths[0], "wb") as file:
        file.truncate(2 * size)
    with start_interpreter(paths[0]) as first_writer, start_interpreter(paths[1]) as second_writer:
        writers = [first_writer, second_writer]
        for writer, offset in zip(writers, [0, size]):
            execute_successfully(
                writer, f"import mmap; mapping = mmap.mmap(descriptor, {size}, offset={offset})")
        for writer in writers:
            send_line(writer, f"mapping[:] = {row!r} * {size // len(row)}; mapping.flush()")
        assert [read_result(writer) for writer in writers] == ["ok", "ok"]
    is_intact = paths[0].read_bytes() == 2 * data
    assert is_intact
    assert paths[0].stat().st_blocks * 512 == 2 * size


@pytest.mark.parametrize("is_mapped", [False, True])
def test_complete_rewrite_ends_an_unreported_loss(
        start_cluster: StartCluster, is_mapped: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="3s")
    path = cluster.mount().path / "file"
    path.write_bytes(os.urandom(MIB))
    path.with_name("checkpoint").write_bytes(b"previous")
    client = cluster.start_client()
    client.open_file("/file", "w").write(0, os.urandom(MIB))
    client.process.kill()
    wait_until(lambda: cluster.run_json_command("stat", "/file")["may_be_incomplete"],
               "/file has an unreported loss")
    if is_mapped:
        # A store that changes no byte is invisible, and so rewrites nothing.
        store_file(path, bytes(byte ^ 1 for byte in path.read_bytes()))
    else:
        with open(path, "r+b") as file:
            file.write(os.urandom(MIB))
    path.rename(path.with_name("checkpoint"))


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
@pytest.mark.parametrize("uses_all_space", [False, True])
def test_available_space_of_equal_servers_fits_into_one_file(
        start_cluster: StartCluster, request: pytest.FixtureRequest,
        uses_all_space: bool) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    limit_disk_sizes(cluster, 300 * MIB, request.addfinalizer)
    mount = cluster.mount()
    space, data = os.statvfs(mount.path), os.urandom(MIB)
    block_count = space.f_bavail * space.f_frsize * (100 if uses_all_space else 95) // 100 // MIB
    with open(mount.path / "file", "wb", buffering=0) as file:
        try:
            for _ in range(block_count):
                file.write(data)
        finally:
            print(f"wrote {file.tell() // MIB} of {block_count} MiB")
