"""Set-up of a local cluster in private network, mount and PID namespaces. Needs root.

LEASEFS_BUILD names the build directory (default: build/release).
"""
import ctypes
import errno
import fcntl
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback

BUILD = os.path.abspath(os.environ.get("LEASEFS_BUILD", "build/release"))
BINARY = f"{BUILD}/bin/leasefs"
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
EXT4_IOC_SHUTDOWN = 0x8004587D  # Also XFS_IOC_GOINGDOWN.
NO_LOG_FLUSH = 2


def run_check(check_promise, timeout=280):
    """Runs check_promise(directory) -> (holds, expected, actual), and exits with 0, 1 or 2."""
    directory = os.environ.get("CHECK_DIRECTORY")
    if not directory:
        directory = tempfile.mkdtemp(prefix="leasefs-core-")
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc",
                   "--kill-child", "sh", "-c", '"$@"; exit $((10 + $?))', "sh", sys.executable]
        try:
            status = subprocess.run(command + sys.argv, timeout=timeout, env={
                **os.environ, "CHECK_DIRECTORY": directory}).returncode - 10
        except (OSError, subprocess.TimeoutExpired) as error:
            print(f"expected a completed check, got {error!r}")
            status = 2
        finally:
            if os.environ.get("LOG_DIRECTORY"):
                save_logs(directory, os.environ["LOG_DIRECTORY"])
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit(status if status in (0, 1) else 2)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        holds, expected, actual = check_promise(directory)
        status = 0 if holds else 1
    except Exception as error:
        traceback.print_exc()
        status, expected, actual = 2, "a completed check", repr(error)
    print(f"expected {expected}, got {actual}", flush=True)
    os._exit(status)


def save_logs(directory, output_directory):
    os.makedirs(output_directory, exist_ok=True)
    for parent, _, names in os.walk(directory):
        for name in names:
            if name == "log" or name.endswith(".txt"):
                shutil.copy(f"{parent}/{name}",
                            f"{output_directory}/{os.path.basename(parent)[:8]}.{name}")


def wait_until(predicate, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval)
    return False


def get_outcome(function, *arguments):
    """Returns "ok", or the errno name and the message with which the call fails."""
    try:
        function(*arguments)
    except OSError as error:
        return f"{errno.errorcode.get(error.errno, error.errno)} ({error.strerror})"
    return "ok"


def has_exited(pid):
    try:
        with open(f"/proc/{pid}/status") as file:
            return "State:\tZ" in file.read() and len(os.listdir(f"/proc/{pid}/task")) <= 1
    except OSError:
        return True


