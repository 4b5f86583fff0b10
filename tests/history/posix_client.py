"""The interface of support.client.Client, with system calls on a mount."""

import fcntl
import os

ACCESS_FLAGS = {"r": os.O_RDONLY, "w": os.O_WRONLY | os.O_CREAT, "rw": os.O_RDWR | os.O_CREAT}


class PosixClient:
    client_id = None  # System calls do not reveal it.

    def __init__(self, mount_point):
        self._mount_point = mount_point
        self._device = os.stat(mount_point).st_dev

    def open_file(self, path, access="r"):
        return PosixFile(os.open(self._resolve_path(path), ACCESS_FLAGS[access], 0o644))

    def get_size(self, path):
        return os.stat(self._resolve_path(path)).st_size

    def rename_file(self, source, target):
        os.rename(self._resolve_path(source), self._resolve_path(target))

    def remove_file(self, path):
        os.unlink(self._resolve_path(path))

    def disconnect(self):
        """The mount outlives this process."""

    def _resolve_path(self, path):
        if os.stat(self._mount_point).st_dev != self._device:
            raise SystemExit(f"{self._mount_point} was unmounted")
        return f"{self._mount_point}{path}"


class PosixFile:
    size = None  # open() does not return it.

    def __init__(self, descriptor):
        self._descriptor = descriptor

    def write(self, offset, data):
        _check_length(os.pwrite(self._descriptor, data, offset), data)

    def append(self, data):
        flags = fcntl.fcntl(self._descriptor, fcntl.F_GETFL)
        fcntl.fcntl(self._descriptor, fcntl.F_SETFL, flags | os.O_APPEND)
        _check_length(os.write(self._descriptor, data), data)

    def read(self, offset, length):
        return os.pread(self._descriptor, length, offset)

    def sync(self):
        os.fsync(self._descriptor)

    def fstat(self):
        os.fstat(self._descriptor)

    def truncate(self, size):
        os.ftruncate(self._descriptor, size)

    def close(self):
        os.close(self._descriptor)

    def lock(self):
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)

    def unlock(self):
        fcntl.lockf(self._descriptor, fcntl.LOCK_UN)


def _check_length(written_length, data):
    if written_length != len(data):
        raise OSError(f"short write: {written_length} of {len(data)} bytes")
