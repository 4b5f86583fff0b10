"""Unmodified programs on data servers whose file systems are really full."""

import errno
import itertools
import os
import shutil
import subprocess
import threading
from pathlib import Path

import pytest

from cluster.workloads import MIB, assert_same_bytes, generate_bytes
from support.loop_disk import has_loop_devices, limit_disk_sizes
from support.processes import wait_until

pytestmark = pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")

DISK_SIZE = 64 * MIB
CLUSTER_SIZE = 4 * DISK_SIZE // 2
# Far below the client's operation_timeout of 120 s.
COMMAND_TIMEOUT = 60

# The runtime reports a failed write(2) of a record above its buffer size, and ignores close(2).
FORTRAN_WRITER = """
program write_records
  implicit none
  real :: values(262144) = 1.5
  integer :: index
  open(10, file='records', access='stream')
  do index = 1, 4
    write(10) values
  end do
  close(10)
end program
"""


@pytest.fixture
def start_small_cluster(start_cluster, request):
    """Returns a function that starts 4 data servers with DISK_SIZE bytes each."""
    def start(file_system="tmpfs"):
        cluster = start_cluster(metadata_servers=1)
        limit_disk_sizes(cluster, DISK_SIZE, request.addfinalizer, file_system)
        return cluster

    return start


def write_until_full(descriptor, block_size):
    """Returns the bytes of the write calls that precede the first ENOSPC."""
    content = bytearray()
    with pytest.raises(OSError) as caught:
        while len(content) < 2 * CLUSTER_SIZE:
            block = generate_bytes(block_size)
            content += block[:os.write(descriptor, block)]
    assert caught.value.errno == errno.ENOSPC, caught.value
    return content


def fill_cluster(directory, max_free_size):
    """Adds files until at most `max_free_size` bytes are free. Returns their contents by name."""
    contents = {}
    for index in itertools.count():
        status = os.statvfs(directory)
        if status.f_bavail * status.f_frsize <= max_free_size:
            return contents
        assert index < 20, f"{status.f_bavail} blocks stay free"
        with open(directory / f"filler{index}", "wb", buffering=0) as file:
            contents[f"filler{index}"] = write_until_full(file.fileno(), 256 * 1024)


def exhaust_space_for_file(directory: Path, file_size: int) -> None:
    """Adds files until `file_size` bytes cannot fit. Only f_bfree is an upper bound for that."""
    for index in itertools.count():
        status = os.statvfs(directory)
        if status.f_bfree * status.f_frsize < file_size:
            return
        with open(directory / f"remainder{index}", "wb", buffering=0) as file:
            if not write_until_full(file.fileno(), 256 * 1024):
                return


def run_program(directory, *command):
    return subprocess.run(command, cwd=directory, capture_output=True, text=True,
                          timeout=COMMAND_TIMEOUT)


