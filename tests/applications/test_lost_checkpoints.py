"""A file with lost writes replaces no good checkpoint, and a loss damages no later one."""

import contextlib
import errno
import fcntl
import os
import shutil
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import expect_error, open_descriptor
from applications.test_unchecked_writes import (get_attributes, lose_write,
                                                wait_for_lost_transaction)
from support.build import LIBRARY_BUILD_DIRECTORY
from support.processes import pause_process
from support.users import needs_root

OLD_CONTENT = b"old checkpoint"


@pytest.fixture
def machines(start_cluster) -> Machines:
    machines = Machines(start_cluster(lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(OLD_CONTENT)
    return machines


def write_bytes_at(path: Path, offset: int, data: bytes) -> None:
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        os.pwrite(descriptor, data, offset)


@contextlib.contextmanager
def interrupt_writer(machines: Machines, signal_number: int, offset: int = 0) -> Iterator[None]:
    """Signals the first mount after a write of 4 bytes to "new", and waits for the lease's end.

    A stopped mount resumes after the context, and has then sent its report.
    """
    mount_pid = machines.mounts[0].process.pid
    with start_interpreter(machines.paths[0] / "new") as writer:
        try:
            execute_successfully(writer, f"os.pwrite(descriptor, b'LOST', {offset}); "
                                 f"os.kill({mount_pid}, {int(signal_number)})")
            wait_for_lost_transaction(machines, "new")
            yield
        finally:
            machines.mounts[0].process.send_signal(signal.SIGCONT)
        execute_line(writer, "os.close(descriptor)")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM],
                         ids=["crashed", "stopped", "terminated"])
def test_file_of_a_silent_writer_replaces_no_other_file(machines: Machines,
                                                        signal_number: int) -> None:
    root = machines.paths[1]
    with interrupt_writer(machines, signal_number):
        write_bytes_at(root / "new", 4, b"tail")
        machines.cluster.kill_nodes(machines.cluster.get_active_metadata_server())
        with expect_error(errno.EIO):
            os.rename(root / "new", root / "state")
        with expect_error(errno.EIO):
            shutil.move(root / "new", root / "state")
        assert (root / "state").read_bytes() == OLD_CONTENT
        assert (root / "new").read_bytes().endswith(b"tail")
        os.rename(root / "new", root / "unused_name")
        machines.cluster.run_command("accept-loss", "/unused_name")
        os.rename(root / "unused_name", root / "state")


def test_restarted_job_may_rewrite_the_file_in_place(machines: Machines) -> None:
    root = machines.paths[1]
    with interrupt_writer(machines, signal.SIGKILL):
        for _ in range(2):
            write_bytes_at(root / "new", 4, b"tail")
        with expect_error(errno.EIO):
            os.rename(root / "new", root / "state")
        write_bytes_at(root / "new", 0, b"head")
        os.rename(root / "new", root / "state")
    assert (root / "state").read_bytes() == b"headtail"


def test_stopped_mount_that_lost_nothing_keeps_its_file_usable(machines: Machines) -> None:
    root = machines.paths[0]
    with start_interpreter(root / "new") as writer:
        execute_successfully(writer, "os.write(descriptor, b'saved'); os.fsync(descriptor)")
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "new")
        os.rename(root / "new", root / "state")
    assert (root / "state").read_bytes() == b"saved"


def test_lost_tail_is_an_error_and_not_the_end_of_the_file(machines: Machines) -> None:
    root = machines.paths[1]
    (root / "new").write_bytes(b"h" * 4096)
    lose_write(machines, "new", 4096, "LOST")
    with open_descriptor(root / "new", os.O_RDONLY) as descriptor:
        assert os.read(descriptor, 9999) == b"h" * 4096
        with expect_error(errno.EIO):
            os.read(descriptor, 9999)
    for command in [("cp", "new", "copy"), ("cat", "new"),
                    (sys.executable, "-c", "import shutil; shutil.move('new', 'state')")]:
        result = machines.run_command(*command, mount_index=1, check=False)
        assert result.returncode != 0 and os.strerror(errno.EIO) in result.stderr, command
    assert (root / "state").read_bytes() == OLD_CONTENT


