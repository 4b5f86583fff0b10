"""Scenarios for the watchdog, SIGBUS after a lost write, `drain --wait` and buffer prefaulting.

Copy this file to tests/applications and run it with `pytest -s`, as root. LEASEFS_BINARY and
LEASEFS_LIBRARY_BUILD select the build. Lines with RESULT are for a comparison of builds.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mount_shutdown import LIBC, MNT_DETACH, MNT_FORCE
from applications.test_mpi_ignored_errors import UNTRACING_LAUNCHER
from applications.test_mpi_unmarked_writes import PROGRAM, Job, set_quota
from applications.test_mpi_unrecognized_errors import READ_ONLY_PROGRAM, compile_program
from cluster.workloads import MIB
from support.build import LIBRARY_BUILD_DIRECTORY
from support.cluster import Cluster
from support.processes import pause_process

StartCluster = Callable[..., Cluster]
# Reads until a successful call returns no data, and then creates `evidence_path`.
READ_LOOP = r"""
    if (!strcmp(name, "read_loop")) {
      puts("0");
      fflush(stdout);
      do data[0] = 'x';
      while (!MPI_File_read_at(file, 0, data, count, MPI_CHAR, MPI_STATUS_IGNORE) && *data == 'a');
      if (*data != 'a') creat("evidence_path", 0644);
      _exit(0);
    }
"""
TRANSFER_UNTOUCHED_BUFFERS = """
import ctypes, mmap, os, sys, time
library, client, file = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p(), ctypes.c_void_p()
assert library.leasefs_connect(None, ctypes.byref(client)) == 0
assert library.leasefs_open(client, b"/new", os.O_RDWR, 0, None, ctypes.byref(file)) == 0
for offset, size in [(0, 1 << 20), (4095, (1 << 20) + 2), (1, (2 << 20) - 1), (0, 128 << 20)]:
    data = os.urandom(size)
    assert library.leasefs_pwrite(file, data, size, 0) == size
    assert library.leasefs_fsync(file) == 0
    durations = []
    for _ in range(5):
        mapping = mmap.mmap(-1, offset + size, mmap.MAP_PRIVATE)
        buffer = (ctypes.c_char * size).from_buffer(mapping, offset)
        start_time = time.monotonic()
        assert library.leasefs_pread(file, buffer, size, 0) == size
        durations.append(time.monotonic() - start_time)
        assert mapping[offset:] == data
    print("RESULT size, shortest read in ms:", size, round(1000 * min(durations), 1), flush=True)
