"""On an incomplete file, exactly the bytes of the lost writes should be unreadable."""

import errno
import os
import signal
from collections.abc import Sequence
from pathlib import Path

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from applications.test_lost_checkpoints import interrupt_writer, write_bytes_at
from applications.test_unchecked_writes import wait_for_lost_transaction
from support.build import BINARY
from support.processes import pause_process

OFFSETS = range(0, 400, 2)
STRIDED_WRITES = f"[os.pwrite(descriptor, b'L', offset) for offset in {OFFSETS}]"


@pytest.fixture
def machines(start_cluster) -> Machines:
    return Machines(start_cluster(lease="3s"), 2)


def lose_transaction(machines: Machines, statement: str) -> None:
    mount_pid = machines.mounts[0].process.pid
    with start_interpreter(machines.paths[0] / "new") as writer:
        try:
            execute_successfully(writer, f"{statement}; os.kill({mount_pid}, {signal.SIGSTOP:d})")
            wait_for_lost_transaction(machines, "new")
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        assert execute_line(writer, "os.close(descriptor)") == "EIO"


def list_unreadable_offsets(machines: Machines) -> list[int]:
    offsets = []
    with open_descriptor(machines.paths[1] / "new", os.O_RDONLY) as descriptor:
        for offset in range(os.fstat(descriptor).st_size):
            try:
                os.pread(descriptor, 1, offset)
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                offsets.append(offset)
    return offsets


def test_each_of_many_lost_overwrites_is_unreadable(machines: Machines) -> None:
    (machines.paths[1] / "new").write_bytes(b"o" * OFFSETS.stop)
    lose_transaction(machines, STRIDED_WRITES)
    assert list_unreadable_offsets(machines) == list(OFFSETS)


@pytest.mark.parametrize("offsets", [
    pytest.param([row + column for row in range(5, 4000, 7) for column in range(3)], id="rows"),
    pytest.param([plane + row for plane in (2100, 0, 1000) for row in range(1, 900, 3)],
                 id="planes"),
    pytest.param(OFFSETS[::-1], id="descending"),
    pytest.param([index * 7919 % 5003 * 2 for index in range(3000)], id="scattered")])
def test_lost_pattern_is_unreadable_until_it_is_rewritten(machines: Machines,
                                                          offsets: Sequence[int]) -> None:
    path = machines.paths[1] / "new"
    path.write_bytes(b"o" * (max(offsets) + 10))
    lose_transaction(machines, f"[os.pwrite(descriptor, b'L', offset) for offset in {offsets}]")
    write_bytes_at(path, 100, b"n" * 50)
    machines.cluster.kill_nodes(machines.cluster.get_active_metadata_server())
    assert list_unreadable_offsets(machines) == sorted(set(offsets) - set(range(100, 150)))


def test_every_hole_of_an_incomplete_file_is_unreadable(machines: Machines) -> None:
    write_bytes_at(machines.paths[1] / "new", OFFSETS.stop, b"tail")
    lose_transaction(machines, STRIDED_WRITES)
    assert list_unreadable_offsets(machines) == list(range(OFFSETS.stop))


def test_lost_overwrite_late_in_a_transaction_is_unreadable(machines: Machines) -> None:
    path = machines.paths[1] / "new"
    path.write_bytes(b"o" * 100)
    lose_transaction(machines, f"other = os.open('{path}', os.O_WRONLY); "
                     "[os.pwrite(descriptor, b'L', offset) for offset in range(40)]; "
                     "os.pwrite(other, b's', 40); os.close(other); os.pwrite(descriptor, b'L', 40)")
    assert list_unreadable_offsets(machines) == list(range(41))


@needs_shared_mappings
@pytest.mark.parametrize("later_commit, expected_offsets", [
    (b"", [*range(8)]), (b"next", [0, 1, 2, 7])])
def test_lost_store_hides_its_page_except_for_later_commits(
        machines: Machines, later_commit: bytes, expected_offsets: list[int]) -> None:
    """The kernel does not tell which bytes of a page were stored."""
    (machines.paths[1] / "new").write_bytes(b"oldsolds")
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
                             "import mmap; mapping = mmap.mmap(descriptor, 0)",
                             "mapping[4:6] = b'LL'")
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "new")
            write_bytes_at(machines.paths[1] / "new", 3, later_commit)
        assert execute_line(writer, "mapping.flush()") == "EIO"
    assert list_unreadable_offsets(machines) == expected_offsets


@needs_shared_mappings
def test_store_after_a_lost_lock_hides_no_byte_of_the_next_holder(machines: Machines) -> None:
    (machines.paths[1] / "new").write_bytes(b"olds")
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
                             "import mmap; mapping = mmap.mmap(descriptor, 0)",
                             "assert mapping[:] == b'olds'")
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "new")
            write_bytes_at(machines.paths[1] / "new", 0, b"next")
        execute_successfully(writer, "mapping[:1] = b'L'")
        assert execute_line(writer, "mapping.flush()") == "EIO"
    assert list_unreadable_offsets(machines) == []


def test_dense_file_of_a_crashed_writer_can_be_copied(machines: Machines,
                                                      work_directory: Path) -> None:
    content = os.urandom(3_000_001)
    (machines.paths[1] / "new").write_bytes(content)
    with interrupt_writer(machines, signal.SIGKILL, offset=len(content)):
        pass
    for command in [("cp", "new"), (BINARY, "get", "/new")]:
        machines.run_command(*command, work_directory / "copy", mount_index=1)
        assert (work_directory / "copy").read_bytes().startswith(content)


@needs_shared_mappings
def test_lost_store_beside_another_commit_is_unreadable(machines: Machines) -> None:
    (machines.paths[1] / "new").write_bytes(b"olds")
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "import mmap; mapping = mmap.mmap(descriptor, 0)",
                             "mapping[:1] = b'L'")
        write_bytes_at(machines.paths[1] / "new", 3, b"S")
        is_saved = execute_line(writer, "mapping.flush()") == "ok"
    if is_saved:
        assert (machines.paths[1] / "new").read_bytes() == b"LldS"
    else:
        assert 0 in list_unreadable_offsets(machines)
