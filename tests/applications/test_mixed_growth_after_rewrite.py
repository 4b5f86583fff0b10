"""Writes that continue a complete rewrite without a hole must not restore an unreported loss."""

from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.test_rewrite_recognition import (
    crash_writer_mount, rename_and_read, start_writer, wait_for_abort, write_in_place)
from support.cluster import Cluster

FALSE_HOLE = pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="continues_rewrite() takes the appended range before a positional write for a hole")


@pytest.mark.parametrize("has_sync", [True, pytest.param(False, marks=FALSE_HOLE)])
def test_append_and_write_in_one_commit_continue_a_rewrite(
        start_cluster: Callable[..., Cluster], has_sync: bool) -> None:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    start_writer(machines)("os.write(descriptor, b'LOST')")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    write_in_place(machines, b"HEAD")
    with machines.cluster.start_client().open_file("/new", "w") as file:
        offset = file.append(b"BODY")
        if has_sync:
            file.sync()
        file.write(offset + 4, b"TAIL")
    assert rename_and_read(machines) == b"HEADBODYTAIL"
