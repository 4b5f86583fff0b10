"""Known issues: holes of a crashed writer's file that `cp` copies as zeros."""

import signal
from pathlib import Path

import pytest

from applications.machines import Machines
from applications.test_lost_checkpoints import interrupt_writer, write_bytes_at


@pytest.fixture
def machines(start_cluster) -> Machines:
    """The file "new" has a lost write of 4 bytes, followed by 4 saved bytes."""
    machines = Machines(start_cluster(lease="3s"), 2)
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(machines.paths[1] / "new", 4, b"tail")
    return machines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="overwrites reduce hole_bytes to 0")
def test_copy_of_a_crashed_writers_hole_fails_after_an_overwrite(machines: Machines) -> None:
    write_bytes_at(machines.paths[1] / "new", 4, b"TAIL")
    assert machines.run_command("cp", "new", "copy", mount_index=1, check=False).returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="cp uses only read() if st_blocks covers the size")
def test_copy_of_a_small_hole_to_another_file_system_fails(machines: Machines,
                                                           work_directory: Path) -> None:
    result = machines.run_command("cp", "new", work_directory / "copy", mount_index=1, check=False)
    assert result.returncode != 0
