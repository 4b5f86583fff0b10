"""Sizes, appends and times. `first` and `second` are one directory on two mounts."""

import contextlib
import ctypes
import errno
import fcntl
import os
import struct
import termios
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from applications.system_calls import expect_error, open_descriptor

RWF_NOAPPEND = 0x20
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
STATX_SIZE_OFFSET = 40


def get_cached_size(descriptor):
    status = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
                                   STATX_SIZE, status) == 0
    return struct.unpack_from("Q", status, STATX_SIZE_OFFSET)[0]


def get_unread_byte_count(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def append_after_setting_the_flag(descriptor, data):
    """Returns the descriptor's new offset."""
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    assert os.write(descriptor, data) == len(data)
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def expect_lock_of_last_byte(descriptor, other_path, size):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, -1, os.SEEK_END)
    with open_descriptor(other_path) as contender:
        fcntl.lockf(contender, fcntl.LOCK_EX | fcntl.LOCK_NB, size - 1)
        with expect_error(errno.EAGAIN):
            fcntl.lockf(contender, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, size - 1)


@contextlib.contextmanager
def extend_in_parallel(path, size=600):
    """Yields one of the descriptors, and the size, as soon as the writes have returned."""
    thread_count = 4
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for _ in range(thread_count)]

        def write_bytes(rank):
            for offset in range(rank, size, thread_count):
                os.pwrite(descriptors[rank], b"x", offset)

        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(write_bytes, range(thread_count)))
        yield descriptors[0], size


def check_cached_size_after_writes_of_two_descriptors(first, second):
    with open_descriptor(first / "file") as left, open_descriptor(first / "file") as right:
        for offset in range(10):
            os.pwrite([left, right][offset % 2], b"x", offset)
            assert get_cached_size(left) == get_unread_byte_count(left) == offset + 1
        expect_lock_of_last_byte(left, second / "file", 10)
        assert append_after_setting_the_flag(right, b"y") == 11


def check_cached_size_during_parallel_writes(first):
    size, cached_sizes, is_done = 4000, [], threading.Event()
    with open_descriptor(first / "file") as observer, ThreadPoolExecutor(1) as executor:
        def sample_sizes():
            while not is_done.wait(0.001):
                cached_sizes.extend([get_cached_size(observer), get_unread_byte_count(observer)])

        sampling = executor.submit(sample_sizes)
        try:
            with extend_in_parallel(first / "file", size):
                assert get_cached_size(observer) == get_unread_byte_count(observer) == size
        finally:
            is_done.set()
        sampling.result()
    assert all(0 <= cached_size <= size for cached_size in cached_sizes)
    assert cached_sizes == sorted(cached_sizes)


def check_lock_at_the_end_after_parallel_writes(first, second):
    with extend_in_parallel(first / "file") as (descriptor, size):
        expect_lock_of_last_byte(descriptor, second / "file", size)


def check_append_after_parallel_writes(first):
    with extend_in_parallel(first / "file") as (descriptor, size):
        assert append_after_setting_the_flag(descriptor, b"y") == size + 1
    assert (first / "file").read_bytes() == b"x" * size + b"y"


def check_append_flag_of_a_call_on_two_machines(first, second):
    expected = b""
    with open_descriptor(first / "file") as left, open_descriptor(second / "file") as right:
        for index, size in enumerate([5, 5, 300, 7, 2 << 20, 2 << 20, 1, 1]):
            descriptor, record = [left, right][index % 2], bytes([index]) * size
            assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == size
            expected += record
            if index < 2:
                os.fsync(descriptor)
    assert (first / "file").read_bytes() == expected


def check_write_at_an_outdated_end_does_not_append(first, second):
    with open_descriptor(first / "file") as descriptor:
        (second / "file").write_bytes(b"0123456789")
        os.pwritev(descriptor, [b"ab"], 0)
        os.pwrite(descriptor, b"cd", 2)
    assert (second / "file").read_bytes() == b"abcd456789"


def check_no_append_flag_of_a_call(first):
    (first / "file").write_bytes(b"0123")
    with open_descriptor(first / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
        try:
            os.pwritev(descriptor, [b"x"], 1, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP  # Before Linux 6.9.
            return
        os.write(descriptor, b"y")
    assert (first / "file").read_bytes() == b"0x23y"


def check_lock_updates_the_cached_size(first, second):
    with open_descriptor(first / "file", os.O_RDWR | os.O_CREAT | os.O_APPEND) as descriptor:
        for size, set_lock in [(10, fcntl.flock), (20, fcntl.lockf)]:
            (second / "file").write_bytes(b"x" * size)
            set_lock(descriptor, fcntl.LOCK_EX)
            with open_descriptor(first / f"copy{size}") as copy:
                assert os.copy_file_range(descriptor, copy, 100, 0) == size
            os.write(descriptor, b"y")
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == size + 1
            set_lock(descriptor, fcntl.LOCK_UN)


def check_stat_sees_a_commit_during_a_growing_fallocate(first, second):
    committed_size = 1 << 20
    for index in range(5):
        name, is_done = f"file{index}", threading.Event()
        with open_descriptor(first / name) as descriptor, ThreadPoolExecutor(1) as executor:
            def grow_repeatedly():
                for size in range(1, committed_size):
                    os.posix_fallocate(descriptor, 0, size)
                    if is_done.is_set():
                        return

            growth = executor.submit(grow_repeatedly)
            try:
                with open_descriptor(second / name, os.O_WRONLY) as writer:
                    os.pwrite(writer, b"x", committed_size - 1)
                assert os.stat([descriptor, first / name][index % 2]).st_size == committed_size
            finally:
                is_done.set()
            growth.result()


def check_modification_time_changes_at_the_write(first, second):
    with open_descriptor(first / "file") as descriptor:
        times = [os.fstat(descriptor).st_mtime_ns]
        for _ in range(2):  # An extension and an overwrite.
            time.sleep(0.01)
            os.pwrite(descriptor, b"data", 0)
            status = os.fstat(descriptor)
            assert status.st_mtime_ns > times[-1]
            times.append(status.st_mtime_ns)
    for directory in [first, second]:
        final_status = (directory / "file").stat()
        assert final_status.st_mtime_ns == status.st_mtime_ns
        assert final_status.st_ctime_ns == status.st_ctime_ns
