"""Known issues of mounts. The README lists them, and journal/ says what was tried."""

import contextlib
import os
from collections.abc import Callable

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from cluster.workloads import MIB
from support.cluster import Cluster


def expect_failure(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("data servers append to logs, so a range has no space of its own")
def test_fallocate_fails_or_reserves_the_space(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2)
    for node in cluster.list_nodes("ds"):
        cluster.reconfigure_node(node, capacity="64MiB")
    path = cluster.mount().path
    with start_interpreter(path / "reserved") as process:
        if execute_line(process, "os.posix_fallocate(descriptor, 0, 32 << 20)") != "ok":
            return
        with contextlib.suppress(OSError):
            for index in range(64):
                (path / f"filler{index}").write_bytes(os.urandom(MIB))
        execute_successfully(process, *["os.write(descriptor, os.urandom(1 << 20))"] * 32,
                             "os.fsync(descriptor)")
