"""A data server restarts while a copy has a partial replica on each of two disks."""

import os
import shutil
import subprocess
import time

from cluster import test_move_estimates
from cluster.test_move_estimates import MountDisks
from cluster.test_operator_procedures import StartCluster
from cluster.test_several_disks import wait_for_disk
from cluster.workloads import MIB
from support.users import needs_root

mount_disks = test_move_estimates.mount_disks
pytestmark = needs_root


def test_reassigned_copy_completes_after_a_restart(
        start_cluster: StartCluster, mount_disks: MountDisks) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, repair_delay="2s")
    disk_path = mount_disks(cluster, "ds0", [128, 128])[0]
    client = cluster.start_client()
    for index in range(4):
        client.write_file(f"/file{index}", os.urandom(44 * MIB))
    subprocess.run(["umount", "--lazy", disk_path], check=True)
    try:
        wait_for_disk(cluster, "ds0", 0, lambda disk: disk["state"] == "failed", "disk 0 fails")
        time.sleep(4)
    finally:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", disk_path], check=True)
    deadline = time.monotonic() + 8
    while shutil.disk_usage(disk_path).used < MIB and time.monotonic() < deadline:
        time.sleep(0.001)
    cluster.kill_nodes("ds0")
    cluster.start_node("ds0")
    time.sleep(2)
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 0,
                            "degraded_stripe_count is 0")
