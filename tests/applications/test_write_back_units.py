"""Side effects of the unchanged bytes that a write-back saves with its stores."""

import contextlib
import mmap
from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.test_rewrite_recognition import (
    crash_writer_mount, rename_and_read, start_writer, wait_for_abort)
from support.cluster import Cluster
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
