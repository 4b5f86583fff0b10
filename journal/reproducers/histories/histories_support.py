"""A cluster in a private network namespace, and one interface to libleasefs and to a mount."""
import contextlib
import ctypes
import errno
import fcntl
import os
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

BUILD = os.path.abspath(os.environ.get("LEASEFS_BUILD", "build/release"))
os.environ["LEASEFS_BINARY"] = f"{BUILD}/bin/leasefs"
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests"))
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
U64 = ctypes.c_uint64


@contextlib.contextmanager
def start_cluster(**options):
    """Copies the logs to LOG_DIRECTORY at the end, if that variable is set."""
    from support.cluster import Cluster
    from support.network import enter_private_network
    directory = Path(tempfile.mkdtemp(prefix="leasefs-histories-"))
    with enter_private_network():
        cluster = Cluster(directory / "cluster", is_partitionable=True, **options)
        try:
            cluster.start_all_nodes()
            yield cluster
        finally:
            cluster.shut_down()
            if output_directory := os.environ.get("LOG_DIRECTORY"):
                shutil.copytree(cluster.directory, output_directory, dirs_exist_ok=True,
                                ignore=shutil.ignore_patterns("data*", "*.key"))
            shutil.rmtree(directory, ignore_errors=True)


def run_check(find_violations):
    """Exits with 1 if find_violations() returns any, with 2 if it raises, and otherwise with 0."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = find_violations()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(*violations[:30], f"{len(violations)} violations", sep="\n")
    sys.exit(1 if violations else 0)


def get_outcome(function, *arguments):
    """Returns "ok", or the errno name and the message."""
    try:
        function(*arguments)
    except OSError as error:
        return f"{errno.errorcode.get(error.errno, error.errno)} ({error.strerror})"
    return "ok"


class LibraryInterface:
    def __init__(self, config_path):
        self.library = ctypes.CDLL(f"{BUILD}/lib/libleasefs.so")
        self.library.leasefs_get_error_message.restype = ctypes.c_char_p
        self.client = ctypes.c_void_p()
        self.call_function("connect", str(config_path).encode(), ctypes.byref(self.client))

    def call_function(self, name, *arguments):
        result = getattr(self.library, "leasefs_" + name)(*arguments)
        if result < 0:
            raise OSError(-result, self.library.leasefs_get_error_message().decode())
        return result

    def open_file(self, path, flags):
        handle = ctypes.c_void_p()
        self.call_function("open", self.client, path.encode(), flags & ~os.O_APPEND, 0o666, None,
                           ctypes.byref(handle))
        return handle

    def write_bytes(self, handle, data, offset):
        return self.call_function("pwrite", handle, data, U64(len(data)), U64(offset))

    def append_bytes(self, handle, data):
        return self.call_function("append", handle, data, U64(len(data)), None)

    def read_bytes(self, handle, size, offset):
        buffer = ctypes.create_string_buffer(size)
        count = self.call_function("pread", handle, buffer, U64(size), U64(offset))
        return buffer.raw[:count]

    def get_size(self, path):
        attributes = (U64 * 16)()
        self.call_function("stat", self.client, path.encode(), attributes)
        return attributes[1]

    def truncate_file(self, handle, size):
        self.call_function("ftruncate", handle, U64(size))

    def truncate_path(self, path, size):
        self.call_function("truncate", self.client, path.encode(), U64(size))

    def sync_file(self, handle):
        self.call_function("fsync", handle)

    def close_file(self, handle):
        self.call_function("close", handle)

    def lock_file(self, handle, is_shared=False):
        self.call_function("lock_range", handle, U64(0), U64(0), 1 if is_shared else 2)

    def unlock_file(self, handle):
        self.call_function("unlock_range", handle, U64(0), U64(0))

    def rename_file(self, source, target):
        self.call_function("rename", self.client, source.encode(), target.encode())

    def link_file(self, source, target):
        self.call_function("link", self.client, source.encode(), target.encode())

    def remove_file(self, path):
        self.call_function("unlink", self.client, path.encode())


class MountInterface:
    write_bytes, append_bytes, read_bytes = os.pwrite, os.write, os.pread
    truncate_file, sync_file, close_file = os.ftruncate, os.fsync, os.close

    def __init__(self, mount_path):
        self.root = str(mount_path)

    def open_file(self, path, flags):
        return os.open(self.root + path, flags, 0o666)

    def get_size(self, path):
        return os.stat(self.root + path).st_size

    def truncate_path(self, path, size):
        os.truncate(self.root + path, size)

    def lock_file(self, handle, is_shared=False):
        fcntl.lockf(handle, fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX)

    def unlock_file(self, handle):
        fcntl.lockf(handle, fcntl.LOCK_UN)

    def rename_file(self, source, target):
        os.rename(self.root + source, self.root + target)

    def link_file(self, source, target):
        os.link(self.root + source, self.root + target)

    def remove_file(self, path):
        os.unlink(self.root + path)


def create_interface(location):
    return (LibraryInterface if str(location).endswith(".toml") else MountInterface)(location)