def test_lost_overwrite_does_not_read_as_the_older_bytes(machines: Machines) -> None:
    path = machines.paths[1] / "new"
    path.write_bytes(b"headoldstail")
    with interrupt_writer(machines, signal.SIGSTOP, offset=4):
        pass
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        assert [os.pread(descriptor, 99, offset) for offset in (0, 8)] == [b"head", b"tail"]
        with expect_error(errno.EIO):
            os.pread(descriptor, 99, 4)
    machines.cluster.run_command("accept-loss", "/new")
    assert path.read_bytes() == b"headoldstail"


def test_late_mark_spares_a_rewritten_file(machines: Machines) -> None:
    with interrupt_writer(machines, signal.SIGSTOP, offset=4):
        write_bytes_at(machines.paths[1] / "new", 0, b"all bytes are new")
    assert not get_attributes(machines, "new")["is_incomplete"]


@pytest.mark.parametrize("size", [0, 2, 4, 5])
def test_late_mark_spares_only_a_file_that_is_truncated_before_the_lost_write(
        machines: Machines, size: int) -> None:
    path = machines.paths[1] / "new"
    with interrupt_writer(machines, signal.SIGSTOP, offset=4):
        os.truncate(path, size)
        write_bytes_at(path, 10, b"tail")
    with expect_error(errno.EIO) if size > 4 else contextlib.nullcontext():
        assert path.read_bytes() == bytes(10) + b"tail"


@needs_shared_mappings
def test_stores_that_are_lost_with_a_lock_mark_the_file(machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
                             "os.ftruncate(descriptor, 4096)",
                             "import mmap; mapping = mmap.mmap(descriptor, 0)",
                             "mapping[:4] = b'LOST'")
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "new")
        assert execute_line(writer, "mapping.flush()") == "EIO"
    with expect_error(errno.EIO):
        os.rename(machines.paths[1] / "new", machines.paths[1] / "state")


def test_fsync_reports_the_loss_of_another_descriptor_once(machines: Machines) -> None:
    path = machines.paths[0] / "new"
    with start_interpreter(path) as observer:
        execute_successfully(observer, "reader = os.open(sys.argv[1], os.O_RDONLY)")
        with interrupt_writer(machines, signal.SIGSTOP):
            pass
        for name in ["descriptor", "reader"]:
            assert [execute_line(observer, f"os.fsync({name})") for _ in range(2)] == ["EIO", "ok"]


@needs_root
def test_descriptor_keeps_its_access_after_a_lease_expiry(machines: Machines) -> None:
    path = machines.paths[0] / "new"
    path.touch()
    path.chmod(0o666)
    with start_interpreter(path) as writer:
        execute_successfully(writer, "os.close(descriptor); os.setuid(1000)",
                             "descriptor = os.open(sys.argv[1], os.O_RDWR)")
        path.chmod(0)
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "new")
        assert execute_line(writer, "os.open(sys.argv[1], os.O_RDWR)") == "EACCES"
        execute_successfully(writer, "os.write(descriptor, b'saved'); os.fsync(descriptor)",
                             "assert os.pread(descriptor, 99, 0) == b'saved'")


def test_library_handle_outlives_the_lost_lock_of_another_handle(machines: Machines,
                                                                 work_directory: Path) -> None:
    with start_interpreter(work_directory / "unused", env=machines.environment) as client:
        execute_successfully(
            client, f"library = ctypes.CDLL('{LIBRARY_BUILD_DIRECTORY}/lib/libleasefs.so')",
            "client, holder, reader = [ctypes.c_void_p() for _ in range(3)]",
            "zero, buffer = ctypes.c_long(0), ctypes.create_string_buffer(3)",
            "assert library.leasefs_connect(None, ctypes.byref(client)) == 0",
            "for file in [holder, reader]: assert library.leasefs_open("
            "client, b'state', os.O_RDONLY, 0, None, ctypes.byref(file)) == 0",
            "assert library.leasefs_lock_range(holder, zero, zero, 1) == 0")
        with pause_process(client.pid), open_descriptor(machines.paths[1] / "state") as descriptor:
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
        execute_successfully(
            client, f"assert library.leasefs_pread(holder, buffer, 3, zero) == -{errno.EIO}",
            "assert library.leasefs_pread(reader, buffer, 3, zero) == 3",
            "assert library.leasefs_close(reader) == 0")
