"""Cases in which a program still gets no error for unsaved writes."""

import signal

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.machines import Machines
from applications.test_lost_checkpoints import interrupt_writer, write_bytes_at
from applications.test_signals import pause_servers
from applications.test_unchecked_writes import lose_write


@pytest.fixture
def machines(start_cluster) -> Machines:
    return Machines(start_cluster(lease="3s"), 2)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="Linux does not pass syncfs() to a plain FUSE mount")
def test_syncfs_commits_the_writes(machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "file") as writer:
        execute_successfully(writer, "import ctypes",
                             "os.write(descriptor, b'head'); os.fsync(descriptor)")
        with pause_servers(machines.cluster, "ds"):  # No commit by age can hide the defect.
            result = execute_line(writer, "os.write(descriptor, b'tail'); "
                                  "ctypes.CDLL(None).syncfs(descriptor) == 0 or os.close(-1)")
            size = machines.cluster.run_json_command("stat", "/file")["size"]
    assert result != "ok" or size == 8


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the metadata server cannot tell a crashed writer from an idle one")
def test_copy_of_a_file_with_a_crashed_writer_fails(machines: Machines) -> None:
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(machines.paths[1] / "new", 4, b"tail")
    assert machines.run_command("cp", "new", "copy", mount_index=1, check=False).returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="tar reads only the committed bytes, and never the end of the file")
def test_archive_of_a_file_with_a_lost_tail_fails(machines: Machines) -> None:
    (machines.paths[1] / "file").write_bytes(b"head")
    lose_write(machines, "file", 4, "LOST")
    result = machines.run_command("tar", "-cf", "archive", "file", mount_index=1, check=False)
    assert result.returncode != 0
