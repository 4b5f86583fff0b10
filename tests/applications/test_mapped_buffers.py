"""Mappings that a read() fills, and mappings that the lock of another file guards."""

import fcntl
import mmap
import os
import random
from collections.abc import Callable

import pytest

from applications.contention import repeat_in_children
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from support.cluster import Cluster
from support.kernel import HAS_MAPPING_QUERY

pytestmark = needs_shared_mappings

FILE_SIZE = 1 << 20
PART_SIZE = FILE_SIZE // 8


def read_at_position(descriptor: int, buffer: memoryview, offset: int) -> int:
    os.lseek(descriptor, offset, os.SEEK_SET)
    return os.readv(descriptor, [buffer[:100], buffer[100:]])


def read_into_buffer(descriptor: int, buffer: memoryview, offset: int) -> int:
    with open(descriptor, "rb", buffering=0, closefd=False) as file:
        file.seek(offset)
        return file.readinto(buffer)


@pytest.mark.skipif(not HAS_MAPPING_QUERY, reason="PROCMAP_QUERY needs Linux 6.11")
@pytest.mark.parametrize("read_part", [
    read_at_position, read_into_buffer,
    lambda descriptor, buffer, offset: os.preadv(descriptor, [buffer], offset)],
    ids=["readv", "read", "preadv"])
def test_read_into_a_mapping_is_saved_beside_opens(
        cluster: Cluster, read_part: Callable[[int, memoryview, int], int]) -> None:
    root, other_root = Machines(cluster, 2).paths
    content = random.Random(1).randbytes(FILE_SIZE)
    (other_root / "input").write_bytes(content)
    (root / "output").write_bytes(bytes(FILE_SIZE))
    with (open_descriptor(root / "input", os.O_RDONLY) as source,
          open_descriptor(root / "output") as target, mmap.mmap(target, 0) as mapping,
          memoryview(mapping) as view,
          repeat_in_children(lambda: os.close(os.open(root / "output", os.O_RDONLY)))):
        for offset in range(0, FILE_SIZE, PART_SIZE):
            assert read_part(source, view[offset:offset + PART_SIZE], offset) == PART_SIZE
        mapping.flush()
    assert (other_root / "output").read_bytes() == content


@pytest.mark.parametrize("lock_file", [fcntl.lockf, fcntl.flock])
@pytest.mark.parametrize("is_flushed", [True, False])
def test_lock_of_another_file_guards_a_mapped_counter(
        cluster: Cluster, lock_file: Callable[[int, int], None], is_flushed: bool) -> None:
    roots = Machines(cluster, 2).paths
    (roots[0] / "counter").write_bytes(bytes(mmap.PAGESIZE))
    (roots[0] / "lock").touch()
    with (open_descriptor(roots[0] / "lock") as first_lock,
          open_descriptor(roots[1] / "lock") as second_lock,
          open_descriptor(roots[0] / "counter") as first, mmap.mmap(first, 0) as first_mapping,
          open_descriptor(roots[1] / "counter") as second, mmap.mmap(second, 0) as second_mapping):
        assert first_mapping[0] == second_mapping[0] == 0
        for lock, mapping in [(first_lock, first_mapping), (second_lock, second_mapping)] * 5:
            lock_file(lock, fcntl.LOCK_EX)
            mapping[0] += 1
            if is_flushed:
                mapping.flush()
            lock_file(lock, fcntl.LOCK_UN)
    assert (roots[0] / "counter").read_bytes()[0] == 10
