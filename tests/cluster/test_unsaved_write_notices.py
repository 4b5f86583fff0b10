"""A data server acknowledges a relayed write notice that it has not saved."""

import contextlib
import errno
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster.test_write_notices import try_rename, wait_for_abort
from support.cluster import Cluster
from support.loop_disk import limit_disk_sizes
from support.network import has_network_privileges
from support.processes import wait_until

UNSAVED_NOTICE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no space is reserved for the file `write-notices`")


def fill_file_system(path: Path) -> None:
    with open(path, "wb", buffering=0) as file, pytest.raises(OSError) as failure:
        while True:
            file.write(bytes(1 << 20))
    if failure.value.errno != errno.ENOSPC:
        raise failure.value


@pytest.mark.parametrize("is_disk_full", [False, pytest.param(True, marks=UNSAVED_NOTICE)])
def test_relayed_notice_survives_a_restart_of_mirrors_with_full_disks(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
        is_disk_full: bool) -> None:
    if not has_network_privileges():
        pytest.skip("mounting a tmpfs needs root")
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="8s")
    limit_disk_sizes(cluster, 128 << 20, request.addfinalizer)
    writer = cluster.start_client("writer")
    writer.write_file("/state", b"old")
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    names = cluster.list_nodes("ds")
    with contextlib.ExitStack() as stack:
        for name in names if is_disk_full else []:
            filler_path = cluster.get_disk_path(name) / "filler"
            fill_file_system(filler_path)
            stack.callback(filler_path.unlink)
        file.write(4, b"LOST")
        writer.process.kill()
        cluster.kill_nodes(*names)
    cluster.start_nodes(["mds0", *names])
    wait_for_abort(cluster)
    cluster.start_client().write_file("/new", b"head")
    assert not try_rename(cluster)


def test_failed_save_of_write_notices_is_logged_once(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest) -> None:
    if not has_network_privileges():
        pytest.skip("mounting a tmpfs needs root")
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="8s")
    limit_disk_sizes(cluster, 128 << 20, request.addfinalizer)
    writer = cluster.start_client()
    file = writer.open_file("/new", "w")
    cluster.kill_nodes("mds0")
    fill_file_system(cluster.get_disk_path("ds0") / "filler")
    file.write(4, b"data")
    warning = "cannot save 1 write notices"
    wait_until(lambda: warning in cluster.read_log("ds0"), "ds0 logs the failed save")
    time.sleep(1)  # The save is repeated meanwhile.
    writer.process.kill()
    assert cluster.read_log("ds0").count(warning) == 1
    assert warning not in cluster.read_log("ds1")
