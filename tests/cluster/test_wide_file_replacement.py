"""The replacement of a failed server's replicas of a wide file that fills the cluster."""

import errno
import os
import time

import pytest

from cluster import test_disk_capacities
from cluster.test_disk_capacities import catch_error
from cluster.test_move_planning import StartCluster
from cluster.test_spare_servers import SPACE_REPORT_SECONDS
from support.client import File
from support.users import needs_root

pytestmark = needs_root

start_disk_cluster = test_disk_capacities.start_disk_cluster

STRIPE_UNIT = 64 * 1024


def write_units(file: File) -> None:
    for index in range(4096):
        file.write(index * STRIPE_UNIT, os.urandom(STRIPE_UNIT))


@pytest.mark.parametrize("sizes_mib", [[128], [64, 64]])
def test_small_replicas_that_fill_the_disks_survive_a_server_failure(
        start_disk_cluster: StartCluster, sizes_mib: list[int]) -> None:
    cluster = start_disk_cluster(3, sizes_mib)
    time.sleep(SPACE_REPORT_SECONDS)
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="20s"))
    file = client.open_file(
        "/file", "w", striping={"stripe_count": 256, "stripe_unit": STRIPE_UNIT})
    catch_error(errno.ENOSPC, write_units, file)
    cluster.kill_nodes("ds0")
    assert catch_error(errno.ETIMEDOUT, file.close) is None, cluster.run_command("status").stdout
