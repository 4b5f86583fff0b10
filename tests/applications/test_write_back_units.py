"""Side effects of the unchanged bytes that a write-back saves with its stores."""

import contextlib
import mmap
from collections.abc import Callable

import pytest

from applications.interpreter import (
    execute_line, execute_successfully, read_result, send_line, start_interpreter)
from applications.machines import Machines
from applications.test_rewrite_recognition import (
    crash_writer_mount, rename_and_read, start_writer, wait_for_abort)
from support.cluster import Cluster
from support.metrics import fetch_metrics
from support.processes import pause_process, wait_until

StartCluster = Callable[..., Cluster]


@pytest.mark.parametrize("record_size", [2, 8, 16])
@pytest.mark.parametrize("is_paused", [False, True])
def test_store_into_one_field_of_each_record_is_no_rewrite(
        start_cluster: StartCluster, is_paused: bool, record_size: int) -> None:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="3s"), 2)
    path, size = machines.paths[1] / "new", 2 * mmap.PAGESIZE
    path.with_name("state").write_bytes(b"old")
    start_writer(machines)(f"os.ftruncate(descriptor, {size}); os.write(descriptor, b'L' * {size})")
    with contextlib.ExitStack() as stack:
        if is_paused:
            stack.enter_context(pause_process(machines.mounts[0].process.pid))
        else:
            crash_writer_mount(machines)
        wait_for_abort(machines)
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), size) as mapping:
            mapping[::record_size] = b"F" * (size // record_size)
            mapping.flush()
    if is_paused:
        wait_until(
            lambda: not machines.cluster.run_json_command("stat", "/new")["may_be_incomplete"],
            "may_be_incomplete is cleared")
    assert rename_and_read(machines)[:16] == b"old"


def test_concurrent_write_backs_of_one_page_save_each_store_or_fail(
        start_cluster: StartCluster) -> None:
    """A whole page would replace the store of the write-back with the earlier stamps."""
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1), 2)
    with (start_interpreter(machines.paths[0] / "unused") as first_writer,
          start_interpreter(machines.paths[1] / "unused") as second_writer):
        writers = [first_writer, second_writer]
        for round_index in range(40):
            paths = [directory / f"file{round_index}" for directory in machines.paths]
            paths[0].write_bytes(b"." * mmap.PAGESIZE)
            for offset, (writer, path) in enumerate(zip(writers, paths)):
                execute_successfully(
                    writer, f"import mmap; descriptor = os.open('{path}', os.O_RDWR)",
                    f"mapping = mmap.mmap(descriptor, 0); mapping[{offset}] = ord('x')")
            for writer in writers:
                send_line(writer, "mapping.flush()")
            results = [read_result(writer) for writer in writers]
            assert set(results) <= {"ok", "EIO"}
            for writer in writers:
                execute_line(writer, "mapping.close(); os.close(descriptor)")
            if results == ["ok", "ok"]:
                assert paths[0].read_bytes()[:3] == b"xx."


def test_paused_idle_writer_loses_no_store_in_the_last_page(start_cluster: StartCluster) -> None:
    """The recall of the size pin allows 10 s, less than one CHECKPENDING timeout per dirty page."""
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="40s")
    paths = [cluster.mount().path / "file" for _ in range(2)]
    size = 100 * mmap.PAGESIZE + 100
    paths[0].write_bytes(b"." * size)
    idle_client = cluster.start_client()
    idle_client.open_file("/file", "rw")
    with cluster.start_client("recaller").open_file("/file", "rw") as file:
        file.acquire_exclusive_layout()  # The idle writer then has no segment.
    with start_interpreter(paths[0]) as mapper, start_interpreter(paths[1]) as extender:
        execute_successfully(
            mapper, "import mmap; mapping = mmap.mmap(descriptor, 0)",
            *(f"mapping[{2 * index * mmap.PAGESIZE}] = ord('x')" for index in range(12)),
            f"mapping[{size - 1}] = ord('x')")
        with pause_process(idle_client.process.pid):
            send_line(mapper, "mapping.flush()")
            wait_until(
                lambda: fetch_metrics(cluster, "mds0", "CheckPendingWrites").get(
                    "leasefs_metadata_request_duration_seconds_count"),
                "the first CHECKPENDING has ended")
            execute_successfully(
                extender, f"os.pwrite(descriptor, b'y', {size}); os.fsync(descriptor)")
            assert read_result(mapper) == "ok"
    assert paths[1].read_bytes()[size - 2:] == b".xy"
