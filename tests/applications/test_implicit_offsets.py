"""Neither an append nor a truncate takes its offset from an outdated size."""

import contextlib
import ctypes
import errno
import mmap
import os
import signal
from collections.abc import Callable

import pytest

from applications import io_uring
from applications.interpreter import execute_successfully, send_line, start_interpreter
from applications.scenarios.sizes import RWF_NOAPPEND
from applications.system_calls import expect_error, open_descriptor, submit_aio_writes
from applications.test_hidden_flags import needs_io_uring, write_through_ring
from applications.test_mount_consistency import LEASE_SECONDS, expire_lease, start_program
from applications.test_request_counts import needs_tracing
from applications.test_signals import pause_servers, wait_until_blocked
from support.cluster import Cluster
from support.kernel import KERNEL_VERSION
from support.mount import NEW_PID_NAMESPACE, needs_root
from support.processes import wait_until

launchers = pytest.mark.parametrize("launcher", [
    pytest.param((), id="traced"),
    pytest.param(NEW_PID_NAMESPACE, id="unidentified", marks=needs_root)])


def append_record(descriptor: int, record: bytes) -> None:
    assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == len(record)
    os.fsync(descriptor)


def test_append_after_a_lost_lease(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(lease=f"{LEASE_SECONDS}s")
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    with open_descriptor(mount.path / "file") as descriptor:
        append_record(descriptor, b"first ")
        expire_lease(mount)
        with open_descriptor(other_path) as other_descriptor:
            append_record(other_descriptor, b"second ")
        append_record(descriptor, b"third")
    assert other_path.read_bytes() == b"first second third"


@launchers
def test_append_after_a_truncate_of_another_machine(cluster: Cluster,
                                                    launcher: tuple[str, ...]) -> None:
    first, second = cluster.mount(launcher=launcher).path, cluster.mount().path
    for name in map(str, range(40)):
        with open_descriptor(first / name) as descriptor:
            append_record(descriptor, b"first second ")
            os.truncate(second / name, len(b"first "))
            append_record(descriptor, b"third")
        assert (second / name).read_bytes() == b"first third"


def test_append_after_a_killed_call(start_cluster: Callable[..., Cluster]) -> None:
    """The kernel never gets the size in the reply to that call."""
    cluster = start_cluster(lease="60s")
    path, other_path = [cluster.mount().path / "file" for _ in range(2)]
    with open_descriptor(path) as descriptor, open_descriptor(other_path) as other_descriptor:
        append_record(descriptor, b"first ")
        with start_interpreter(path) as victim:
            execute_successfully(victim, "pass")
            append_record(other_descriptor, b"second ")
            with pause_servers(cluster, "mds"):
                send_line(victim, "os.utime(descriptor)")
                wait_until_blocked(victim)
                victim.send_signal(signal.SIGKILL)
                victim.wait()
        path.with_name("marker").mkdir()  # Its reply follows that of the killed call.
        append_record(descriptor, b"third")
    assert other_path.read_bytes() == b"first second third"


@launchers
def test_failed_asynchronous_write_truncates_nothing(cluster: Cluster,
                                                     launcher: tuple[str, ...]) -> None:
    """The write fails within the kernel, which then truncates the file to its cached size."""
    path, other_path = cluster.mount(launcher=launcher).path / "file", cluster.mount().path / "file"
    with (open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor,
          mmap.mmap(-1, mmap.PAGESIZE) as page):
        other_path.write_bytes(b"saved")
        buffer = (ctypes.c_char * mmap.PAGESIZE).from_buffer(page)
        assert ctypes.CDLL(None).mprotect(buffer, mmap.PAGESIZE, 0) == 0
        assert submit_aio_writes(descriptor, [(buffer, 0, 0)]) == [-errno.EFAULT]
        del buffer
        assert other_path.read_bytes() == b"saved"
        os.ftruncate(descriptor, 2)
        assert other_path.read_bytes() == b"sa"


@launchers
def test_truncate_to_an_outdated_size(cluster: Cluster, launcher: tuple[str, ...]) -> None:
    path, other_path = cluster.mount(launcher=launcher).path / "file", cluster.mount().path / "file"
    with open_descriptor(path) as descriptor, open_descriptor(other_path) as writer:
        os.ftruncate(descriptor, 0)
        os.write(writer, b"uncommitted")
        os.ftruncate(descriptor, 0)  # Python repeats the call after EINTR.
    assert other_path.read_bytes() == b""


def test_refused_open_does_not_truncate_a_running_program(cluster: Cluster) -> None:
    path = cluster.mount().path / "program"
    with start_program(path) as process:
        size = path.stat().st_size
        with expect_error(errno.ETXTBSY):
            os.open(path, os.O_RDONLY | os.O_TRUNC)
        assert path.stat().st_size == size
        process.communicate()
    os.close(os.open(path, os.O_RDONLY | os.O_TRUNC))
    assert path.stat().st_size == 0


def append_in_long_submission(descriptor: int, record: bytes) -> None:
    """The mount does not read the flags of so many control blocks for each request."""
    writes = [(record, 0, os.RWF_APPEND)] + [(b"", 0, 0)] * 1024
    while (result := submit_aio_writes(descriptor, writes)[0]) == -errno.EINTR:
        pass
    assert result == len(record)


def append_through_ring(descriptor: int, record: bytes) -> None:
    assert write_through_ring(descriptor, record, 0, os.RWF_APPEND) == len(record)


@pytest.mark.parametrize("append", [
    pytest.param(append_in_long_submission, id="aio", marks=needs_tracing),
    pytest.param(append_through_ring, id="io_uring", marks=[
        needs_io_uring, needs_tracing,
        pytest.mark.skipif(KERNEL_VERSION < (6, 12), reason="the mount may not read the ring")])])
def test_hidden_append_skips_a_hole(cluster: Cluster, append: Callable[[int, bytes], None]) -> None:
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    with open_descriptor(path) as descriptor:
        os.truncate(other_path, 10)
        append(descriptor, b"record")
    assert other_path.read_bytes() == bytes(10) + b"record"


@needs_io_uring
@needs_tracing
@pytest.mark.skipif(KERNEL_VERSION < (6, 12), reason="the mount may not read the ring")
def test_hidden_no_append_flag_at_an_outdated_size(cluster: Cluster) -> None:
    path, other_path = [cluster.mount().path / "file" for _ in range(2)]
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
        other_path.write_bytes(b"saved")
        with expect_error(errno.EOPNOTSUPP):
            write_through_ring(descriptor, b"S", 0, RWF_NOAPPEND)
        assert write_through_ring(descriptor, b" appended", 0) == len(b" appended")
    assert other_path.read_bytes() == b"saved appended"


@needs_io_uring
@needs_tracing
def test_unused_truncating_descriptor_blocks_no_hidden_overwrite(cluster: Cluster) -> None:
    path = cluster.mount().path / "file"
    path.write_bytes(b"previous")

    def try_overwrite() -> int:
        with contextlib.suppress(InterruptedError):
            return io_uring.write_through_ring(descriptor, b"new", 0)
        return 0

    with open_descriptor(path, os.O_WRONLY | os.O_TRUNC), open_descriptor(path) as descriptor:
        os.write(descriptor, b"old header")
        wait_until(try_overwrite, "the overwrite succeeds", timeout=20)
    assert path.read_bytes() == b"new header"
