"""Cases in which a program still gets no error for unsaved writes, or a needless one, or hangs."""

import contextlib
import signal
import subprocess

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.mpi_jobs import CHECKPOINT_NAME, make_mpi_command
from applications.test_unchecked_writes import SHAPE, start_unsynced_job, wait_for_lost_transaction
from support.processes import pause_process


@pytest.fixture
def machines(start_cluster) -> Machines:
    return Machines(start_cluster(lease="3s"), 2)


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


@needs_shared_mappings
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
