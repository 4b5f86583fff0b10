"""A hole after a header must not stand in for the lost writes of a crashed writer."""

import os
from collections.abc import Callable

import pytest

from applications.machines import Machines
from applications.test_rewrite_recognition import (
    crash_writer_mount, rename_and_read, start_writer, wait_for_abort, write_in_place)
from support.cluster import Cluster

BODY_SIZE = 8192


@pytest.mark.parametrize("growth_call", ["pwrite", "ftruncate", "fallocate"])
def test_header_and_trailer_do_not_replace_a_lost_body(
        start_cluster: Callable[..., Cluster], growth_call: str) -> None:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    start_writer(machines)(f"os.write(descriptor, b'L' * {BODY_SIZE})")
    crash_writer_mount(machines)
    wait_for_abort(machines)
    write_in_place(machines, b"HEAD")
    with open(machines.paths[1] / "new", "r+b") as file:
        if growth_call == "ftruncate":
            file.truncate(BODY_SIZE)
        elif growth_call == "fallocate":
            os.posix_fallocate(file.fileno(), 0, BODY_SIZE)
        os.pwrite(file.fileno(), b"TAIL", BODY_SIZE)
    assert rename_and_read(machines)[:16] == b"old"