class Cluster:
    def __init__(self, directory, *options):
        self.directory = f"{directory}/cluster"
        self.config = f"{self.directory}/client.toml"
        self.mount_count = 0
        self.require_cli("cluster", "up", "--dir", self.directory, *options)

    def run_cli(self, *arguments, timeout=120):
        try:
            return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True,
                                  env={**os.environ, "LEASEFS_CONFIG": self.config},
                                  timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", f"no exit after {timeout} s")

    def require_cli(self, *arguments):
        result = self.run_cli(*arguments)
        assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
        return result.stdout

    def get_status(self):
        result = self.run_cli("status", "--json", timeout=40)
        return json.loads(result.stdout) if result.stdout else None

    def is_healthy(self):
        status = self.get_status()
        return bool(status) and not (
            status["degraded_stripe_count"] or status["syncing_replica_count"]
            or any(server["state"] == "down" for server in status["data_servers"]))

    def get_layout(self, path):
        return json.loads(self.require_cli("layout", "--json", path))

    def get_pid(self, name):
        with open(f"{self.directory}/{name}/pid") as file:
            return int(file.read())

    def get_port(self, name):
        with open(f"{self.directory}/{name}/config.toml") as file:
            return re.search(r'listen_address = ".*:(\d+)"', file.read())[1]

    def send_signal(self, names, signal_number):
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            if not has_exited(pid):
                os.kill(pid, signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            assert wait_until(lambda: all(map(has_exited, pids)), 60, 0.01), f"{names} still run"

    def start_nodes(self, names):
        command = [BINARY, "cluster", "start", "--dir", self.directory]
        for name in names:
            subprocess.run(command + [name], capture_output=True, timeout=120)

    def start_mount(self, config=None):
        path = os.path.normpath(f"{self.directory}/../mount{self.mount_count}")
        self.mount_count += 1
        os.mkdir(path)
        with open(f"{path}.txt", "w") as log:
            process = subprocess.Popen(
                [BINARY, "mount", "--foreground", "--config", config or self.config, path],
                stderr=log, start_new_session=True)
        assert wait_until(lambda: os.path.ismount(path), 30), f"{path} is not mounted"
        return path, process


class LoopDisk:
    """Moves the directory `path` to its own file system on a loop device."""

    def __init__(self, path, size, file_system, *mkfs_options):
        self.path, self.image = path, path + ".image"
        with open(self.image, "wb") as image:
            image.truncate(size)
        subprocess.run([f"mkfs.{file_system}", "-q", *mkfs_options, self.image], check=True)
        os.rename(path, path + ".old")
        os.mkdir(path)
        self.mount_image()
        shutil.rmtree(path + "/lost+found", ignore_errors=True)
        subprocess.run(["cp", "-a", path + ".old/.", path], check=True)
        subprocess.run(["sync", "-f", path], check=True)
        shutil.rmtree(path + ".old")

    def mount_image(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def cut_power(self):
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)

    def restore_power(self):
        assert wait_until(lambda: not subprocess.run(
            ["umount", self.path], capture_output=True).returncode, 30), f"{self.path} is busy"
        assert wait_until(lambda: not subprocess.check_output(["losetup", "-j", self.image]), 30)
        self.mount_image()


class OpenOptions(ctypes.Structure):
    _fields_ = [("size_hint", ctypes.c_uint64), ("stripe_unit", ctypes.c_uint32),
                ("stripe_count", ctypes.c_uint32), ("mirror_count", ctypes.c_uint32),
                ("relaxed_ordering", ctypes.c_uint32)]


class Library:
    """A libleasefs client whose methods raise OSError."""

    def __init__(self, config):
        self.library = ctypes.CDLL(f"{BUILD}/lib/libleasefs.so")
        self.library.leasefs_get_error_message.restype = ctypes.c_char_p
        for name in "pwrite", "pwritev", "pread", "append":
            getattr(self.library, "leasefs_" + name).restype = ctypes.c_int64
        self.client = ctypes.c_void_p()
        self.call_function("connect", config.encode(), ctypes.byref(self.client))

    def call_function(self, name, *arguments):
        result = getattr(self.library, "leasefs_" + name)(*arguments)
        if result < 0:
            raise OSError(-result, self.library.leasefs_get_error_message().decode())
        return result

    def open_file(self, path, flags=os.O_RDWR | os.O_CREAT, **options):
        handle = ctypes.c_void_p()
        self.call_function("open", self.client, path.encode(), flags & ~os.O_APPEND, 0o644,
                           ctypes.byref(OpenOptions(**options)), ctypes.byref(handle))
        return handle

    def write_bytes(self, handle, data, offset):
        return self.call_function("pwrite", handle, data, ctypes.c_size_t(len(data)),
                                  ctypes.c_uint64(offset))

    def append_bytes(self, handle, data):
        return self.call_function("append", handle, data, ctypes.c_size_t(len(data)), None)

    def read_bytes(self, handle, size, offset):
        buffer = ctypes.create_string_buffer(size)
        count = self.call_function("pread", handle, buffer, ctypes.c_size_t(size),
                                   ctypes.c_uint64(offset))
        return buffer.raw[:count]

    def truncate_file(self, handle, size):
        self.call_function("ftruncate", handle, ctypes.c_uint64(size))

    def sync_file(self, handle):
        self.call_function("fsync", handle)

    def close_file(self, handle):
        self.call_function("close", handle)

    def rename_file(self, source, target):
        self.call_function("rename", self.client, source.encode(), target.encode())

    def remove_file(self, path):
        self.call_function("unlink", self.client, path.encode())
