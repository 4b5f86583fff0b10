"""A mount that stops for longer than its tickets last, under programs that ignore the stall."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

import netCDF4
import pytest

from applications.interpreter import (execute_line, execute_successfully, send_line,
                                      start_interpreter)
from applications.system_calls import open_descriptor, start_script
from support.cluster import Cluster
from support.mount import Mount
from support.processes import pause_process, wait_until

STALL_DURATION = 13  # Above the default lease.
LOG_WRITER = """
import time
with open(sys.argv[1], sys.argv[2], buffering=1) as log:
    for index in range(int(sys.argv[3])):
        print(index, file=log)
        time.sleep(0.2)
"""


@contextlib.contextmanager
def stall_mount(mount: Mount) -> Iterator[None]:
    """The body runs once the tickets of the mount have expired."""
    with pause_process(mount.process.pid):
        time.sleep(STALL_DURATION)
        yield


def write_dataset(path: Path) -> None:
    with netCDF4.Dataset(path, "w") as dataset:
        dataset.createDimension("x", 100_000)
        dataset.createVariable("t", "i4", ["x"])[:] = range(100_000)


def may_be_incomplete(cluster: Cluster, path: str) -> bool:
    return cluster.run_json_command("stat", path)["may_be_incomplete"]


def test_netcdf_reader_continues_after_a_stall(cluster: Cluster) -> None:
    mount, other_path = cluster.mount(), cluster.mount().path
    write_dataset(other_path / "input.nc")
    with start_interpreter("unrelated", cwd=mount.path) as notebook:
        execute_successfully(notebook, "import netCDF4; dataset = netCDF4.Dataset('input.nc')")
        with stall_mount(mount), open_descriptor(other_path / "input.nc") as descriptor:
            with pytest.raises(BlockingIOError):  # HDF5 holds a shared lock.
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        execute_successfully(
            notebook, "assert dataset['t'][:].tolist() == list(range(100_000))",
            "os.write(descriptor, b'data'); os.fsync(descriptor)",
            "netCDF4.Dataset('output.nc', 'w').close()",
            "subprocess.check_call(['mkdir', 'by_child'])", "dataset.close()")
    assert notebook.returncode == 0


@pytest.mark.parametrize("mode", ["w", "a"])
def test_log_is_complete_after_a_stall_during_which_it_was_read(cluster: Cluster,
                                                                mode: str) -> None:
    mount, other_path = cluster.mount(), cluster.mount().path
    (mount.path / "project/run").mkdir(parents=True)
    line_count = 25
    with start_script(LOG_WRITER, mount.path / "project/run/log", mode, str(line_count)) as writer:
        wait_until((other_path / "project/run/log").exists, "the log exists")
        time.sleep(1)
        with stall_mount(mount):
            end_time = time.monotonic() + STALL_DURATION
            while time.monotonic() < end_time:
                (other_path / "project/run/log").read_bytes()
                time.sleep(0.2)
            assert mode == "a" or may_be_incomplete(cluster, "/project/run/log")
    assert writer.returncode == 0
    assert not may_be_incomplete(cluster, "/project/run/log")
    (other_path / "project").rename(other_path / "old")
    assert (other_path / "old/run/log").read_text().split() == list(map(str, range(line_count)))


def test_conflicting_request_evicts_after_one_lease(start_cluster) -> None:
    cluster = start_cluster(lease="3s", eviction_timeout="10m")
    mount, other_path = cluster.mount(), cluster.mount().path
    with start_interpreter(mount.path / "file") as writer:
        execute_successfully(writer, "os.write(descriptor, b'lost write')")
        with pause_process(mount.process.pid):
            wait_until(lambda: may_be_incomplete(cluster, "/file"), "the writer is silent")
            start_time = time.monotonic()
            (other_path / "file").write_bytes(b"saved")
            assert time.monotonic() - start_time >= 3
            cluster.wait_for_status(lambda status: status["client_count"] == 1, "the lease ends")
        assert execute_line(writer, "os.write(descriptor, b'late'); os.fsync(descriptor)") == "EIO"
    assert (mount.path / "file").read_bytes() == b"saved"


def test_lease_ends_after_the_eviction_timeout(start_cluster) -> None:
    cluster = start_cluster(lease="2s", eviction_timeout="8s")
    mount = cluster.mount()
    with pause_process(mount.process.pid):
        start_time = time.monotonic()
        cluster.wait_for_status(lambda status: status["client_count"] == 0, "the lease ends")
        assert time.monotonic() - start_time >= 6


def test_eviction_timeout_below_the_lease_is_refused(start_cluster) -> None:
    cluster = start_cluster()
    result = cluster.run_command("metadata-server", "--eviction-timeout", "5s", "--config",
                                 cluster.directory / "mds0/config.toml", check=False)
    assert result.returncode != 0 and "eviction_timeout is 5 s" in result.stderr


def test_lost_shared_lock_stops_no_write_to_other_files(start_cluster) -> None:
    cluster = start_cluster(lease="3s")
    mount, other_path = cluster.mount(), cluster.mount().path
    with start_interpreter("input", cwd=mount.path) as holder:
        execute_successfully(holder, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
                             "fcntl.flock(descriptor, fcntl.LOCK_SH)",
                             "output = os.open('output', os.O_WRONLY | os.O_CREAT)")
        with pause_process(mount.process.pid), open_descriptor(other_path / "input") as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert execute_line(holder, "os.read(descriptor, 1)") == "EIO"
        assert execute_line(holder, "os.write(descriptor, b'stale')") == "EIO"
        execute_successfully(holder, "os.write(output, b'data'); os.fsync(output)",
                             "os.rename('output', 'result')",
                             "subprocess.check_call(['mkdir', 'by_child'])")
    assert (other_path / "result").read_bytes() == b"data"


@pytest.mark.parametrize("statement", [
    pytest.param("os.ftruncate(descriptor, 0)", id="truncate"),
    pytest.param("os.rename('file', 'renamed')", id="rename"),
    pytest.param("os.pread(descriptor, 4, 0)", id="read", marks=pytest.mark.xfail(
        reason="SYNCREAD has no request id, so a renewal cannot list it as abandoned"))])
def test_killed_program_evicts_nobody(start_cluster, statement: str) -> None:
    cluster = start_cluster(lease="8s", eviction_timeout="120s")
    mount, other_path = cluster.mount(), cluster.mount().path
    with (start_interpreter("file", cwd=mount.path) as writer,
          start_interpreter("file", cwd=other_path) as requester):
        execute_successfully(requester, "pass")
        execute_successfully(writer, "os.write(descriptor, b'data')")
        with pause_process(mount.process.pid):
            send_line(requester, statement)
            time.sleep(0.5)
            requester.kill()
            time.sleep(10)
        execute_successfully(writer, "os.fsync(descriptor)")
    assert (other_path / "file").read_bytes() == b"data"


def test_read_only_mapping_evicts_nobody(start_cluster) -> None:
    cluster = start_cluster(lease="4s", eviction_timeout="120s")
    mount, other_path = cluster.mount(), cluster.mount().path
    with (start_interpreter("file", cwd=mount.path) as writer,
          start_interpreter("file", cwd=other_path) as other_writer):
        execute_successfully(writer, "pass")
        execute_successfully(other_writer, "os.write(descriptor, b'saved'); os.fsync(descriptor)")
        execute_successfully(writer, "os.pwrite(descriptor, b'S', 0)")
        with pause_process(mount.process.pid):
            execute_successfully(
                other_writer, "import mmap; reader = os.open('file', os.O_RDONLY)",
                "assert mmap.mmap(reader, 0, prot=mmap.PROT_READ)[1:] == b'aved'")
            time.sleep(5)
        execute_successfully(writer, "os.fsync(descriptor)")


def test_setting_a_modification_time_evicts_nobody(start_cluster) -> None:
    cluster = start_cluster(lease="3s", eviction_timeout="120s")
    mount, other_path = cluster.mount(), cluster.mount().path
    with start_interpreter("file", cwd=mount.path) as writer:
        execute_successfully(writer, "os.write(descriptor, b'data')")
        with pause_process(mount.process.pid):
            os.utime(other_path / "file", (1000, 1000))
        execute_successfully(writer, "os.fsync(descriptor)")
    assert (other_path / "file").read_bytes() == b"data"
