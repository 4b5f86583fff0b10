"""The limits of space grants: inodes, `capacity`, other programs and room for replacements."""

import contextlib
import errno
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from cluster.workloads import MIB, generate_bytes
from support.client import ClientError
from support.loop_disk import limit_disk_sizes
from support.users import needs_root


@needs_root
@pytest.mark.parametrize("keeps_files_open", [False, True])
def test_write_that_returns_has_its_inodes(start_cluster, request, keeps_files_open: bool) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    limit_disk_sizes(cluster, 256 * MIB, request.addfinalizer)
    cluster.kill_nodes("ds0")
    subprocess.run(["mount", "-o", "remount,nr_inodes=64", cluster.get_disk_path("ds0")],
                   check=True)
    cluster.start_node("ds0")
    cluster.wait_until_healthy()
    client = cluster.start_client()
    data = generate_bytes(4096)
    paths, open_files = [], []
    for index in range(100):
        try:
            file = client.open_file(f"/file{index}", "w")
            file.write(0, data)
        except ClientError as error:
            assert error.errno == errno.ENOSPC, error
            break
        paths.append(f"/file{index}")
        if keeps_files_open:
            open_files.append(file)
        else:
            file.close()
    for file in open_files:
        file.close()
    assert 32 <= len(paths) < 64
    for path in paths:
        assert client.read_file(path) == data
        client.remove_file(path)
    cluster.wait_for_status(
        lambda status: all(server["used_bytes"] == 0 and not server["problem"]
                           for server in status["data_servers"]), "the inodes are free")
    client.write_file("/after", data)


def test_reopened_sparse_file_keeps_only_the_room_for_its_data(start_cluster) -> None:
    """Overwrites raise the metadata server's estimate of the file beyond the servers' capacity."""
    cluster = start_cluster(metadata_servers=1, data_servers=4, capacity="64MiB")
    client = cluster.start_client()
    data = generate_bytes(8 * MIB)
    # Each server uses over half of its space, so that is no useful bound of a replica's size.
    for index in range(9):
        client.write_file(f"/dense{index}", data)
    with client.open_file("/sparse", "w", striping={"stripe_count": 4, "stripe_unit": MIB}) as file:
        file.truncate(8192 * MIB)
        for _ in range(70):
            file.write(0, data[:4 * MIB])
            file.sync()
    time.sleep(2)  # Heartbeats stop repeating the sizes of the replicas.
    with client.open_file("/sparse", "w") as file:
        cluster.start_client().write_file("/other", data)
        file.write(0, data[:4096])


def test_capacity_bounds_preallocation(start_cluster) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2, capacity="128MiB")
    with cluster.start_client().open_file("/file", "w", striping={
            "stripe_count": 96, "stripe_unit": MIB // 4}) as file:
        # Each log starts a second segment in the last round.
        for index in range(5):
            file.write(index * 24 * MIB, generate_bytes(24 * MIB - index // 4 * 6 * MIB))
            file.sync()
            assert cluster.get_disk_usage("ds0") <= 128 * MIB


def fill_file_system(path: Path) -> None:
    with open(path, "wb", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(MIB))


@needs_root
def test_commit_waits_until_another_program_frees_the_disk(start_cluster, request) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    limit_disk_sizes(cluster, 32 * MIB, request.addfinalizer)
    client, foreign_path = cluster.start_client(), cluster.get_disk_path("ds0") / "foreign"
    data = generate_bytes(4096)
    file = client.open_file("/file", "w")
    file.write(0, data)
    fill_file_system(foreign_path)
    with ThreadPoolExecutor() as executor:
        close_future = executor.submit(file.close)
        wait([close_future], timeout=3)
        foreign_path.unlink()
        close_future.result()
    cluster.kill_nodes("ds1")
    assert cluster.start_client().read_file("/file") == data


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="granted space is not reserved in the data server's file system")
def test_write_that_returns_keeps_its_space_against_other_programs(start_cluster, request) -> None:
    """Repeats, because the client sends a batch after 0.5 s, perhaps before the disk is full."""
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    limit_disk_sizes(cluster, 32 * MIB, request.addfinalizer)
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout="5s"))
    foreign_path = cluster.get_disk_path("ds0") / "foreign"
    for index in range(20):
        file = client.open_file(f"/file{index}", "w")
        file.write(0, generate_bytes(4096))
        fill_file_system(foreign_path)
        try:
            file.close()
        except ClientError as error:
            if error.errno != errno.ENOSPC:
                raise
            raise AssertionError(f"a write that returned was not saved: {error}") from error
        foreign_path.unlink()
        cluster.wait_for_status(
            lambda status: not any(server["problem"] for server in status["data_servers"]),
            "ds0 has space again")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the space kept for replacing a server is unavailable to overwrites")
def test_file_at_70_percent_of_the_capacity_can_be_rewritten(start_cluster) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=8, capacity="32MiB")
    data = generate_bytes(2 * MIB)
    try:
        with cluster.start_client().open_file("/file", "w") as file:
            for offset in 2 * list(range(0, 90 * MIB, len(data))):
                file.write(offset, data)
                file.sync()
    except ClientError as error:
        raise AssertionError(f"rewriting 90 of 128 MiB failed: {error}") from error


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a server with under 5% of the free space of the mirrors is no spare")
def test_file_with_one_stripe_survives_a_server_failure_on_a_full_cluster(start_cluster) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=3)
    cluster.reconfigure_node("ds2", capacity="4MiB")
    cluster.run_command("drain", "--wait", "ds2")
    client = cluster.start_client("writer", cluster.write_client_config(operation_timeout="5s"))
    file = client.open_file("/file", "w", striping={"stripe_count": 1})
    cluster.run_command("undrain", "ds2")
    try:
        file.write(0, generate_bytes(16 * MIB))
    except ClientError as error:
        assert error.errno == errno.ENOSPC, error
    cluster.kill_nodes("ds0")
    try:
        file.close()
    except ClientError as error:
        raise AssertionError(f"a write that returned was not saved: {error}") from error
