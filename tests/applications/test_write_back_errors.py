"""Which descriptors get the error of a failed write-back."""

import ctypes
import errno
import fcntl
import mmap
import os
from pathlib import Path

import pytest

from applications.marks import needs_shared_mappings
from applications.scenarios.mappings import expect_lost_stores
from applications.system_calls import expect_error, open_descriptor
from support.cluster import Cluster

pytestmark = needs_shared_mappings

# A partial last page would be written back before another machine changes it.
FULL_PAGE = b"." * mmap.PAGESIZE


@pytest.fixture
def paths(cluster: Cluster) -> list[Path]:
    return [cluster.mount().path / "file" for _ in range(2)]


def store_into_changed_page(paths: list[Path]) -> tuple[int, mmap.mmap]:
    """Returns a descriptor of the first mount, and its mapping, whose write-back will fail."""
    paths[0].write_bytes(FULL_PAGE)
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(descriptor, 2)
    mapping[0:1] = b"a"
    with open_descriptor(paths[1]) as writer:
        os.pwrite(writer, b"b", 1)
    return descriptor, mapping


def test_later_descriptor_does_not_get_a_reported_error(paths: list[Path]) -> None:
    descriptor, mapping = store_into_changed_page(paths)
    mapping.close()
    with expect_error(errno.EIO):
        os.close(descriptor)
    with open_descriptor(paths[0], os.O_WRONLY) as later_descriptor:
        os.write(later_descriptor, b"cd")
        os.fsync(later_descriptor)
    assert paths[1].read_bytes() == b"cd" + FULL_PAGE[2:]


def test_later_descriptor_gets_an_unreported_error_once(paths: list[Path]) -> None:
    paths[0].write_bytes(FULL_PAGE)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with open_descriptor(paths[0]) as descriptor:  # Python's mapping would keep a duplicate.
        address = libc.mmap(None, ctypes.c_size_t(2), mmap.PROT_READ | mmap.PROT_WRITE,
                            mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    ctypes.memmove(address, b"a", 1)
    with open_descriptor(paths[1]) as writer:
        os.pwrite(writer, b"b", 1)
    assert libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(2)) == 0
    with open_descriptor(paths[0], os.O_WRONLY) as later_descriptor:
        with expect_error(errno.EIO):
            os.fsync(later_descriptor)
        os.write(later_descriptor, b"cd")
        os.fsync(later_descriptor)


def test_close_of_another_descriptor_commits_and_unlocks(paths: list[Path]) -> None:
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as other_descriptor:
        descriptor, mapping = store_into_changed_page(paths)
        fcntl.lockf(other_descriptor, fcntl.LOCK_EX)  # It writes the page back.
        os.pwrite(other_descriptor, b"cd", 0)
    with open_descriptor(paths[1], os.O_RDONLY) as reader:
        fcntl.lockf(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert os.read(reader, 2) == b"cd"
    expect_lost_stores(descriptor, mapping)