@pytest.mark.parametrize("file_system", ["tmpfs", "ext4", "shared"])
def test_write_fails_and_earlier_writes_are_saved(start_small_cluster, file_system):
    cluster = start_small_cluster(file_system)
    writer, reader = cluster.mount().path, cluster.mount().path
    contents = fill_cluster(writer, 2 * MIB)
    assert sum(map(len, contents.values())) > 0.75 * CLUSTER_SIZE
    for name, content in contents.items():
        assert_same_bytes((reader / name).read_bytes(), content, name)
    (reader / "filler0").unlink()
    data = generate_bytes(CLUSTER_SIZE // 4)
    (writer / "after").write_bytes(data)
    assert_same_bytes((reader / "after").read_bytes(), data, "after")


@pytest.mark.parametrize("size", [CLUSTER_SIZE // 16, CLUSTER_SIZE // 4])
def test_write_waits_for_the_release_of_a_removed_file(start_small_cluster, size):
    """The kernel releases a file after close() has returned; the timer stands for that delay."""
    cluster = start_small_cluster()
    writer, reader = cluster.mount().path, cluster.mount().path
    fill_cluster(writer, 2 * MIB)
    data = generate_bytes(size)
    timer = threading.Timer(1.5, os.close, [os.open(reader / "filler0", os.O_RDONLY)])
    (reader / "filler0").unlink()
    timer.start()
    try:
        (writer / "after").write_bytes(data)
    finally:
        timer.join()
    assert_same_bytes((reader / "after").read_bytes(), data, "after")


@pytest.mark.parametrize("is_exhausted", [False, True])
def test_programs_that_ignore_close_see_the_error(start_small_cluster, work_directory,
                                                  is_exhausted):
    cluster = start_small_cluster()
    directory = cluster.mount().path
    (work_directory / "writer.f90").write_text(FORTRAN_WRITER)
    subprocess.run(["gfortran", "-o", "writer", "writer.f90"], cwd=work_directory, check=True)
    subprocess.run(["ncap2", "-3", "-s", 'defdim("x",1000000);v[$x]=1.5f', "in.nc"],
                   cwd=work_directory, check=True)
    original = (work_directory / "in.nc").read_bytes()
    shutil.copyfile(work_directory / "in.nc", directory / "in.nc")
    fill_cluster(directory, 3 * MIB)
    if is_exhausted:
        exhaust_space_for_file(directory, len(original))
    for command in (["ncks", "-h", "-O", "in.nc", "in.nc"], ["nccopy", "in.nc", "out.nc"],
                    ["ncap2", "-h", "-O", "-s", "v=v+1", "in.nc", "in.nc"],
                    [work_directory / "writer"]):
        names = set(os.listdir(directory))
        result = run_program(directory, *command)
        new_names = set(os.listdir(directory)) - names
        if result.returncode == 0 and not is_exhausted:  # The output must equal a local run's.
            run_program(work_directory, *command).check_returncode()
            original = (work_directory / "in.nc").read_bytes()
            for name in new_names | {"in.nc"}:
                assert_same_bytes((cluster.mount().path / name).read_bytes(),
                                  (work_directory / name).read_bytes(), name)
        else:
            assert result.returncode != 0, command
            assert "No space left" in result.stdout + result.stderr, result
        for name in new_names:
            (directory / name).unlink()
    assert_same_bytes((cluster.mount().path / "in.nc").read_bytes(), original, "in.nc")


def test_server_of_full_cluster_is_replaced_before_close(start_small_cluster):
    cluster = start_small_cluster()
    client = cluster.start_client()
    content = bytearray()
    with client.open_file("/file", "w") as file:
        with pytest.raises(OSError) as caught:
            while len(content) < 2 * CLUSTER_SIZE:
                block = generate_bytes(MIB)
                file.write(len(content), block)
                content += block
        assert caught.value.errno == errno.ENOSPC, caught.value
        cluster.kill_nodes("ds1")
    assert_same_bytes(cluster.start_client().read_file("/file"), content, "/file")


def test_aborted_writes_that_filled_the_cluster_are_freed(start_small_cluster):
    cluster = start_small_cluster()
    client = cluster.start_client()
    data = generate_bytes(20 * MIB)
    client.write_file("/file", data)
    file = client.open_file("/file", "w")
    with pytest.raises(OSError) as caught:
        for offset in range(len(data), 2 * CLUSTER_SIZE, MIB):
            file.write(offset, data[:MIB])
    assert caught.value.errno == errno.ENOSPC, caught.value
    file.abort()
    wait_until(lambda: cluster.get_disk_usage() < 2.5 * len(data), "the aborted writes are freed")
    assert_same_bytes(client.read_file("/file"), data, "/file")


def test_overwrites_without_pause_do_not_fill_the_cluster(start_small_cluster):
    cluster = start_small_cluster()
    path = cluster.mount().path / "state"
    path.touch()
    for _ in range(20):
        data = generate_bytes(CLUSTER_SIZE // 4)
        with open(path, "r+b") as file:
            file.write(data)
    assert_same_bytes(cluster.start_client().read_file("/state"), data, "/state")


@pytest.mark.parametrize("server_count", [4, 5])
def test_df_is_true_with_one_large_server(start_cluster, request, server_count):
    cluster = start_cluster(metadata_servers=1, data_servers=server_count)
    limit_disk_sizes(cluster, DISK_SIZE, request.addfinalizer, sizes_by_node={"ds0": 4 * DISK_SIZE})
    writer, reader = cluster.mount().path, cluster.mount().path
    status = os.statvfs(writer)
    # Each byte has at least one replica on a small server.
    assert status.f_blocks * status.f_frsize == (server_count - 1) * DISK_SIZE
    free_size = status.f_bfree * status.f_frsize
    contents = fill_cluster(writer, 2 * MIB)
    assert 0.85 * free_size < sum(map(len, contents.values())) <= free_size
    for name, content in contents.items():
        assert_same_bytes((reader / name).read_bytes(), content, name)
