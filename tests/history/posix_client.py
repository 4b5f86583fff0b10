"""The interface of support.client.Client, with system calls on a mount."""

import errno
import fcntl
import mmap
import os
import socket
from pathlib import Path

ACCESS_FLAGS = {"r": os.O_RDONLY, "w": os.O_WRONLY | os.O_CREAT, "rw": os.O_RDWR | os.O_CREAT}


class PosixClient:
    client_id = None  # System calls do not reveal it.

    def __init__(self, mount_point):
        self._mount_point = mount_point
        device = os.stat(mount_point).st_dev
        self._device_field = f" {os.major(device)}:{os.minor(device)} "
        self.instance_id = f"{socket.gethostname()}:{device}"  # One for each mount.

    def open_file(self, path, access="r", is_relaxed=False, truncate=False):
        assert not is_relaxed, "a mount has no relaxed ordering"
        flags = ACCESS_FLAGS[access] | (os.O_TRUNC if truncate else 0)
        return PosixFile(os.open(self.resolve_path(path), flags, 0o644))

    def get_size(self, path):
        return os.stat(self.resolve_path(path)).st_size

    def make_directory(self, path):
        os.mkdir(self.resolve_path(path))

    def list_directory(self, path):
        return [f"{path}/{name}" for name in os.listdir(self.resolve_path(path))]

    def rename_file(self, source, target):
        os.rename(self.resolve_path(source), self.resolve_path(target))

    def remove_file(self, path):
        os.unlink(self.resolve_path(path))

    def disconnect(self):
        """The mount outlives this process."""

    def resolve_path(self, path):
        # A stat of the mount point would put a round trip before each call.
        if self._device_field not in Path("/proc/self/mountinfo").read_text():
            raise SystemExit(f"{self._mount_point} was unmounted")
        return f"{self._mount_point}{path}"


class PosixFile:
    size = None  # open() does not return it.

    def __init__(self, descriptor):
        self._descriptor = descriptor

    def write(self, offset, data):
        _check_length(os.pwrite(self._descriptor, data, offset), len(data))

    def write_pieces(self, pieces):
        """The (offset, data) pairs must be adjacent."""
        buffers = [data for _, data in pieces]
        _check_length(os.pwritev(self._descriptor, buffers, pieces[0][0]), sum(map(len, buffers)))

    def get_descriptor(self) -> int:
        return self._descriptor

    def append(self, data, uses_call_flag=False):
        if uses_call_flag:
            return _check_length(os.pwritev(self._descriptor, [data], 0, os.RWF_APPEND), len(data))
        flags = fcntl.fcntl(self._descriptor, fcntl.F_GETFL)
        fcntl.fcntl(self._descriptor, fcntl.F_SETFL, flags | os.O_APPEND)
        _check_length(os.write(self._descriptor, data), len(data))

    def read(self, offset, length):
        return os.pread(self._descriptor, length, offset)

    def read_pieces(self, ranges):
        """The (offset, length) pairs must be adjacent."""
        buffers = [bytearray(b"?" * length) for _, length in ranges]
        byte_count = os.preadv(self._descriptor, buffers, ranges[0][0])
        return b"".join(buffers)[:byte_count]

    def seek_data(self, offset):
        """Returns None if no data follows `offset`."""
        try:
            return os.lseek(self._descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise

    def map_pages(self, length):
        return Mapping(self._descriptor, length)

    def sync(self):
        os.fsync(self._descriptor)

    def fstat(self):
        os.fstat(self._descriptor)

    def truncate(self, size):
        os.ftruncate(self._descriptor, size)

    def close(self):
        os.close(self._descriptor)

    def lock(self, is_shared, is_flock):
        self._set_lock(fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX, is_flock)

    def unlock(self, is_flock):
        self._set_lock(fcntl.LOCK_UN, is_flock)

    def _set_lock(self, operation, is_flock):
        (fcntl.flock if is_flock else fcntl.lockf)(self._descriptor, operation)


class Mapping:
    """The kernel copies the bytes, so that a failed page fault gives EFAULT and not SIGBUS."""

    def __init__(self, descriptor, length):
        self._pages = mmap.mmap(descriptor, length)
        self._scratch_descriptor = os.memfd_create("scratch")

    def load(self, offset, length):
        self._copy_bytes(os.pwritev, offset, length)
        return os.pread(self._scratch_descriptor, length, 0)

    def store(self, offset, data):
        os.pwrite(self._scratch_descriptor, data, 0)
        self._copy_bytes(os.preadv, offset, len(data))

    def close(self):
        self._pages.close()
        os.close(self._scratch_descriptor)

    def _copy_bytes(self, transfer, offset, length):
        with memoryview(self._pages)[offset:offset + length] as view:
            if transfer(self._scratch_descriptor, [view], 0) != length:
                raise OSError(errno.EFAULT, "a page fault has failed")


def _check_length(written_length, expected_length):
    if written_length != expected_length:
        raise OSError(f"short write: {written_length} of {expected_length} bytes")