os._exit(library.leasefs_close(file))
"""


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="3s")
    cluster.start_client().write_file("/new", b"a" * MIB)
    return cluster


@pytest.mark.parametrize("method", ["SIGKILL", "SIGTERM", "force"])
def test_running_reader_gets_no_empty_read(cluster: Cluster, tmp_path: Path, method: str) -> None:
    evidence_path, empty_read_count = tmp_path / "evidence", 0
    program = compile_program(tmp_path, READ_ONLY_PROGRAM.replace(
        "long result = 0;", "long result = 0;" + READ_LOOP.replace(
            "evidence_path", str(evidence_path))))
    for _ in range(6):
        mount = cluster.mount()
        job = Job(cluster, program, mount.path)
        job.run_command("read_loop", 0, MIB)
        time.sleep(0.5)
        if method == "force":
            LIBC.umount2(bytes(mount.path), MNT_FORCE)
        else:
            mount.process.send_signal(signal.Signals[method])
        job.wait_for_exit()
        empty_read_count += evidence_path.exists()
        evidence_path.unlink(missing_ok=True)
    print("RESULT empty reads in 6 runs:", method, empty_read_count)
    assert method == "force" or empty_read_count == 0


@pytest.mark.parametrize("event", ["lazy_unmount", "unmount", "pause", "metadata_restart"])
def test_reader_survives(cluster: Cluster, tmp_path: Path, event: str) -> None:
    mount = cluster.mount()
    job = Job(cluster, compile_program(tmp_path, READ_ONLY_PROGRAM), mount.path)
    if event == "pause":
        with pause_process(mount.process.pid):
            time.sleep(5)
    elif event == "metadata_restart":
        cluster.kill_nodes("mds0")
        cluster.start_node("mds0")
    else:
        LIBC.umount2(bytes(mount.path), MNT_DETACH if event == "lazy_unmount" else 0)
    assert job.run_command("read", 0, MIB) == 0
    assert job.run_command("count_bytes", ord("a"), MIB) == MIB
    assert job.wait_for_exit() == 0


def test_other_readers_survive_the_exit_of_the_mount(cluster: Cluster, tmp_path: Path) -> None:
    """The rank makes no call of MPI-IO. The other 300 readers are no ranks."""
    mount = cluster.mount()
    source = READ_ONLY_PROGRAM.replace("if (MPI_File_open(", "if (0 && MPI_File_open(")
    job = Job(cluster, compile_program(tmp_path, source), mount.path)
    readers = [cluster.start_process(["sh", "-c", f"exec 3<{mount.path}/new; exec sleep 60"],
                                     "reader") for _ in range(300)]
    time.sleep(2)
    start_time = time.monotonic()
    mount.process.terminate()
    mount.process.wait(60)
    print("RESULT seconds until the mount exits:", round(time.monotonic() - start_time, 2))
    assert all(reader.poll() is None for reader in readers)
    assert job.run_command("count_bytes", ord("x"), 4) == 4


def test_writer_without_lost_writes_survives_a_pause(cluster: Cluster, tmp_path: Path) -> None:
    mount = cluster.mount()
    job = Job(cluster, compile_program(tmp_path, PROGRAM), mount.path)
    assert [job.run_command("write", 0, MIB), job.run_command("sync")] == [0, 0]
    with pause_process(mount.process.pid):
        time.sleep(5)
    assert [job.run_command("write", MIB, MIB), job.wait_for_exit()] == [0, 0]
    assert (mount.path / "new").read_bytes() == b"x" * 2 * MIB


@pytest.mark.parametrize("is_traced", [True, False])
def test_append_to_a_log_after_a_lost_write(
        cluster: Cluster, tmp_path: Path, is_traced: bool) -> None:
    mount = cluster.mount(launcher=[] if is_traced else UNTRACING_LAUNCHER)
    source = PROGRAM.replace("O_RDWR | O_CREAT", "O_WRONLY | O_APPEND | O_CREAT")
    job = Job(cluster, compile_program(tmp_path, source), mount.path)
    assert job.run_command("write_log", 0, 4096) == 5
    with pause_process(mount.process.pid):
        time.sleep(5)
    time.sleep(2)
    print("RESULT append, exit status:", is_traced, job.run_command("write_log", 0, 4096),
          job.wait_for_exit())


@pytest.mark.parametrize("repair", ["same_rank", "other_mount", "accept_loss", "restart"])
def test_repair_of_a_refused_overwrite(cluster: Cluster, tmp_path: Path, repair: str) -> None:
    directory, other_path = cluster.mount().path, cluster.mount().path / "new"
    set_quota(cluster, MIB)
    job = Job(cluster, compile_program(tmp_path, PROGRAM), directory)
    job.run_command("write", MIB // 2, 2 * MIB)
    set_quota(cluster, 100 * MIB)
    expected = b"a" * (MIB // 2) + b"x" * 2 * MIB
    if repair == "restart":
        cluster.kill_nodes("mds0", "ds0", "ds1")
        cluster.start_nodes(["mds0", "ds0", "ds1"])
        cluster.wait_until_healthy()
    if repair == "same_rank":
        job.run_command("write", MIB // 2, 2 * MIB)
    elif repair == "accept_loss":
        cluster.run_command("accept-loss", "/new")
        expected = b"a" * MIB
    else:
        with open(other_path, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"x" * 4096, MIB // 2)
            os.fsync(file.fileno())
            assert os.pread(file.fileno(), MIB // 2 + 4096, 0) == expected[:MIB // 2 + 4096]
            os.pwrite(file.fileno(), b"x" * 2 * MIB, MIB // 2)
    assert job.wait_for_exit() == 0
    assert other_path.read_bytes() == (directory / "new").read_bytes() == expected


@pytest.mark.parametrize("fault", ["none", "outage", "pauses"])
def test_blocked_drain_fails(cluster: Cluster, fault: str) -> None:
    """Two mirrors do not fit on the remaining server."""
    start_time = time.monotonic()
    drain = cluster.start_command("drain", "ds1", "--wait")
    cluster.wait_for_server_state("ds1", "draining")
    if fault == "outage":
        cluster.kill_nodes("mds0")
        time.sleep(6)
        cluster.start_node("mds0")
    while fault == "pauses" and drain.poll() is None and time.monotonic() - start_time < 60:
        with pause_process(cluster.get_pid("mds0")):
            time.sleep(0.8)
        time.sleep(0.1)
    try:
        assert drain.wait(30) != 0
    except subprocess.TimeoutExpired:
        pytest.fail("the blocked drain has not failed")
    assert "cannot proceed" in cluster.get_client_log_path("drain").read_text()
    print("RESULT seconds until the drain fails:", fault, round(time.monotonic() - start_time, 1))


def test_library_reads_into_untouched_buffers(cluster: Cluster) -> None:
    subprocess.run([sys.executable, "-c", TRANSFER_UNTOUCHED_BUFFERS,
                    LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so"], env=cluster.environment,
                   check=True)
