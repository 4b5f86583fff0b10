"""Appends and writes that continue a full rewrite must leave no hole."""

from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.test_rewrite_recognition import (
    crash_writer_mount, rename_and_read, start_writer, wait_for_abort, write_in_place)
from support.cluster import Cluster


@pytest.fixture
def machines(start_cluster: Callable[..., Cluster]) -> Machines:
    """`new` has an unreported loss, and has been rewritten with the 4 bytes HEAD."""
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    start_writer(machines)("os.write(descriptor, b'LOST')")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    write_in_place(machines, b"HEAD")
    return machines


@pytest.mark.parametrize("has_sync", [True, False])
def test_append_and_write_in_one_commit_continue_a_rewrite(machines: Machines,
                                                           has_sync: bool) -> None:
    with machines.cluster.start_client().open_file("/new", "w") as file:
        offset = file.append(b"BODY")
        if has_sync:
            file.sync()
        file.write(offset + 4, b"TAIL")
    assert rename_and_read(machines) == b"HEADBODYTAIL"


@pytest.mark.parametrize("size, offsets, expected", [
    (4, [None, 8, None, 6], b"HEADaawwwwwwaaaa"),
    (4, [None, 9], b"old"),
    (4, [None, 4, 4, 12, None], b"old"),  # The overwrites are as long as the hole.
    (8, [None, 12], b"old"),
    (4, [None, *range(9, 1500, 5)], b"old"),
], ids=["dense", "hole", "overwrites", "growing_truncate", "many_holes"])
def test_mixed_commit_continues_a_rewrite_only_without_a_hole(
        machines: Machines, size: int, offsets: list[int | None], expected: bytes) -> None:
    """Each of `offsets` gets a write of 4 bytes, or an append if it is None."""
    with machines.cluster.start_client().open_file("/new", "w") as file:
        if size > 4:
            file.truncate(size)
        for offset in offsets:
            if offset is None:
                file.append(b"aaaa")
            else:
                file.write(offset, b"wwww")
    assert rename_and_read(machines) == expected
