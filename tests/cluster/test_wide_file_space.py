"""Space grants for files with many stripes on servers with several disks."""

import errno
import os
import signal
import time

import pytest

from cluster import test_disk_capacities
from cluster.test_disk_capacities import catch_error, create_file, get_available_mib, start_client
from cluster.test_move_planning import StartCluster
from cluster.test_spare_servers import SPACE_REPORT_SECONDS
from cluster.workloads import MIB
from support.users import needs_root

pytestmark = needs_root

start_disk_cluster = test_disk_capacities.start_disk_cluster

has_low_growth_limit = pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="get_max_growth_bytes() is per replica, but limits the grants of the whole server")


@pytest.mark.parametrize("sizes_mib, stripe_count", [
    ([256], 256), ([128, 128], 16), pytest.param([128, 128], 256, marks=has_low_growth_limit)])
def test_wide_file_gets_the_available_space(
        start_disk_cluster: StartCluster, sizes_mib: list[int], stripe_count: int) -> None:
    cluster = start_disk_cluster(4, sizes_mib)
    assert get_available_mib(cluster) > 240
    assert catch_error(errno.ENOSPC, create_file, start_client(cluster), "/file", 240,
                       striping={"stripe_count": stripe_count}) is None


@pytest.mark.parametrize("stripe_count", [4, pytest.param(128, marks=has_low_growth_limit)])
def test_stopped_client_does_not_block_a_wide_file_in_an_empty_cluster(
        start_disk_cluster: StartCluster, stripe_count: int) -> None:
    cluster = start_disk_cluster(4, [4096, 4096])
    stopped_client = cluster.start_client("stopped")
    for index in range(32):
        stopped_client.open_file(f"/idle{index}", "w")
    stopped_client.process.send_signal(signal.SIGSTOP)
    striping = {"stripe_count": stripe_count, "stripe_unit": 64 * 1024}
    client, data = start_client(cluster), os.urandom(16 * MIB)
    with client.open_file("/file", "w", striping=striping) as file:
        file.write(0, data)
        time.sleep(SPACE_REPORT_SECONDS)
        start_time = time.monotonic()
        client.write_file("/file", b"x", offset=len(data))
        assert time.monotonic() - start_time < 3
