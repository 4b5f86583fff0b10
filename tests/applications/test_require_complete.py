"""Below require_complete, no descriptor reads a file that may lack writes, under any name."""

import errno
import mmap
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import expect_error, open_descriptor
from applications.test_loss_states import REQUIRE_COMPLETE, get_states
from applications.test_lost_checkpoints import write_bytes_at
from applications.test_unchecked_writes import get_attributes
from support.cluster import Cluster
from support.processes import pause_process, wait_until

NAME = "runs/step/ranks/file"
OVERWRITE = "os.pwrite(descriptor, b'HEAD', 0); os.fsync(descriptor)"


@pytest.fixture
def machines(start_cluster: Callable[..., Cluster]) -> Machines:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="3s"), 2)
    (machines.paths[1] / NAME).parent.mkdir(parents=True)
    os.setxattr(machines.paths[1] / "runs", REQUIRE_COMPLETE, b"1")
    (machines.paths[1] / NAME).write_bytes(b"headtail")
    wait_until_closed(machines)
    return machines


@pytest.fixture
def path(machines: Machines) -> Path:
    return machines.paths[1] / NAME


def wait_until_closed(machines: Machines) -> None:
    wait_until(lambda: get_attributes(machines, NAME)["open_transaction_count"] == 0,
               "the file has no writable layout")


def crash_after(machines: Machines, statement: str) -> None:
    """A program opens the file on mount 0 with O_RDWR, and executes `statement`."""
    with start_interpreter(machines.paths[0] / NAME) as program:
        execute_successfully(program, statement)
        machines.mounts[0].process.kill()
        machines.mounts[0].process.wait()


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["read_only", "read_write"])
@pytest.mark.parametrize("is_opened_first", [False, True])
def test_no_descriptor_reads_from_the_moment_of_a_crash(machines: Machines, path: Path, flags: int,
                                                        is_opened_first: bool) -> None:
    with open_descriptor(path, flags if is_opened_first else os.O_PATH) as descriptor:
        assert not is_opened_first or os.pread(descriptor, 99, 0) == b"headtail"
        crash_after(machines, OVERWRITE)
        with expect_error(errno.EIO):
            if is_opened_first:
                os.pread(descriptor, 99, 0)
            else:
                with open_descriptor(path, flags) as later_descriptor:
                    os.pread(later_descriptor, 99, 0)


def test_file_of_a_living_writer_is_readable(machines: Machines, path: Path) -> None:
    with start_interpreter(machines.paths[0] / NAME) as program:
        execute_successfully(program, OVERWRITE)
        for flags in (os.O_RDONLY, os.O_RDWR):
            with open_descriptor(path, flags) as descriptor:
                assert os.pread(descriptor, 99, 0) == b"HEADtail"


def test_requeued_job_reads_back_only_what_it_has_written(machines: Machines, path: Path) -> None:
    crash_after(machines, OVERWRITE)
    wait_until_closed(machines)
    with open_descriptor(path, os.O_RDWR) as descriptor:
        os.pwrite(descriptor, b"new", 2)
        assert os.pread(descriptor, 3, 2) == b"new"
        for offset in (1, 3, 8):
            with expect_error(errno.EIO):
                os.pread(descriptor, 3, offset)
        os.pwrite(descriptor, b"requeued job", 0)
        assert os.pread(descriptor, 99, 0) == b"requeued job"
    assert path.read_bytes() == b"requeued job"


def test_marked_file_gets_no_new_name(machines: Machines, path: Path) -> None:
    root = machines.paths[1]
    crash_after(machines, OVERWRITE)
    with expect_error(errno.EIO):
        os.link(path, root / "archived")
    for name in ("runs/step", "runs"):
        with expect_error(errno.EIO):
            os.rename(root / name, root / "archived")
    assert f'"/{NAME}"' in machines.cluster.get_client_log_path("mount1").read_text()


@pytest.mark.parametrize("is_removed_after_eviction", [False, True])
def test_restriction_outlasts_the_name_below_require_complete(
        machines: Machines, path: Path, is_removed_after_eviction: bool) -> None:
    archived_path = machines.paths[1] / "archived"
    os.link(path, archived_path)
    crash_after(machines, OVERWRITE)
    if is_removed_after_eviction:
        wait_until_closed(machines)
    path.unlink()
    with expect_error(errno.EIO):
        archived_path.read_bytes()
    machines.cluster.run_command("accept-loss", "/archived")
    assert archived_path.read_bytes() == b"HEADtail"
    assert os.getxattr(archived_path, REQUIRE_COMPLETE) == b"0"


def test_crash_of_a_reader_with_a_writable_descriptor_marks_nothing(machines: Machines,
                                                                    path: Path) -> None:
    crash_after(machines, "assert os.read(descriptor, 99) == b'headtail'")
    assert path.read_bytes() == b"headtail"
    wait_until_closed(machines)
    write_bytes_at(path, 4, b"TAIL")
    assert get_states(machines, NAME) == (False, False)
    assert path.read_bytes() == b"headTAIL"


@pytest.mark.parametrize("statement", [
    "os.pwrite(descriptor, b'H', 0)", "os.ftruncate(descriptor, 4)",
    "os.posix_fallocate(descriptor, 0, 99)",
    pytest.param(f"import mmap; mapping = mmap.mmap(descriptor, 8, {mmap.MAP_SHARED}); "
                 "mapping[0] = 1", marks=needs_shared_mappings),
], ids=["write", "truncate", "allocate", "store"])
def test_first_change_through_a_readers_descriptor_lets_a_crash_mark_the_file(
        machines: Machines, statement: str) -> None:
    crash_after(machines, statement)
    wait_until_closed(machines)
    assert get_states(machines, NAME) == (False, True)


@pytest.mark.parametrize("is_written_first", [False, True])
def test_rank_that_crashes_before_its_first_write_marks_what_the_others_write(
        machines: Machines, path: Path, is_written_first: bool) -> None:
    with start_interpreter(machines.paths[0] / NAME) as rank, start_interpreter(path) as survivor:
        execute_successfully(rank, "pass")
        execute_successfully(survivor, OVERWRITE if is_written_first else "pass")
        machines.mounts[0].process.kill()
        wait_until(lambda: get_attributes(machines, NAME)["open_transaction_count"] == 1,
                   "mount 0 is evicted")
        execute_successfully(survivor, "pass" if is_written_first else OVERWRITE)
    assert get_states(machines, NAME) == (False, True)


@pytest.mark.parametrize("is_link", [False, True])
def test_new_name_for_a_log_does_not_wait_for_its_paused_appender(
        start_cluster: Callable[..., Cluster], is_link: bool) -> None:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="60s"), 2)
    root = machines.paths[1]
    (root / NAME).parent.mkdir(parents=True)
    with start_interpreter(os.devnull) as program:
        execute_successfully(program, f"log = os.open('{machines.paths[0] / NAME}', "
                                      "os.O_WRONLY | os.O_CREAT | os.O_APPEND)",
                             "os.write(log, b'line')")
        with pause_process(machines.mounts[0].process.pid):
            if is_link:
                os.link(root / NAME, root / "archived")
            else:
                os.rename(root / "runs", root / "archived")
        execute_successfully(program, "os.write(log, b'line'); os.close(log)")
    name = "archived" if is_link else NAME.replace("runs", "archived")
    assert get_attributes(machines, name)["lost_transaction_count"] == 0
