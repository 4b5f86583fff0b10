"""Known issues of mounts. The README lists them, and journal/ says what was tried."""

import concurrent.futures
import contextlib
import fcntl
import mmap
import os
import subprocess
import threading
import time
from collections.abc import Callable

import pytest

from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import pause_process


def expect_failure(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("no request links a process to a lock that another machine's process holds")
def test_process_that_relies_on_a_lost_lock_cannot_overwrite(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(lease="3s")
    leader_mount, rank_path, next_path = cluster.mount(), cluster.mount().path, cluster.mount().path
    with start_interpreter(leader_mount.path / "lock") as leader, \
            start_interpreter(rank_path / "data") as rank:
        execute_successfully(leader, "fcntl.flock(descriptor, fcntl.LOCK_EX)")
        execute_successfully(rank, "pass")
        with pause_process(leader_mount.process.pid), open_descriptor(next_path / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            (next_path / "data").write_bytes(b"saved")
            execute_line(rank, "os.pwrite(descriptor, b'stale', 0); os.fsync(descriptor)")
    assert (next_path / "data").read_bytes() == b"saved"


@expect_failure("the kernel does not send the locks of directories to a FUSE file system")
def test_lock_on_a_directory_excludes_another_machine(cluster: Cluster) -> None:
    first, second = cluster.mount().path, cluster.mount().path
    descriptor = os.open(first, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert subprocess.run(["flock", "--nonblock", second, "true"]).returncode != 0
    finally:
        os.close(descriptor)


@expect_failure("the kernel splits a call after 256 pages")
def test_large_read_returns_one_commit(cluster: Cluster) -> None:
    path, writer = cluster.mount().path / "file", cluster.start_client()
    size = 8 * MIB
    writer.write_file("/file", bytes(size))
    is_finished = threading.Event()

    def write_versions() -> None:
        version = 0
        while not is_finished.is_set():
            version = (version + 1) % 256
            with writer.open_file("/file", "w") as handle:
                handle.write_pieces([(0, bytes([version])), (size - 1, bytes([version]))])

    with concurrent.futures.ThreadPoolExecutor() as executor, open_descriptor(path) as descriptor:
        versions = executor.submit(write_versions)
        deadline = time.monotonic() + 60  # The race usually shows in the first reads.
        try:
            while not versions.done() and time.monotonic() < deadline:
                content = os.pread(descriptor, size, 0)
                assert content[0] == content[-1]
        finally:
            is_finished.set()
        versions.result()


@needs_shared_mappings
@expect_failure("the kernel writes back whole pages")
def test_stores_beside_another_machines_write_to_the_page_are_saved(cluster: Cluster) -> None:
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    path.write_bytes(bytes(mmap.PAGESIZE))
    with start_interpreter(path) as process:
        execute_successfully(process, "import mmap; pages = mmap.mmap(descriptor, 0); pages[0] = 1")
        with open(other_path, "r+b") as file:
            os.pwrite(file.fileno(), b"other", 1000)
        assert execute_line(process, "pages.flush()") == "ok"


@expect_failure("the kernel resolves `..` and getcwd without the mount")
def test_working_directory_follows_a_move_by_another_machine(cluster: Cluster) -> None:
    path, other_path = cluster.mount().path, cluster.mount().path
    (path / "old/job").mkdir(parents=True)
    with start_interpreter(path / "file", cwd=path / "old/job") as process:
        execute_successfully(process, "pass")
        (other_path / "old/job").rename(other_path / "job")
        execute_successfully(process, "if '/old/' in os.getcwd(): raise OSError(errno.ESTALE, '')")


@expect_failure("data servers append to logs, so a range has no space of its own")
def test_fallocate_fails_or_reserves_the_space(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2)
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, capacity="64MiB")
    path = cluster.mount().path
    with start_interpreter(path / "reserved") as process:
        if execute_line(process, "os.posix_fallocate(descriptor, 0, 32 << 20)") != "ok":
            return
        with contextlib.suppress(OSError):
            for index in range(64):
                (path / f"filler{index}").write_bytes(os.urandom(MIB))
        execute_successfully(process, *["os.write(descriptor, os.urandom(1 << 20))"] * 32,
                             "os.fsync(descriptor)")


@expect_failure("a request does not tell F_SETLKW from F_OFD_SETLKW")
def test_deadlock_of_record_locks_is_reported(cluster: Cluster) -> None:
    paths = [cluster.mount().path / "file" for _ in range(2)]
    with start_interpreter(paths[0]) as first, start_interpreter(paths[1]) as second:
        for offset, process in enumerate((first, second)):
            execute_successfully(process, f"fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, {offset})",
                                 "signal.signal(signal.SIGALRM, lambda *_: os._exit(0))")
        for offset, process in enumerate((second, first)):
            send_line(process,
                      f"signal.alarm(3); fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, {offset})")
        results = [read_result(process) for process in (first, second)]
    assert {"EDEADLK", "EDEADLOCK"} & set(results)
