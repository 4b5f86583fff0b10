"""Holes of a crashed writer's file that its count of blocks does not show."""

import signal
from pathlib import Path

import pytest

from applications.machines import Machines
from applications.test_lost_checkpoints import interrupt_writer, write_bytes_at
from support.build import BINARY


@pytest.fixture
def machines(start_cluster) -> Machines:
    """The file "new" has a lost write of 4 bytes, followed by 4 saved bytes."""
    machines = Machines(start_cluster(lease="3s"), 2)
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(machines.paths[1] / "new", 4, b"tail")
    return machines


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="overwrites reduce hole_bytes to 0, and SEEK_HOLE sees only whole blocks")
def test_copy_of_a_crashed_writers_hole_fails_after_an_overwrite(machines: Machines) -> None:
    write_bytes_at(machines.paths[1] / "new", 4, b"TAIL")
    assert machines.run_command("cp", "new", "copy", mount_index=1, check=False).returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="cp uses only read() for a file below 1,024 bytes")
def test_copy_of_a_small_hole_to_another_file_system_fails(machines: Machines,
                                                           work_directory: Path) -> None:
    result = machines.run_command("cp", "new", work_directory / "copy", mount_index=1, check=False)
    assert result.returncode != 0


@pytest.mark.parametrize("offset, size, write_count", [(8, 1016, 1), (1 << 20, 1 << 20, 2)],
                         ids=["small_hole", "overwrite"])
def test_export_of_a_hole_in_a_larger_file_fails(machines: Machines, work_directory: Path,
                                                 offset: int, size: int, write_count: int) -> None:
    for _ in range(write_count):
        write_bytes_at(machines.paths[1] / "new", offset, b"t" * size)
    for command in [("cp", "new"), (BINARY, "get", "/new")]:
        result = machines.run_command(*command, work_directory / "copy", mount_index=1, check=False)
        assert result.returncode != 0, command
