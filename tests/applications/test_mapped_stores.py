"""A store into a shared mapping is saved or reported, whatever else changes the file."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from applications.contention import repeat_for, repeat_in_children
from applications.marks import needs_shared_mappings
from applications.scenarios.mappings import expect_lost_stores
from applications.system_calls import expect_error, open_descriptor
from support.cluster import Cluster
from support.processes import pause_process

pytestmark = needs_shared_mappings


@pytest.fixture
def paths(cluster: Cluster) -> list[Path]:
    return [cluster.mount().path / "file" for _ in range(2)]


def store_past_length(mapping: mmap.mmap, offset: int, data: bytes) -> None:
    """Python maps no more than the file's size, although the kernel maps the whole page."""
    ctypes.memmove(ctypes.addressof(ctypes.c_char.from_buffer(mapping)) + offset, data, len(data))


PROCESS_VM_READV = ctypes.CDLL(None, use_errno=True).process_vm_readv


class UnreadablePageError(OSError):
    pass


def store_or_fail(mapping: mmap.mmap, offset: int, data: bytes) -> None:
    """As store_past_length(), but a page with a reported loss raises EIO instead of SIGBUS."""
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping)) + offset
    target, source = [(ctypes.c_void_p * 2)(ctypes.cast(base, ctypes.c_void_p), len(data))
                      for base in (address, data)]
    count, flags = ctypes.c_ulong(1), ctypes.c_ulong(0)
    if PROCESS_VM_READV(os.getpid(), target, count, source, count, flags) != len(data):
        assert ctypes.get_errno() == errno.EFAULT
        raise UnreadablePageError(errno.EIO, f"the page at offset {offset} is unreadable")


@pytest.mark.parametrize("offset,size", [(64, 16 << 20), (0, (16 << 20) + 100)])
def test_copy_keeps_the_stores_beside_its_range(paths: list[Path], offset: int, size: int) -> None:
    path, other_path = paths
    body, store_offset = os.urandom(size), 0 if offset > 0 else size
    path.with_name("source").write_bytes(body)

    def copy_body() -> None:
        copied = 0
        while copied < size:
            copied += os.copy_file_range(source, target, size - copied, copied, offset + copied)

    for index in range(5):
        with (open_descriptor(path.with_name("source")) as source,
              open_descriptor(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC) as target):
            os.ftruncate(target, size + 64)
            with mmap.mmap(target, 0) as mapping:
                copy = threading.Thread(target=copy_body)
                copy.start()
                time.sleep(0.002 * (index + 1))
                mapping[store_offset:store_offset + 64] = b"s" * 64
                copy.join()
                mapping.flush()
        content = other_path.read_bytes()
        assert content[store_offset:store_offset + 64] == b"s" * 64
        is_copied = content[offset:offset + size] == body
        assert is_copied


@contextlib.contextmanager
def map_and_extend(paths: list[Path]) -> Iterator[tuple[int, mmap.mmap]]:
    """Another machine extends the file from 100 to 200 bytes after its page was read."""
    paths[0].write_bytes(b"a" * 100)
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[:1] == b"a"
    os.truncate(paths[1], 200)
    yield descriptor, mapping


@pytest.mark.parametrize("call", ["read", "chmod", "none"])
def test_store_past_the_former_size_is_saved(paths: list[Path], call: str) -> None:
    with map_and_extend(paths) as (descriptor, mapping):
        if call == "read":
            assert len(os.pread(descriptor, 1000, 0)) == 200
        store_past_length(mapping, 150, b"stored")
        if call == "chmod":
            os.chmod(descriptor, 0o600)
        mapping.flush()
        mapping.close()
        os.close(descriptor)
    assert paths[1].read_bytes() == b"a" * 100 + bytes(50) + b"stored" + bytes(44)


