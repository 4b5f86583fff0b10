"""Cases in which a program still gets no error for unsaved writes, or a needless one, or hangs."""

import contextlib
import signal
import subprocess

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.mpi_jobs import CHECKPOINT_NAME, make_mpi_command
from applications.test_lost_checkpoints import interrupt_writer, write_bytes_at
from applications.test_unchecked_writes import (SHAPE, get_attributes, lose_write,
                                                start_unsynced_job, wait_for_lost_transaction)
from support.processes import pause_process


@pytest.fixture
def machines(start_cluster) -> Machines:
    return Machines(start_cluster(lease="3s"), 2)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the metadata server cannot tell a crashed writer from an idle one")
def test_copy_by_reads_of_a_file_with_a_crashed_writer_fails(machines: Machines) -> None:
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(machines.paths[1] / "new", 4, b"tail")
    result = machines.run_command("dd", "if=new", "of=copy", mount_index=1, check=False)
    assert result.returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the metadata server cannot tell a crashed writer from an idle one")
def test_copy_of_a_file_whose_crashed_writer_had_the_tail_fails(machines: Machines) -> None:
    (machines.paths[1] / "new").write_bytes(b"head")
    with interrupt_writer(machines, signal.SIGKILL, offset=4):
        pass
    assert machines.run_command("cp", "new", "copy", mount_index=1, check=False).returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="tar reads only the committed bytes, and never the end of the file")
def test_archive_of_a_file_with_a_lost_tail_fails(machines: Machines) -> None:
    (machines.paths[1] / "file").write_bytes(b"head")
    lose_write(machines, "file", 4, "LOST")
    result = machines.run_command("tar", "-cf", "archive", "file", mount_index=1, check=False)
    assert result.returncode != 0


def test_lost_lock_fails_the_other_readers_of_the_machine(machines: Machines) -> None:
    path = machines.paths[0] / "file"
    with start_interpreter(path) as holder, start_interpreter(path) as reader:
        execute_successfully(holder, "fcntl.flock(descriptor, fcntl.LOCK_SH)")
        execute_successfully(reader, "descriptor")  # Its open() must precede the loss.
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "file")
        # An fsync() without writes can return before the mount has noticed the expiry.
        assert execute_line(holder, "os.pread(descriptor, 1, 0)") == "EIO"
        assert execute_line(holder, "os.fsync(descriptor)") == "EIO"
        assert execute_line(reader, "os.pread(descriptor, 1, 0)") == "EIO"


def test_hdf5_job_does_not_succeed_if_a_write_fails_during_its_close(machines: Machines) -> None:
    """HDF5 1.10 may deadlock instead of failing."""
    machines.environment["STOPS_AT_HDF5_CLOSE"] = "1"
    command = make_mpi_command(machines, "write", 2, SHAPE, "hdf5", "independent")
    job = start_unsynced_job(machines, command, 0, signal.SIGSTOP)
    try:
        wait_for_lost_transaction(machines, f"{CHECKPOINT_NAME}.tmp")
    finally:
        machines.mounts[0].process.send_signal(signal.SIGCONT)
    try:
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(20)
        assert job.returncode != 0
    finally:
        job.terminate()  # mpirun then ends its ranks.
        job.wait()


def test_head_from_a_late_writer_is_no_rewrite(machines: Machines) -> None:
    with interrupt_writer(machines, signal.SIGKILL, offset=4):
        write_bytes_at(machines.paths[1] / "new", 0, b"head")
    assert get_attributes(machines, "new")["may_be_incomplete"]


@needs_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a store has no stamp by which to find the bytes that it replaced")
def test_lost_store_does_not_read_as_the_older_bytes(machines: Machines) -> None:
    (machines.paths[1] / "file").write_bytes(b"old")
    with start_interpreter(machines.paths[0] / "file") as writer:
        execute_successfully(writer, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
                             "import mmap; mapping = mmap.mmap(descriptor, 0)",
                             "mapping[:] = b'NEW'")
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "file")
        assert execute_line(writer, "mapping.flush()") == "EIO"
    assert machines.run_command("cat", "file", mount_index=1, check=False).returncode != 0
