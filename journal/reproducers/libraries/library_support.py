"""A ctypes binding of libleasefs, and a cluster from the harness in tests/support."""
import contextlib
import ctypes
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

BUILD = Path(os.environ["LEASEFS_BUILD"])
os.environ.setdefault("LEASEFS_BINARY", str(BUILD / "bin/leasefs"))
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests"))

from support.cluster import Cluster  # noqa: E402
from support.network import enter_private_network  # noqa: E402
from support.processes import wait_until  # noqa: E402

IS_CONTROL = "--control" in sys.argv
LIBRARY = ctypes.CDLL(str(BUILD / "lib/libleasefs.so"))
LIBRARY.leasefs_get_error_message.restype = ctypes.c_char_p
for function_name in ["pwrite", "pread", "append", "get_client_id"]:
    getattr(LIBRARY, f"leasefs_{function_name}").restype = ctypes.c_int64
Attributes = ctypes.c_uint64 * 8
EntryCallback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p,
                                 ctypes.POINTER(Attributes))


def call_library(name, *arguments):
    result = getattr(LIBRARY, f"leasefs_{name}")(*(
        ctypes.c_uint64(value) if isinstance(value, int)
        else value.encode() if isinstance(value, str) else value for value in arguments))
    if result < 0:
        raise OSError(-result, f"{name}: {LIBRARY.leasefs_get_error_message().decode()}")
    return result


def connect_client(config_path):
    client = ctypes.c_void_p()
    call_library("connect", str(config_path), ctypes.byref(client))
    return client


def open_file(client, path, flags=os.O_RDWR | os.O_CREAT):
    file = ctypes.c_void_p()
    call_library("open", client, path, flags, 0o644, None, ctypes.byref(file))
    return file


@contextlib.contextmanager
def use_file(*arguments):
    file = open_file(*arguments)
    try:
        yield file
    finally:
        call_library("close", file)


def write_bytes(file, data, offset):
    call_library("pwrite", file, data, len(data), offset)


def read_bytes(file, size, offset=0):
    buffer = ctypes.create_string_buffer(size)
    byte_count = call_library("pread", file, buffer, size, offset)
    return buffer.raw[:byte_count]


def get_size(name, *arguments):
    attributes = Attributes()
    call_library(name, *arguments, attributes)
    return attributes[1]


def list_sizes(client, path):
    sizes = {}
    call_library("list_directory", client, path, EntryCallback(
        lambda _, name, attributes: sizes.update({name.decode(): attributes[0][1]}) or 0), None)
    return sizes


def restart_daemon(cluster, mount, name):
    """Unlike Cluster.mount(), this also replaces a dead mount."""
    with open(cluster.get_client_log_path(name), "ab") as log:
        mount.process = subprocess.Popen(mount.process.args, stdout=log, stderr=log,
                                         group=cluster.get_group_id(name))
    wait_until(lambda: os.path.ismount(mount.path), f"{mount.path} is mounted")


@contextlib.contextmanager
def start_cluster(**options):
    directory = Path(tempfile.mkdtemp(prefix="libraries-"))
    directory.chmod(0o755)
    with enter_private_network():
        cluster = Cluster(directory / "cluster", **options)
        try:
            cluster.start_all_nodes()
            yield cluster
        finally:
            cluster.shut_down()
            for line in cluster.find_crash_reports():
                print("CRASH", line)
            if "--keep" not in sys.argv:
                shutil.rmtree(directory, ignore_errors=True)
