"""Which calls count as a full rewrite after a loss."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable

import pytest

from applications import io_uring
from applications.machines import Machines
from cluster.workloads import MIB
from support.cluster import Cluster
from support.processes import pause_process, wait_until

WRITER_PROGRAM = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | int(sys.argv[2]))
for statement in sys.stdin:
    exec(statement)
    print(flush=True)
"""


@pytest.fixture
def machines(start_cluster: Callable[..., Cluster]) -> Machines:
    machines = Machines(start_cluster(data_servers=2, lease="4s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    return machines


def start_writer(machines: Machines, flags: int = 0) -> Callable[[str], None]:
    """Opens `new` on mount 0 in a process. Returns a function that runs a statement there."""
    process = machines.cluster.start_process(
        [sys.executable, "-c", WRITER_PROGRAM, machines.paths[0] / "new", flags], "writer",
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def run_statement(statement: str) -> None:
        print(statement, file=process.stdin, flush=True)
        if not process.stdout.readline():
            raise RuntimeError(f"the writer exited during {statement}")

    run_statement("pass")
    return run_statement


def crash_writer_mount(machines: Machines) -> None:
    machines.mounts[0].process.send_signal(signal.SIGKILL)


def wait_for_abort(machines: Machines) -> None:
    wait_until(
        lambda: machines.cluster.run_json_command("stat", "/new")["open_transaction_count"] == 0,
        "the lease of mount 0 ends")


def write_in_place(machines: Machines, data: bytes, mode: str = "r+b") -> None:
    with open(machines.paths[1] / "new", mode) as file:
        file.write(data)


def rename_and_read(machines: Machines) -> bytes:
    """Returns the content of `state` after an attempt to replace it with `new`."""
    with contextlib.suppress(OSError):
        os.rename(machines.paths[1] / "new", machines.paths[1] / "state")
    return (machines.paths[1] / "state").read_bytes()


@pytest.mark.parametrize("is_reported", [True, False])
def test_header_update_does_not_replace_a_lost_tail(machines: Machines, is_reported: bool) -> None:
    (machines.paths[1] / "new").write_bytes(b"....")
    start_writer(machines)("os.pwrite(descriptor, b'LOST', 4)")
    with pause_process(machines.mounts[0].process.pid):
        wait_for_abort(machines)
        write_in_place(machines, b"head")
        if not is_reported:
            assert rename_and_read(machines) == b"old"
    wait_until(lambda: machines.cluster.run_json_command("stat", "/new")["is_incomplete"],
               "mount 0 reports its loss")
    assert rename_and_read(machines) == b"old"


@pytest.mark.parametrize("header_size", [0, 2 * MIB])
def test_rewrite_must_reach_the_end_of_a_crashed_writers_stored_batches(
        machines: Machines, header_size: int) -> None:
    cluster = machines.cluster
    (machines.paths[1] / "new").write_bytes(os.urandom(header_size))
    tail = os.urandom(64)
    start_writer(machines)(f"os.pwrite(descriptor, {tail!r}, {3 * MIB})")
    wait_until(lambda: sum(tail in path.read_bytes()
                           for path in cluster.directory.glob("ds*/data/*.log")) == 2,
               "both mirrors have stored the batch")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    write_in_place(machines, b"x" * (3 * MIB + len(tail) - 1))
    assert rename_and_read(machines) == b"old"
    cluster.kill_nodes(*cluster.list_nodes("ds"))
    cluster.start_nodes(cluster.list_nodes("ds"))
    write_in_place(machines, b"y")
    assert rename_and_read(machines) == b"old"
    write_in_place(machines, b"z" * (3 * MIB + len(tail)))
    assert len(rename_and_read(machines)) == 3 * MIB + len(tail)


@pytest.mark.parametrize("is_before_abort", [False, True])
@pytest.mark.parametrize("committed_size, size", [(0, 8), (4, 8), (MIB, MIB)])
def test_requeued_job_that_rewrites_in_place_replaces_its_file(
        machines: Machines, committed_size: int, size: int, is_before_abort: bool) -> None:
    (machines.paths[1] / "new").write_bytes(b"." * committed_size)
    start_writer(machines)(f"os.pwrite(descriptor, b'LOST', {size - 4})")
    crash_writer_mount(machines)
    time.sleep(1)  # The metadata server notices the end of the connection.
    if not is_before_abort:
        wait_for_abort(machines)
    write_in_place(machines, b"x" * size)
    wait_for_abort(machines)
    machines.cluster.kill_nodes(machines.cluster.get_active_metadata_server())
    assert rename_and_read(machines) == b"x" * size


@pytest.mark.parametrize("rewritten_offset", [0, 1])
def test_rewrite_after_unsent_writes_counts_only_if_it_has_every_byte(
        machines: Machines, rewritten_offset: int) -> None:
    """The servers cannot know the offset of the lost write, so the rewrite need not reach it."""
    (machines.paths[1] / "new").write_bytes(b"..")
    run_statement = start_writer(machines)
    machines.cluster.kill_nodes(*machines.cluster.list_nodes("ds"))
    run_statement("os.pwrite(descriptor, b'LOST', 8)")
    crash_writer_mount(machines)
    machines.cluster.start_nodes(machines.cluster.list_nodes("ds"))
    wait_for_abort(machines)
    with open(machines.paths[1] / "new", "r+b") as file:
        os.pwrite(file.fileno(), b"head", rewritten_offset)
    assert rename_and_read(machines) == (b"head" if rewritten_offset == 0 else b"old")


@pytest.mark.parametrize("header", [b"header\n", b""])
def test_later_append_does_not_replace_a_lost_write(machines: Machines, header: bytes) -> None:
    (machines.paths[1] / "new").write_bytes(header)
    start_writer(machines)(f"os.pwrite(descriptor, b'LOST' * 1000, {len(header)})")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    write_in_place(machines, b"trailer", "ab")
    assert rename_and_read(machines) == b"old"


@pytest.mark.parametrize("has_second_appender", [False, True])
def test_job_that_restarts_within_the_lease_replaces_its_file(machines: Machines,
                                                              has_second_appender: bool) -> None:
    start_writer(machines, os.O_APPEND)("os.write(descriptor, b'first')")
    if has_second_appender:
        write_in_place(machines, b"second", "ab")
    crash_writer_mount(machines)
    (machines.paths[1] / "new").write_bytes(b"restarted")
    wait_for_abort(machines)
    assert rename_and_read(machines) == b"restarted"


@pytest.mark.parametrize("mode", ["wb", "r+b"])
def test_growth_after_a_rewrite_does_not_restore_the_loss(machines: Machines, mode: str) -> None:
    start_writer(machines)("os.write(descriptor, b'LOST')")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    write_in_place(machines, b"rewritten", mode)
    if machines.cluster.run_json_command("stat", "/new")["may_be_incomplete"]:
        raise RuntimeError("may_be_incomplete is set after the rewrite")
    os.truncate(machines.paths[1] / "new", 12)
    assert rename_and_read(machines) == b"rewritten\0\0\0"


@pytest.mark.parametrize("record", [b"abc", b"abcd"])
@pytest.mark.parametrize("is_mark_first", [False, True])
def test_append_does_not_clear_the_mark_of_a_lost_tail(machines: Machines, record: bytes,
                                                       is_mark_first: bool) -> None:
    (machines.paths[1] / "new").write_bytes(b"head")
    run_statement = start_writer(machines, os.O_APPEND)
    run_statement("os.write(descriptor, b'LOST')")
    with pause_process(machines.mounts[0].process.pid):
        wait_for_abort(machines)
        if not is_mark_first:
            write_in_place(machines, record, "ab")
    wait_until(lambda: not machines.cluster.run_json_command("stat", "/new")["may_be_incomplete"],
               "mount 0 reports its loss")
    if is_mark_first:
        write_in_place(machines, record, "ab")
    assert rename_and_read(machines) == b"old"


@pytest.mark.parametrize("record", [b"abc", b"abcd"])
def test_append_does_not_repeat_the_aborted_write_of_another_client(cluster: Cluster,
                                                                    record: bytes) -> None:
    client, writer = cluster.start_client(), cluster.start_client("writer")
    client.write_file("/state", b"old")
    client.write_file("/new", b"head")
    file = writer.open_file("/new", "w")
    file.append(b"LOST")
    file.abort()
    wait_until(lambda: client.get_attributes("/new")["may_be_incomplete"], "the abort is recorded")
    with client.open_file("/new", "w") as other_file:
        other_file.append(record)
    with contextlib.suppress(OSError):
        client.rename_file("/new", "/state")
    assert client.read_file("/state") == b"old"


@pytest.mark.parametrize("header_offset", [0, 2])
def test_header_update_does_not_replace_a_known_lost_range(cluster: Cluster,
                                                           header_offset: int) -> None:
    client, writer = cluster.start_client(), cluster.start_client("writer")
    client.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    file.write(header_offset, b"..")
    file.sync()
    file.write(100, b"LOST")
    file.abort()
    wait_until(lambda: client.get_attributes("/new")["may_be_incomplete"], "the abort is recorded")
    client.write_file("/new", b"head")
    with contextlib.suppress(OSError):
        client.rename_file("/new", "/state")
    assert client.read_file("/state") == b"old"


def try_rename(cluster: Cluster) -> bool:
    cluster.run_command("put", "-", "/state", input="old")
    return cluster.run_command("mv", "/new", "/state", check=False).returncode == 0


@pytest.mark.parametrize("growth", ["append", "allocate", "sparse write"])
def test_rewrite_must_leave_no_hole(machines: Machines, growth: str) -> None:
    start_writer(machines)("os.write(descriptor, b'LOST')")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    write_in_place(machines, b"rewritten")
    machines.cluster.kill_nodes(machines.cluster.get_active_metadata_server())
    with open(machines.paths[1] / "new", "ab" if growth == "append" else "r+b") as file:
        if growth == "allocate":
            os.posix_fallocate(file.fileno(), 0, 100)
        else:
            os.pwrite(file.fileno(), b"tail", 100)
    write_in_place(machines, b"R")
    assert rename_and_read(machines)[:9] == (b"Rewritten" if growth == "append" else b"old")


@pytest.mark.parametrize("size", [9, 100])
@pytest.mark.parametrize("offset, is_opened_before_abort", [(9, False), (13, False), (9, True)])
def test_write_after_a_rewrite_must_continue_it(machines: Machines, size: int, offset: int,
                                                is_opened_before_abort: bool) -> None:
    client = machines.cluster.start_client()
    start_writer(machines)("os.write(descriptor, b'LOST')")
    file = client.open_file("/new", "w")
    crash_writer_mount(machines)
    wait_until(lambda: client.get_attributes("/new")["may_be_incomplete"], "the abort is recorded")
    if not is_opened_before_abort:
        file.close()
        file = client.open_file("/new", "w")
    write_in_place(machines, b"rewritten")
    with open(machines.paths[1] / "new", "r+b") as allocated_file:
        os.posix_fallocate(allocated_file.fileno(), 0, size)
    file.write_pieces([(0, b"Rewritten"), (offset, b"tail")])  # More bytes than the size gains.
    file.close()
    assert try_rename(machines.cluster) == (size == offset == 9 and not is_opened_before_abort)


@pytest.mark.skipif(not io_uring.is_available(), reason="io_uring is disabled")
def test_rewrite_by_io_uring_replaces_a_lost_tail(machines: Machines) -> None:
    """The mount cannot tell these writes from appends."""
    start_writer(machines)("os.pwrite(descriptor, b'LOST', 8)")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    with open(machines.paths[1] / "new", "r+b") as file:
        for offset in range(0, 12, 4):
            io_uring.write_through_ring(file.fileno(), b"part", offset, 0)
    assert rename_and_read(machines) == b"part" * 3


@pytest.mark.parametrize("is_paused", [False, True])
def test_truncate_ends_the_loss_of_an_unresponsive_writer(machines: Machines,
                                                          is_paused: bool) -> None:
    start_writer(machines, os.O_APPEND)("os.write(descriptor, b'first')")
    write_in_place(machines, b"second", "ab")
    with contextlib.ExitStack() as stack:
        if is_paused:  # As after a power loss, the connection stays open.
            stack.enter_context(pause_process(machines.mounts[0].process.pid))
            time.sleep(2)  # More than a third of the lease.
        else:
            crash_writer_mount(machines)
        os.truncate(machines.paths[1] / "new", 0)
        write_in_place(machines, b"restarted", "ab")
        wait_for_abort(machines)
        os.rename(machines.paths[1] / "new", machines.paths[1] / "state")
        assert (machines.paths[1] / "state").read_bytes() == b"restarted"


@pytest.mark.parametrize("writer_count, delay_seconds", [(1, 0), (16, 6), pytest.param(
    16, 0, marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                   reason="of 17 writers, only overdue ones are flushed"))])
def test_truncate_after_a_power_loss_ends_the_loss(
        start_cluster: Callable[..., Cluster], writer_count: int, delay_seconds: int) -> None:
    cluster = start_cluster(data_servers=2, lease="15s")
    client = cluster.start_client()
    writers = [cluster.start_client("writer") for _ in range(writer_count)]
    for writer in writers:
        writer.open_file("/new", "w").append(b"first")
    file = client.open_file("/new", "w")
    file.append(b"second")
    with contextlib.ExitStack() as stack:
        for writer in writers:
            stack.enter_context(pause_process(writer.process.pid))
        time.sleep(delay_seconds)
        file.truncate(0)
        file.close()
        wait_until(lambda: client.get_attributes("/new")["open_transaction_count"] == 0,
                   "the writer's lease ends")
        assert try_rename(cluster)
