"""A write that has returned belongs to the mount, whatever happens to the process that made it."""

import contextlib
import mmap
import os
import resource
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from applications.interpreter import (execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from support.processes import (WaitTimeoutError, kill_processes, pause_process, read_process_status,
                               wait_until)

# Writes "abc" to one open file description, through three interfaces.
MIXED_WRITES = ["os.write(descriptor, b'a')", "os.write(os.dup(descriptor), b'b')",
                "call_libc('dprintf', descriptor, b'c')"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM],
                         ids=["SIGKILL", "SIGTERM"])
def test_killed_process_loses_no_write(cluster, signal_number):
    path, other_path = [cluster.mount().path / "file" for _ in range(2)]
    with start_interpreter(path) as interpreter:
        execute_successfully(interpreter, *MIXED_WRITES)
        interpreter.send_signal(signal_number)
        assert interpreter.wait() == -signal_number
    # The commit may outlast the process. A writable descriptor waits for it.
    with open_descriptor(other_path) as descriptor:
        assert os.read(descriptor, 4) == b"abc"


def test_crash_of_the_mount_loses_only_a_suffix_of_the_writes(start_cluster):
    cluster = start_cluster(lease="3s")
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    other_path.write_bytes(b"....")
    with start_interpreter(mount.path / "file") as interpreter:
        execute_successfully(interpreter, *MIXED_WRITES)
        mount.process.kill()
        mount.process.wait()
    assert other_path.read_bytes() in [b"....", b"a...", b"ab..", b"abc."]


@needs_shared_mappings
@pytest.mark.parametrize("signal_number,kills_watchdog", [
    pytest.param(signal.SIGKILL, False, id="kill"), pytest.param(signal.SIGABRT, False, id="crash"),
    pytest.param(signal.SIGTERM, False, id="stop"),
    pytest.param(signal.SIGKILL, True, id="kill_with_watchdog")])
def test_daemon_exits_while_an_unlock_writes_back_a_mapping(cluster, signal_number, kills_watchdog):
    mount = cluster.mount()
    resource.prlimit(mount.process.pid, resource.RLIMIT_CORE, (0, 0))
    (mount.path / "file").write_bytes(bytes(64 * mmap.PAGESIZE))

    def is_writing_back():
        return any(read_process_status(thread.name).get("State", "").startswith("D")
                   for thread in Path(f"/proc/{mount.process.pid}/task").iterdir())

    with start_interpreter(mount.path / "file") as interpreter:
        execute_successfully(interpreter, "import mmap", "fcntl.lockf(descriptor, fcntl.LOCK_EX)",
                             "mapping = mmap.mmap(descriptor, 0)",
                             "mapping[:] = b'x' * len(mapping)")
        with contextlib.ExitStack() as pauses:
            for node in cluster.list_nodes("ds"):
                pauses.enter_context(pause_process(cluster.get_pid(node)))
            send_line(interpreter, "fcntl.lockf(descriptor, fcntl.LOCK_UN)")
            wait_until(is_writing_back, "a thread of the daemon waits for the write-back")
            if kills_watchdog:
                pid = mount.process.pid
                children = Path(f"/proc/{pid}/task/{pid}/children").read_text()
                kill_processes([int(child) for child in children.split()])
            mount.process.send_signal(signal_number)
        try:
            wait_until(lambda: mount.process.poll() is not None, "the daemon exits", timeout=60)
        except WaitTimeoutError:
            subprocess.run(["umount", "--force", mount.path])
            raise
        # A stopped daemon may still complete the call.
        assert read_result(interpreter) in ["ENOTCONN", "ECONNABORTED"] + [
            "ok", "EIO"] * (signal_number == signal.SIGTERM)


@needs_shared_mappings
@pytest.mark.parametrize("is_rank", [False, True])
def test_crash_ends_an_mmap_that_waits_for_a_write_back(cluster, is_rank):
    mount = cluster.mount()
    (mount.path / "file").write_bytes(bytes(mmap.PAGESIZE))
    environment = {**os.environ, **({"PMIX_RANK": "0"} if is_rank else {})}
    with start_interpreter(mount.path / "file", env=environment) as interpreter:
        execute_successfully(interpreter, "import mmap", "mapping = mmap.mmap(descriptor, 0)",
                             "mapping[0] = 1")
        with contextlib.ExitStack() as pauses:
            for node in cluster.list_nodes("ds"):
                pauses.enter_context(pause_process(cluster.get_pid(node)))
            # Python's own function would write the page back in fstat().
            send_line(interpreter, "libc.mmap(None, ctypes.c_size_t(1), mmap.PROT_READ, "
                      "mmap.MAP_SHARED, descriptor, ctypes.c_long(0)); os._exit(0)")
            wait_until(lambda: read_process_status(interpreter.pid)["State"].startswith("D"),
                       "the call waits for the write-back")
            mount.process.kill()
        try:
            wait_until(lambda: interpreter.poll() is not None, "the caller exits", timeout=20)
        except WaitTimeoutError:
            subprocess.run(["umount", "--force", mount.path])
            raise
    assert interpreter.returncode == (-signal.SIGKILL if is_rank else 0)


def test_stopped_process_neither_blocks_readers_nor_loses_writes(start_cluster):
    cluster = start_cluster(lease="3s")
    path, other_path = [cluster.mount().path / "file" for _ in range(2)]
    with start_interpreter(path) as interpreter:
        execute_successfully(interpreter, "os.write(descriptor, b'a')")
        with pause_process(interpreter.pid), open_descriptor(other_path) as other_descriptor:
            assert path.read_bytes() == b"a"
            assert os.read(other_descriptor, 2) == b"a"
        execute_successfully(interpreter, "os.write(descriptor, b'b')", "os.close(descriptor)")
    assert other_path.read_bytes() == b"ab"


def test_threads_share_the_offset_of_a_descriptor(cluster):
    path = cluster.mount().path / "file"
    with open_descriptor(path) as descriptor, ThreadPoolExecutor(3) as executor:
        byte_counts = executor.map(lambda byte: os.write(descriptor, bytes([byte])), b"abc" * 300)
        assert sum(byte_counts) == 900
    assert bytes(sorted(path.read_bytes())) == b"a" * 300 + b"b" * 300 + b"c" * 300