def test_store_past_the_cached_size_is_reported_after_a_lost_lease(
        start_cluster: Callable[..., Cluster]) -> None:
    """The paused mount cannot write its last page back before the extension."""
    cluster = start_cluster(lease="3s")
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    other_path.write_bytes(b"a" * 100)
    descriptor = os.open(mount.path / "file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    assert mapping[:1] == b"a"
    with pause_process(mount.process.pid):
        os.truncate(other_path, 200)
        store_past_length(mapping, 150, b"stored")
    expect_lost_stores(descriptor, mapping)
    with open_descriptor(other_path) as reader:
        assert os.pread(reader, 100, 0) == b"a" * 100
        with expect_error(errno.EIO):
            os.pread(reader, 6, 150)


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("is_stored_first", [False, True])
def test_stores_below_a_write_of_another_machine_are_saved(
        paths: list[Path], is_stored_first: bool, is_committed: bool) -> None:
    length = 700_001
    with open_descriptor(paths[0]) as descriptor, open_descriptor(paths[1]) as writer:
        def extend_file() -> None:
            os.pwritev(writer, [b"end"], 5_000_000, os.RWF_DSYNC if is_committed else 0)

        if not is_stored_first:
            extend_file()
        os.posix_fallocate(descriptor, 0, length)
        with mmap.mmap(descriptor, length) as mapping:
            mapping[:] = b"S" * length
            if is_stored_first:
                extend_file()
            mapping.flush()
    assert paths[1].read_bytes().count(b"S") == length


def test_earlier_local_extension_loses_no_store(paths: list[Path]) -> None:
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as earlier_descriptor:
        os.write(earlier_descriptor, bytes(mmap.PAGESIZE))
        os.fsync(earlier_descriptor)
        paths[1].write_bytes(b"a" * 100)
        with open_descriptor(paths[0]) as descriptor, mmap.mmap(descriptor, 0) as mapping:
            os.truncate(paths[1], 200)
            store_past_length(mapping, 150, b"stored")
            mapping.flush()
    assert paths[1].read_bytes() == b"a" * 100 + bytes(50) + b"stored" + bytes(44)


@contextlib.contextmanager
def map_and_append(paths: list[Path]) -> Iterator[tuple[int, mmap.mmap]]:
    """Another machine appends 100 bytes to 100 before the first access to the mapping."""
    paths[0].write_bytes(b"a" * 100)
    with open_descriptor(paths[0]) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        with paths[1].open("ab") as file:
            file.write(b"b" * 100)
        yield descriptor, mapping


@pytest.mark.parametrize("call", ["lock", "read"])
def test_call_before_the_first_access_updates_the_size(paths: list[Path], call: str) -> None:
    with map_and_append(paths) as (descriptor, mapping):
        if call == "lock":
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
        else:
            assert len(os.pread(descriptor, 1000, 0)) == 200
        mapping[:1] = b"s"
        mapping.flush()
    assert paths[1].read_bytes() == b"s" + b"a" * 99 + b"b" * 100


def grow_file(descriptor: int, call: str) -> None:
    if call == "ftruncate":
        os.ftruncate(descriptor, 250)
    else:
        os.posix_fallocate(descriptor, 0, 250)


@pytest.mark.parametrize("call", ["ftruncate", "fallocate"])
def test_local_growth_keeps_the_bytes_of_another_machine(paths: list[Path], call: str) -> None:
    """The kernel zeroes the cached page from its outdated size on."""
    with map_and_append(paths) as (descriptor, mapping):
        assert mapping[:1] == b"a"
        grow_file(descriptor, call)
        mapping[:1] = b"s"
        mapping.flush()
    assert paths[1].read_bytes() == b"s" + b"a" * 99 + b"b" * 100 + bytes(50)


@pytest.mark.parametrize("call", ["ftruncate", "fallocate"])
def test_local_growth_keeps_a_store_past_the_former_size(paths: list[Path], call: str) -> None:
    with map_and_append(paths) as (descriptor, mapping):
        mapping[:1] = b"s"
        store_past_length(mapping, 150, b"stored")
        grow_file(descriptor, call)
        mapping.flush()
    assert paths[1].read_bytes() == (
        b"s" + b"a" * 99 + b"b" * 50 + b"stored" + b"b" * 44 + bytes(50))


@pytest.mark.parametrize("call", ["truncate", "ftruncate", "fallocate"])
def test_growth_through_another_descriptor_keeps_the_stores(paths: list[Path], call: str) -> None:
    paths[0].write_bytes(b"a" * 100)
    with (open_descriptor(paths[0]) as other_descriptor, open_descriptor(paths[0]) as descriptor,
          mmap.mmap(descriptor, 0) as mapping):
        mapping[:1] = b"s"
        if call == "truncate":
            os.truncate(paths[0], 250)
        else:
            grow_file(other_descriptor, call)
        mapping.flush()
    assert paths[1].read_bytes() == b"s" + b"a" * 99 + bytes(150)


def test_changed_page_loses_no_store_of_its_neighbors(paths: list[Path]) -> None:
    paths[0].write_bytes(bytes(3 * mmap.PAGESIZE))
    descriptor = os.open(paths[0], os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"s" * len(mapping)
    with open_descriptor(paths[1]) as writer:
        os.pwrite(writer, b"w", mmap.PAGESIZE)
        expect_lost_stores(descriptor, mapping)
        for offset in (0, 2 * mmap.PAGESIZE):
            assert os.pread(writer, mmap.PAGESIZE, offset) == b"s" * mmap.PAGESIZE


def test_zeros_are_saved_after_a_write_back_beside_an_extension(paths: list[Path]) -> None:
    for index in range(80):
        path, other_path = [path.with_name(str(index)) for path in paths]
        path.write_bytes(b"a" * 100)
        with open_descriptor(path) as descriptor, mmap.mmap(descriptor, 0) as mapping:
            mapping[:1] = b"s"
            extension = threading.Timer(0.001, os.pwrite, (descriptor, b"x", 2 * mmap.PAGESIZE))
            extension.start()
            time.sleep(0.0001 * (index % 40))
            os.pread(descriptor, 1, 0)  # It writes the page back.
            extension.join()
            for value in (b"\xff", b"\0"):
                store_past_length(mapping, 200, value)
                mapping.flush()
        assert other_path.read_bytes()[200] == 0


@pytest.mark.parametrize("truncates", [True, False])
def test_stores_beside_local_changes_of_the_size(paths: list[Path], truncates: bool) -> None:
    paths[0].write_bytes(bytes(8))
    with open_descriptor(paths[0]) as descriptor, mmap.mmap(descriptor, 8) as mapping:
        def change_size() -> None:
            if truncates:
                os.pwrite(descriptor, b"record", 8)
                os.ftruncate(descriptor, 8)
            else:
                os.pwritev(descriptor, [b"r"], 0, os.RWF_APPEND)

        with repeat_in_children(change_size):
            for counter in repeat_for(5):
                mapping[:] = struct.pack("Q", counter)
                if not truncates and counter % 100 == 0:
                    mapping.flush()
        mapping.flush()
    content = paths[1].read_bytes()
    assert struct.unpack_from("Q", content)[0] == counter
    assert 0 not in content[8:]


def test_stores_beside_appends_through_another_descriptor(paths: list[Path]) -> None:
    """Each append recalls the last page, which is read again while that call runs."""
    paths[0].write_bytes(bytes(8))
    with (open_descriptor(paths[0]) as descriptor, mmap.mmap(descriptor, 8) as mapping,
          open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as appender):
        with repeat_in_children(lambda: os.write(appender, b"record")):
            for counter in repeat_for(5):
                store_or_fail(mapping, 0, struct.pack("Q", counter))
        mapping.flush()
    content = paths[1].read_bytes()
    assert content == struct.pack("Q", counter) + b"record" * (len(content) // 6 - 1)


def test_write_back_does_not_undo_a_truncate(paths: list[Path]) -> None:
    size = 4 << 20
    for index in range(20):
        path, other_path = [path.with_name(str(index)) for path in paths]
        path.write_bytes(b"a" * size)
        descriptor = os.open(path, os.O_RDWR)
        with mmap.mmap(descriptor, size) as mapping:
            mapping[:] = b"b" * size
            truncate = threading.Timer(0.002 * index, os.truncate, (other_path, 0))
            truncate.start()
            # Unlike flush(), it releases the interpreter's lock.
            ctypes.CDLL(None).fsync(descriptor)
            truncate.join()
        with contextlib.suppress(OSError):
            os.close(descriptor)
        assert other_path.stat().st_size == 0


def test_write_back_does_not_replace_a_later_write(paths: list[Path]) -> None:
    size = 1 << 20
    for index in range(40):
        path, other_path = [path.with_name(str(index)) for path in paths]
        path.write_bytes(b"a" * size)
        descriptor = os.open(path, os.O_RDWR)
        with open_descriptor(other_path) as writer, mmap.mmap(descriptor, size) as mapping:
            mapping[:] = b"b" * size
            write = threading.Timer(0.0005 * (index % 20), os.pwrite, (writer, b"later", 0))
            write.start()
            ctypes.CDLL(None).fsync(descriptor)  # It fails if the write precedes the comparison.
            write.join()
        with contextlib.suppress(OSError):
            os.close(descriptor)
        with open_descriptor(other_path) as reader:
            assert os.pread(reader, 5, 0) == b"later"
