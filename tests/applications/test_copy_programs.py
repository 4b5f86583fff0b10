"""Calls that would copy the holes of a crashed writer's file fail; its bytes stay readable."""

import errno
import os
import signal
from pathlib import Path

import pytest

from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.system_calls import expect_error, open_descriptor
from applications.test_lost_checkpoints import OLD_CONTENT, interrupt_writer, write_bytes_at
from applications.test_unchecked_writes import wait_for_lost_transaction
from support.build import BINARY


@pytest.fixture
def machines(start_cluster) -> Machines:
    machines = Machines(start_cluster(lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(OLD_CONTENT)
    return machines


def test_copy_of_a_file_with_a_crashed_writer_fails(machines: Machines) -> None:
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(machines.paths[1] / "new", 4, b"tail")
    assert machines.run_command("cp", "new", "copy", mount_index=1, check=False).returncode != 0


def test_holes_of_a_crashed_writer_are_copied_only_after_accept_loss(machines: Machines,
                                                                     work_directory: Path) -> None:
    root, local_path = machines.paths[1], work_directory / "local"
    local_path.write_bytes(OLD_CONTENT)
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(root / "new", 1 << 20, b"tail")
    commands = [("cp", "new", "copy"), ("cp", "new", work_directory / "copy"),
                (BINARY, "get", "/new", local_path), ("mv", "new", work_directory / "moved")]
    for command in commands:
        assert machines.run_command(*command, mount_index=1, check=False).returncode != 0, command
    with (open_descriptor(root / "new", os.O_RDONLY) as source,
          open_descriptor(root / "state", os.O_WRONLY) as target):
        with expect_error(errno.EIO):
            os.copy_file_range(source, target, 8)
        assert (root / "state").read_bytes() == local_path.read_bytes() == OLD_CONTENT
        assert (root / "new").read_bytes() == bytes(1 << 20) + b"tail"
        machines.cluster.run_command("accept-loss", "/new")
        assert os.copy_file_range(source, target, 8) == 8
    for command in commands:
        machines.run_command(*command, mount_index=1)


def test_log_of_a_crashed_writer_can_be_copied(machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "log") as writer:
        execute_successfully(writer, "os.write(descriptor, b'saved'); os.fsync(descriptor)")
        machines.mounts[0].process.kill()
        wait_for_lost_transaction(machines, "log")
    for program in ["cp", "rsync"]:
        machines.run_command(program, "log", program, mount_index=1)
        assert (machines.paths[1] / program).read_bytes() == b"saved"
