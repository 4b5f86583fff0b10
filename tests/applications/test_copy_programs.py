"""A crashed writer's file reads as its committed state, but replaces no good file."""

import signal
from pathlib import Path

import pytest

from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.test_lost_checkpoints import OLD_CONTENT, interrupt_writer, write_bytes_at
from applications.test_unchecked_writes import wait_for_lost_transaction
from support.build import BINARY


@pytest.fixture
def machines(start_cluster) -> Machines:
    machines = Machines(start_cluster(lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(OLD_CONTENT)
    return machines


@pytest.mark.parametrize("offset, write_count", [(4, 1), (1 << 20, 2)],
                         ids=["small_hole", "overwrite"])
def test_holes_of_a_crashed_writer_are_copied_except_over_a_file_by_get(
        machines: Machines, work_directory: Path, offset: int, write_count: int) -> None:
    root, local_path = machines.paths[1], work_directory / "local"
    local_path.write_bytes(OLD_CONTENT)
    with interrupt_writer(machines, signal.SIGKILL):
        for _ in range(write_count):
            write_bytes_at(root / "new", offset, b"t" * offset)
    for index, command in enumerate([("cp", "new"), (BINARY, "get", "/new")]):
        machines.run_command(*command, work_directory / f"copy{index}", mount_index=1)
        assert (work_directory / f"copy{index}").read_bytes() == bytes(offset) + b"t" * offset
    result = machines.run_command(BINARY, "get", "/new", local_path, mount_index=1, check=False)
    assert result.returncode != 0 and local_path.read_bytes() == OLD_CONTENT
    machines.cluster.run_command("accept-loss", "/new")
    machines.run_command(BINARY, "get", "/new", local_path, mount_index=1)


@pytest.mark.parametrize("offset, size, write_count",
                         [(1 << 20, 4, 1), (4, 1020, 1), (1 << 20, 1 << 20, 2)],
                         ids=["large_hole", "small_hole", "overwrite"])
def test_move_of_a_crashed_writers_holes_to_another_file_system_fails(
        machines: Machines, work_directory: Path, offset: int, size: int, write_count: int) -> None:
    root = machines.paths[1]
    with interrupt_writer(machines, signal.SIGKILL):
        for _ in range(write_count):
            write_bytes_at(root / "new", offset, b"t" * size)
    result = machines.run_command("mv", "new", work_directory / "moved", mount_index=1, check=False)
    assert result.returncode != 0 and (root / "new").exists()

    (root / "run").mkdir()
    (root / "run/complete").write_bytes(b"complete")
    (root / "new").rename(root / "run/new")
    assert machines.run_command("mv", "run", work_directory, mount_index=1, check=False).returncode
    assert [path.name for path in (root / "run").iterdir()] == ["new"]
    machines.run_command("ln", "run/new", "link", mount_index=1)
    machines.run_command("rm", "link", mount_index=1)
    machines.cluster.run_command("accept-loss", "/run/new")
    machines.run_command("mv", "run/new", work_directory / "moved", mount_index=1)


def test_log_of_a_crashed_writer_can_be_copied(machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "log") as writer:
        execute_successfully(writer, "os.write(descriptor, b'saved'); os.fsync(descriptor)")
        machines.mounts[0].process.kill()
        wait_for_lost_transaction(machines, "log")
    for program in ["cp", "rsync"]:
        machines.run_command(program, "log", program, mount_index=1)
        assert (machines.paths[1] / program).read_bytes() == b"saved"


def test_file_of_a_crashed_writer_without_holes_can_be_moved(machines: Machines,
                                                             work_directory: Path) -> None:
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(machines.paths[1] / "new", 0, b"t" * 10000)
    machines.run_command("mv", "new", work_directory / "moved", mount_index=1)
    assert (work_directory / "moved").read_bytes() == b"t" * 10000
