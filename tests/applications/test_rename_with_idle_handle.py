"""Renames after the crash of a mount whose writable handle has neither writes nor a segment."""

from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.test_rewrite_recognition import crash_writer_mount, rename_and_read, start_writer
from support.cluster import Cluster


@pytest.mark.parametrize("is_crashed", [False, True])
def test_idle_handle_prevents_a_replacement_only_if_its_mount_crashes(
        start_cluster: Callable[..., Cluster], is_crashed: bool) -> None:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="4s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    (machines.paths[1] / "new").write_bytes(b"first")
    start_writer(machines)
    (machines.paths[1] / "new").write_bytes(b"second")
    if is_crashed:
        crash_writer_mount(machines)
    assert rename_and_read(machines) == (b"old" if is_crashed else b"second")
