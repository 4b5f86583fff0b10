"""Writes whose RWF_* flags the mount cannot read: through io_uring, or of unidentified callers."""

import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from applications import io_uring
from applications.system_calls import expect_error, open_descriptor
from support.mount import NEW_PID_NAMESPACE, needs_root

needs_io_uring = pytest.mark.skipif(not io_uring.is_available(), reason="io_uring is disabled")


def write_through_ring(descriptor, data, offset, flags=0):
    while True:
        try:
            return io_uring.write_through_ring(descriptor, data, offset, flags)
        except InterruptedError:
            continue


def write_with_system_call(descriptor, data, offset, flags=0):
    """Python repeats the call after EINTR."""
    return os.pwritev(descriptor, [data], offset, flags)


@pytest.fixture(params=[pytest.param((write_through_ring, ()), id="io_uring", marks=needs_io_uring),
                        pytest.param((write_with_system_call, NEW_PID_NAMESPACE),
                                     id="unidentified", marks=needs_root)])
def hidden_writer(request, cluster):
    """A function that writes, and one directory on two mounts."""
    write, launcher = request.param
    return write, [cluster.mount(launcher=launcher).path for _ in range(2)]


def test_appends_overwrite_no_record(hidden_writer):
    write, (first, second) = hidden_writer
    expected = b""
    with (open_descriptor(first / "turns", os.O_WRONLY | os.O_CREAT) as left,
          open_descriptor(second / "turns") as right):
        for index, size in enumerate([5, 5, 300, 7, 2 << 20, 2 << 20, 1, 1]):
            descriptor, record = [left, right][index % 2], bytes([1 + index]) * size
            assert write(descriptor, record, 0, os.RWF_APPEND) == size
            expected += record
            if index < 2:
                os.fsync(descriptor)
        is_complete = os.pread(right, len(expected) + 1, 0) == expected
        assert is_complete
        os.ftruncate(right, 0)
        assert write(left, b"restart", 0, os.RWF_APPEND) == 7
    assert (second / "turns").read_bytes() == b"restart"

    records = [b"%08d" % index for index in range(60)]

    def append_records(rank):
        with open_descriptor([first, second][rank % 2] / "race") as descriptor:
            for record in records[rank::4]:
                assert write(descriptor, record, 0, os.RWF_APPEND) == len(record)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_records, range(4)))
    content = (first / "race").read_bytes()
    assert sorted(content[offset:offset + 8] for offset in range(0, len(content), 8)) == records


def test_positional_writes_at_an_outdated_end_do_not_append(hidden_writer):
    write, (first, second) = hidden_writer
    with open_descriptor(first / "file") as descriptor:
        (second / "file").write_bytes(b"0123456789")
        assert write(descriptor, b"ab", 0) == write(descriptor, b"cd", 2) == 2
    assert (second / "file").read_bytes() == b"abcd456789"


@needs_io_uring
def test_only_an_overwrite_at_an_outdated_end_is_refused(cluster):
    first, second = [cluster.mount().path for _ in range(2)]
    write = io_uring.write_through_ring
    with open_descriptor(first / "shared") as left, open_descriptor(second / "shared") as right:
        assert [write(right, b"cd", 2), write(left, b"a", 0), write(left, b"b", 1)] == [2, 1, 1]
    assert (first / "shared").read_bytes() == b"abcd"

    for index, creator in enumerate([first, second]):
        (first / f"reopened{index}").touch()
        (creator / f"reopened{index}").write_bytes(b"old")
        with open_descriptor(first / f"reopened{index}") as descriptor:
            assert write(descriptor, b"new", 0) == 3

    with open_descriptor(first / "outdated") as descriptor:
        (second / "outdated").write_bytes(b"record")
        with expect_error(errno.EINTR):
            write(descriptor, b"other", 0, os.RWF_APPEND)
    assert (second / "outdated").read_bytes() == b"record"
