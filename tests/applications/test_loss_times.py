"""A loss has the time of its write call: only what began later cures it."""

import contextlib
import errno
import os
from collections.abc import Callable, Iterator
from subprocess import Popen

import pytest

from applications.evictions import resume_mount, stop_and_evict_mount
from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import expect_error, open_descriptor
from applications.test_loss_states import RANK_ENVIRONMENT, get_states
from applications.test_lost_checkpoints import write_bytes_at
from applications.test_rewrite_recognition import rename_and_read
from support.cluster import Cluster

TAKE_LOCK = "fcntl.flock(descriptor, fcntl.LOCK_SH)"


@pytest.fixture
def machines(start_cluster: Callable[..., Cluster]) -> Machines:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="60s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    return machines


def reconnect_mount(machines: Machines) -> None:
    resume_mount(machines.mounts[0])
    os.mknod(machines.paths[0] / "probe")
    os.unlink(machines.paths[0] / "probe")


@contextlib.contextmanager
def start_evicted_rank(machines: Machines, *statements: str, name: str = "new") -> Iterator[Popen]:
    """The rank has the file open on mount 0, which stays stopped until write_and_close()."""
    with start_interpreter(machines.paths[0] / name, env=RANK_ENVIRONMENT) as rank:
        execute_successfully(rank, "pass", *statements)
        stop_and_evict_mount(machines.cluster, machines.mounts[0])
        try:
            yield rank
        finally:
            resume_mount(machines.mounts[0])


def write_and_close(machines: Machines, rank: Popen, offset: int, is_refused: bool) -> bool:
    """Returns True if the write is saved. `is_refused` needs a rank with a lock."""
    resume_mount(machines.mounts[0])
    if is_refused:
        reconnect_mount(machines)
    results = [execute_line(rank, f"os.pwrite(descriptor, b'head', {offset})"),
               execute_line(rank, "os.close(descriptor)")]
    assert results[0] == "EIO" or not is_refused
    return results == ["ok", "ok"]


@pytest.mark.parametrize("is_refused", [False, True], ids=["lost", "refused"])
@pytest.mark.parametrize("has_fill_values", [False, True], ids=["truncate", "fill"])
def test_write_after_the_eviction_is_not_cured_by_earlier_calls(
        machines: Machines, is_refused: bool, has_fill_values: bool) -> None:
    path = machines.paths[1] / "new"
    with start_evicted_rank(machines, TAKE_LOCK if is_refused else "pass") as rank:
        if has_fill_values:
            write_bytes_at(path, 0, b"FILLFILL")
        else:
            os.truncate(path, 0)
        write_bytes_at(path, 4, b"tail")
        is_saved = write_and_close(machines, rank, 0, is_refused)
    assert rename_and_read(machines) == (b"headtail" if is_saved else b"old")


@pytest.mark.parametrize("is_truncated", [False, True])
@pytest.mark.parametrize("is_reconnected", [False, True])
@pytest.mark.parametrize("source", ["step/ranks/new", "step"])
def test_writer_that_was_evicted_before_a_rewrite_and_a_rename_marks_nothing(
        machines: Machines, is_truncated: bool, is_reconnected: bool, source: str) -> None:
    root = machines.paths[1]
    (root / "step/ranks").mkdir(parents=True)
    with start_evicted_rank(machines, TAKE_LOCK, name="step/ranks/new") as rank:
        if is_reconnected:
            reconnect_mount(machines)
        with open(root / "step/ranks/new", "wb" if is_truncated else "r+b") as file:
            file.write(b"requeued")
        os.rename(root / source, root / "final")
        write_and_close(machines, rank, 100, is_refused=True)
    name = "step/ranks/new".replace(source, "final")
    assert get_states(machines, name) == (False, False)
    assert (root / name).read_bytes() == b"requeued"


@needs_shared_mappings
@pytest.mark.parametrize("has_saved_store", [False, True])
def test_lost_store_hides_the_bytes_that_its_page_has_had(machines: Machines,
                                                          has_saved_store: bool) -> None:
    with (start_interpreter(machines.paths[0] / "new") as program,
          open_descriptor(machines.paths[1] / "new") as descriptor):
        execute_successfully(program, "os.write(descriptor, b'a' * 8192); os.fsync(descriptor)",
                             "import mmap; mapping = mmap.mmap(descriptor, 8192)",
                             "mapping[:3] = b'one'; mapping.flush()" if has_saved_store else "pass",
                             "mapping[:3] = b'two'")
        os.pwrite(descriptor, b"other", 100)
        os.fsync(descriptor)
        if execute_line(program, "mapping.flush()") == "ok":  # The kernel has written it earlier.
            assert os.pread(descriptor, 3, 0) == b"two"
        else:
            with expect_error(errno.EIO):
                os.pread(descriptor, 3, 0)
        assert os.pread(descriptor, 5, 100) == b"other"


@pytest.mark.parametrize("is_tail", [False, True], ids=["update", "seek_end"])
@pytest.mark.parametrize("is_written_before_report", [False, True])
def test_write_that_depends_on_a_lost_one_does_not_cure_it(machines: Machines, is_tail: bool,
                                                           is_written_before_report: bool) -> None:
    path = machines.paths[1] / "new"
    path.write_bytes(b"head" if is_tail else b"head........")
    with (start_evicted_rank(machines, "os.pwrite(descriptor, b'AAAA', 4)") as rank,
          open_descriptor(path) as descriptor):
        offset = os.lseek(descriptor, 0, os.SEEK_END) if is_tail else 4
        content = os.pread(descriptor, 4, offset) + b"BBBB"
        if is_written_before_report:
            os.pwrite(descriptor, content, offset)
            os.fsync(descriptor)
        resume_mount(machines.mounts[0])
        is_saved = execute_line(rank, "os.close(descriptor)") == "ok"  # By its age.
        os.pwrite(descriptor, content, offset)
    assert rename_and_read(machines) == (b"headAAAABBBB" if is_saved else b"old")


def test_truncate_by_a_surviving_rank_lets_no_header_pass(machines: Machines) -> None:
    path = machines.paths[1] / "new"
    path.write_bytes(b"head")
    with open_descriptor(path, os.O_WRONLY) as survivor, start_evicted_rank(machines):
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            os.ftruncate(survivor, 4)
            os.pwrite(descriptor, b"HEAD", 0)
        assert rename_and_read(machines) == b"old"
