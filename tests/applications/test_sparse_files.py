"""Holes as lseek, stat and the programs that copy files see them."""

import errno
import mmap
import os
import random
import subprocess

import pytest

from applications.marks import needs_shared_mappings
from cluster.workloads import MIB, assert_same_bytes, generate_bytes
from support.metrics import fetch_metrics
from support.processes import wait_until

BLOCK_SIZE = 4096
FILE_SIZE = 64 * MIB + 123


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(metadata_servers=1)


def list_data_ranges(descriptor):
    ranges, offset = [], 0
    while True:
        try:
            start = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == errno.ENXIO
            return ranges
        offset = os.lseek(descriptor, start, os.SEEK_HOLE)
        ranges.append((start, offset))


def round_to_blocks(writes, size):
    """Returns the data ranges of a file of `size` bytes with the (offset, length) in `writes`."""
    ranges = []
    for offset, length in sorted(writes):
        start = offset // BLOCK_SIZE * BLOCK_SIZE
        end = min(size, -(-(offset + length) // BLOCK_SIZE) * BLOCK_SIZE)
        if ranges and start <= ranges[-1][1]:
            ranges[-1] = (ranges[-1][0], max(end, ranges[-1][1]))
        elif offset < size:
            ranges.append((start, end))
    return ranges


def get_allocated_bytes(path):
    return path.stat().st_blocks * 512


def test_seek_finds_exactly_the_written_blocks(cluster):
    writer, reader = cluster.mount(), cluster.mount()
    # More ranges per stripe than one reply holds, and one that spans several stripes.
    writes = [(random.randrange(FILE_SIZE - 100), random.randrange(1, 100)) for _ in range(5000)]
    writes.append((7 * MIB - 5, 3 * MIB))
    with open(writer.path / "file", "w+b", buffering=0) as file:
        file.truncate(FILE_SIZE)
        assert list_data_ranges(file.fileno()) == []
        for offset, length in writes:
            os.pwrite(file.fileno(), b"x" * length, offset)
        assert list_data_ranges(file.fileno()) == round_to_blocks(writes, FILE_SIZE)
        with open(reader.path / "file", "rb") as other:
            assert list_data_ranges(other.fileno()) == round_to_blocks(writes, FILE_SIZE)
            cluster.kill_nodes("ds0")
            file.truncate(8 * MIB)
            file.truncate(FILE_SIZE)
            assert list_data_ranges(other.fileno()) == round_to_blocks(writes, 8 * MIB)
            for offset in (-1, FILE_SIZE):
                with pytest.raises(OSError, match="No such device"):
                    os.lseek(other.fileno(), offset, os.SEEK_HOLE)


def test_copies_of_a_sparse_file_stay_sparse(cluster, work_directory):
    mount = cluster.mount()
    source = work_directory / "source"
    with open(source, "wb") as file:
        for offset in (5 * MIB - 100, 40 * MIB):
            os.pwrite(file.fileno(), generate_bytes(10_000), offset)
        file.truncate(FILE_SIZE)
    cluster.run_command("put", source, "/put")
    subprocess.run(["cp", mount.path / "put", mount.path / "copy"], check=True)
    cluster.run_command("get", "/copy", work_directory / "result")
    for path in (mount.path / "put", mount.path / "copy", work_directory / "result"):
        assert_same_bytes(path.read_bytes(), source.read_bytes(), path)
        assert 20_000 <= get_allocated_bytes(path) < MIB
    assert len(subprocess.check_output(["tar", "-C", mount.path, "--sparse", "-c", "copy"])) < MIB
    usage = cluster.run_json_command("du")
    assert usage["size_bytes"] == 2 * FILE_SIZE
    assert 40_000 <= usage["stored_bytes"] <= usage["allocated_bytes"] < MIB
    wait_until(lambda: fetch_metrics(cluster, "mds0")["leasefs_metadata_file_bytes"]
               == usage["allocated_bytes"], "the gauge shows the bytes without holes")


def test_get_and_put_keep_holes_after_overwrites(cluster, work_directory):
    mount, data = cluster.mount(), generate_bytes(MIB)
    with open(mount.path / "file", "wb", buffering=0) as file:
        file.truncate(8 * MIB)
        for _ in range(9):
            os.pwrite(file.fileno(), data, 0)
            os.fsync(file.fileno())
    cluster.run_command("get", "/file", work_directory / "copy")
    cluster.run_command("put", mount.path / "file", "/copy")
    for path in (work_directory / "copy", mount.path / "copy"):
        with open(path, "r+b") as file:
            assert list_data_ranges(file.fileno()) == round_to_blocks([(0, MIB)], 8 * MIB), path
        assert_same_bytes(path.read_bytes(), data + bytes(7 * MIB), path)


@needs_shared_mappings
@pytest.mark.parametrize("command", [
    "cp file $TARGET", "rsync --sparse file $TARGET", "tar --sparse -c file | tar -xO > $TARGET"])
def test_copy_includes_uncommitted_writes_and_stores(cluster, work_directory, command):
    mount = cluster.mount()
    target = work_directory / "target"

    def copy_file():
        subprocess.run(command, shell=True, cwd=mount.path, check=True,
                       env={**os.environ, "TARGET": str(target)})
        content = target.read_bytes()
        target.unlink()
        return content

    with open(mount.path / "file", "w+b", buffering=0) as file:
        file.truncate(8 * MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[3 * MIB:3 * MIB + 5] = b"store"
            assert copy_file().strip(b"\0") == b"store"
    with open(mount.path / "file", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"write", 6 * MIB)
        assert copy_file().replace(b"\0", b"") == b"storewrite"


@needs_shared_mappings
def test_seek_in_a_mapped_file_finds_the_uncommitted_write_of_another_machine(cluster):
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    path.write_bytes(b"a" * BLOCK_SIZE)
    with path.open("r+b", buffering=0) as file, other_path.open("r+b", buffering=0) as other, \
            mmap.mmap(file.fileno(), BLOCK_SIZE) as mapping:
        assert mapping[0] == ord("a")
        os.pwrite(other.fileno(), b"b" * BLOCK_SIZE, BLOCK_SIZE)
        assert os.lseek(file.fileno(), BLOCK_SIZE, os.SEEK_DATA) == BLOCK_SIZE
        os.pwrite(other.fileno(), b"c" * BLOCK_SIZE, 2 * BLOCK_SIZE)
        assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == 3 * BLOCK_SIZE
