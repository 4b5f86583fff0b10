"""Space grants for files with many stripes on servers with several disks."""

import errno
import os
import signal
import time

import pytest

from cluster import test_disk_capacities
from cluster.test_disk_capacities import catch_error, create_file, get_available_mib, start_client
from cluster.test_move_planning import StartCluster
from cluster.test_spare_servers import SPACE_REPORT_SECONDS, write_blocks
from cluster.workloads import MIB
from support.users import needs_root

pytestmark = needs_root

start_disk_cluster = test_disk_capacities.start_disk_cluster


# With the default striping, 324, 241 and 237 MiB fit on one, two and four disks.
@pytest.mark.parametrize("sizes_mib, min_available_mib", [
    ([256], 316), ([128, 128], 232), ([64] * 4, 224)])
def test_default_file_gets_the_available_space(
        start_disk_cluster: StartCluster, sizes_mib: list[int], min_available_mib: int) -> None:
    cluster = start_disk_cluster(4, sizes_mib)
    available_mib = get_available_mib(cluster)
    assert available_mib >= min_available_mib
    assert catch_error(
        errno.ENOSPC, create_file, start_client(cluster), "/file", available_mib) is None


@pytest.mark.parametrize("sizes_mib, stripe_count, min_available_mib", [
    ([256], 256, 316), ([128, 128], 16, 232), ([128, 128], 256, 232), ([64] * 4, 256, 224)])
def test_wide_file_gets_the_available_space(
        start_disk_cluster: StartCluster, sizes_mib: list[int], stripe_count: int,
        min_available_mib: int) -> None:
    cluster = start_disk_cluster(4, sizes_mib)
    assert get_available_mib(cluster) >= min_available_mib
    assert catch_error(errno.ENOSPC, create_file, start_client(cluster), "/file", 240,
                       striping={"stripe_count": stripe_count}) is None


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="df subtracts an upper bound of the overhead, and 2 MiB for each disk")
@pytest.mark.parametrize("sizes_mib, min_available_mib", [([128, 128], 236), ([64] * 4, 232)])
def test_df_shows_nearly_all_the_space_of_several_disks(
        start_disk_cluster: StartCluster, sizes_mib: list[int], min_available_mib: int) -> None:
    assert get_available_mib(start_disk_cluster(4, sizes_mib)) >= min_available_mib


@pytest.mark.parametrize("stripe_count", [4, 128, 256])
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


@pytest.mark.parametrize("sizes_mib, stripe_count", [
    ([64, 64], 64), ([28, 92], 32), ([20, 27, 73], 128)])
def test_wide_file_that_fills_the_disks_survives_a_server_failure(
        start_disk_cluster: StartCluster, sizes_mib: list[int], stripe_count: int) -> None:
    cluster = start_disk_cluster(4, sizes_mib)
    time.sleep(SPACE_REPORT_SECONDS)
    file = start_client(cluster).open_file("/file", "w", striping={"stripe_count": stripe_count})
    assert catch_error(errno.ENOSPC, write_blocks, file, 256) is not None
    cluster.kill_nodes("ds1")
    assert catch_error(errno.ETIMEDOUT, file.close) is None, cluster.run_command("status").stdout
