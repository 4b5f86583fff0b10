"""A job that is requeued after the loss of a node, and uses no O_TRUNC, needs no operator."""

import mmap
import os
from collections.abc import Callable, Iterable

import pytest

from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from applications.test_rewrite_recognition import (crash_writer_mount, rename_and_read,
                                                   start_writer, wait_for_abort)
from applications.test_unchecked_writes import get_attributes, lose_write
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import pause_process, wait_until

PADDING_SIZE = 4096
same_messages = pytest.mark.xfail(strict=True, raises=AssertionError,
                                  reason="a history with a lost write sends the same messages")


@pytest.fixture
def machines(start_cluster: Callable[..., Cluster]) -> Machines:
    machines = Machines(start_cluster(data_servers=3, metadata_servers=1, lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    return machines


def write_padded_blocks(machines: Machines, indexes: Iterable[int], value: bytes) -> None:
    with open_descriptor(machines.paths[1] / "new", os.O_WRONLY | os.O_CREAT) as descriptor:
        for index in indexes:
            os.pwrite(descriptor, value * (MIB - PADDING_SIZE), index * MIB)


def crash_after(machines: Machines, statement: str) -> None:
    start_writer(machines)(statement)
    crash_writer_mount(machines)
    wait_for_abort(machines)


@pytest.mark.parametrize("skipped_index", [None, 1, 2], ids=["whole", "lost_block", "old_block"])
def test_padding_needs_no_rewrite_if_the_lost_writes_are_known(machines: Machines,
                                                               skipped_index: int | None) -> None:
    write_padded_blocks(machines, (0, 2), b"1")
    lose_write(machines, "new", MIB, "LOST", (3 * MIB, "LOST"))
    write_padded_blocks(machines, set(range(4)) - {skipped_index}, b"2")
    assert set(rename_and_read(machines)) == set(b"\0002" if skipped_index is None else b"old")


def test_hole_in_a_rewritten_file_may_be_the_block_of_a_crashed_writer(machines: Machines) -> None:
    write_padded_blocks(machines, (0, 2), b"1")
    crash_after(machines, f"os.pwrite(descriptor, b'LOST', {MIB})")
    write_padded_blocks(machines, (0, 2, 3), b"2")
    assert rename_and_read(machines) == b"old"


@pytest.mark.parametrize("is_opened_first", [False, True])
def test_killed_program_does_not_date_the_loss_of_another_file(
        start_cluster: Callable[..., Cluster], is_opened_first: bool) -> None:
    machines = Machines(start_cluster(data_servers=2, lease="6s", eviction_timeout="120s"), 2)
    root = machines.paths[1]
    (root / "state").write_bytes(b"old")
    open_file = f"file = os.open('{machines.paths[0]}/new', os.O_WRONLY | os.O_CREAT)"
    with (start_interpreter(machines.paths[0] / "log") as rank,
          start_interpreter(root / "log") as killed_program):
        execute_successfully(rank, open_file if is_opened_first else "pass")
        execute_successfully(killed_program, "os.write(descriptor, b'line')")
        killed_program.kill()
        wait_until(lambda: get_attributes(machines, "log")["lost_transaction_count"] > 0,
                   "the killed program's layout has ended")
        if is_opened_first:
            with open(root / "new", "r+b") as file:
                file.write(b"head")
        else:
            execute_successfully(rank, open_file, "os.write(file, b'head'); os.fsync(file)")
        with pause_process(machines.mounts[0].process.pid):
            assert rename_and_read(machines) == b"old"


def test_job_that_restarts_within_a_lease_of_a_power_loss_saves(
        start_cluster: Callable[..., Cluster]) -> None:
    machines = Machines(start_cluster(data_servers=2, lease="4s", eviction_timeout="120s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    path = machines.paths[1] / "new"
    with start_interpreter(path) as survivor:
        execute_successfully(survivor, "os.pwrite(descriptor, b'tail', 4)")
        start_writer(machines)("os.pwrite(descriptor, b'LOST', 0)")
        with pause_process(machines.mounts[0].process.pid):  # Its connections stay open.
            survivor.kill()
            wait_until(lambda: get_attributes(machines, "new")["lost_transaction_count"] > 0,
                       "the killed rank's layout has ended")
            with open(path, "r+b") as file:
                file.write(b"requeued job")
            assert rename_and_read(machines) == b"requeued job"


@pytest.mark.parametrize("is_truncated", [False, True])
def test_pointer_file_is_whole_once_it_is_rewritten_and_truncated(machines: Machines,
                                                                  is_truncated: bool) -> None:
    (machines.paths[1] / "new").write_bytes(b"step1")
    crash_after(machines, "pass")
    with open(machines.paths[1] / "new", "r+b") as file:
        file.write(b"step2")
        if is_truncated:  # As gfortran does after a sequential write.
            file.truncate()
    assert rename_and_read(machines) == (b"step2" if is_truncated else b"old")


@pytest.mark.parametrize("removes_file", [True, pytest.param(False, marks=same_messages)])
def test_padding_needs_no_rewrite_after_a_crash(machines: Machines, removes_file: bool) -> None:
    write_padded_blocks(machines, [0], b"1")
    crash_after(machines, "pass")
    if removes_file:
        (machines.paths[1] / "new").unlink()
    write_padded_blocks(machines, range(2), b"2")
    assert set(rename_and_read(machines)) == set(b"\0002")


@pytest.mark.parametrize("accepts_loss", [True, pytest.param(False, marks=same_messages)])
def test_output_that_is_truncated_to_its_checkpoint_is_whole(machines: Machines,
                                                             accepts_loss: bool) -> None:
    crash_after(machines, "os.write(descriptor, b'step1step2'); os.fsync(descriptor)")
    with open(machines.paths[1] / "new", "ab") as file:
        file.truncate(5)
        if accepts_loss:
            machines.cluster.run_command("accept-loss", "/new")
        file.write(b"STEP2")
    assert rename_and_read(machines) == b"step1STEP2"


@needs_shared_mappings
@same_messages
def test_stores_of_unchanged_bytes_count_as_a_rewrite(machines: Machines) -> None:
    (machines.paths[1] / "new").write_bytes(b"ab" * MIB)
    crash_after(machines, "pass")
    with open(machines.paths[1] / "new", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:4096] = b"Ab" * 2048
        mapping[4096:] = b"AB" * (MIB - 2048)
        mapping.flush()
    assert rename_and_read(machines)[:4] == b"AbAb"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a requeued job sends the same")
def test_rewrite_must_reach_an_unsent_write(machines: Machines) -> None:
    run_statement = start_writer(machines)
    machines.cluster.kill_nodes(*machines.cluster.list_nodes("ds"))
    run_statement("os.pwrite(descriptor, b'LOST', 8)")
    crash_writer_mount(machines)
    machines.cluster.start_nodes(machines.cluster.list_nodes("ds"))
    wait_for_abort(machines)
    with open(machines.paths[1] / "new", "r+b") as file:
        file.write(b"head")
    assert rename_and_read(machines) == b"old"
