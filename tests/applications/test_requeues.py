"""A job that is requeued after the loss of a node, and uses no O_TRUNC, needs no operator."""

import mmap
import os
from collections.abc import Callable, Iterable

import pytest

from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from applications.test_loss_states import get_states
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


@pytest.mark.parametrize("fault", ["crash", "stall"])
@pytest.mark.parametrize("skipped_index", [None, 1, 2], ids=["whole", "lost_block", "old_block"])
def test_padding_needs_no_rewrite(machines: Machines, fault: str,
                                  skipped_index: int | None) -> None:
    write_padded_blocks(machines, (0, 2), b"1")
    if fault == "stall":
        lose_write(machines, "new", MIB, "LOST", (3 * MIB, "LOST"))
    else:
        data = os.urandom(64)
        start_writer(machines)(f"os.pwrite(descriptor, {data!r}, {MIB})")
        wait_until(lambda: sum(machines.cluster.has_bytes_on_disk(node, data)
                               for node in machines.cluster.list_nodes("ds")) == 2,
                   "both mirrors have stored the batch")
        crash_writer_mount(machines)
        wait_for_abort(machines)
    write_padded_blocks(machines, set(range(4)) - {skipped_index}, b"2")
    expected_values = b"\0002" if skipped_index is None else b"old"
    assert set(rename_and_read(machines)) == set(expected_values)


@pytest.mark.parametrize("is_before_eviction", [False, True])
def test_hole_after_a_rewritten_header_may_be_a_lost_write(machines: Machines,
                                                           is_before_eviction: bool) -> None:
    (machines.paths[1] / "new").write_bytes(b"head")
    start_writer(machines)("pass")
    crash_writer_mount(machines)
    wait_until(lambda: get_states(machines) == (False, True), "the writer is silent")
    if not is_before_eviction:
        wait_for_abort(machines)
    write_padded_blocks(machines, (0, 2, 3), b"2")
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


@same_messages
def test_padding_needs_no_rewrite_if_little_was_saved_before_the_crash(machines: Machines) -> None:
    crash_after(machines, "pass")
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
