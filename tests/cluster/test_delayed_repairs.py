"""Copies without a source or a running target must not delay the repair of intact files."""

import os

import pytest

from cluster.restores import (list_stripe_servers, restore_cluster, start_in_turn,
                              take_backup, wait_until_fsck_passes)
from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB, ExpectedFiles
from support.cluster import Cluster
from support.processes import wait_until

REPAIR_TIMEOUT_SECONDS = 10


def create_files(cluster: Cluster, file_count: int, mirror_count: int) -> list[str]:
    """Each replica has 4 MiB, the size from which a copy has the maximum cost."""
    client, data = cluster.start_client(), os.urandom(16 * MIB)
    paths = [f"/old{index}" for index in range(file_count)]
    for path in paths:
        client.write_file(path, data, striping={"mirror_count": mirror_count, "stripe_count": 4})
    client.disconnect()
    return paths


def wait_for_repair(files: ExpectedFiles) -> None:
    def is_repaired() -> bool:
        return all(stripe["states"] == ["in_sync"] * 2 and "ds1" not in stripe["servers"]
                   for path in files.contents
                   for stripe in files.cluster.run_json_command("layout", path)["stripes"])

    wait_until(is_repaired, "the replicas of ds1 are replaced", REPAIR_TIMEOUT_SECONDS)
    files.verify_files()


@pytest.mark.parametrize("has_deletions", [False, True])
def test_files_deleted_after_the_backup_delay_no_repair(
        start_cluster: StartCluster, has_deletions: bool) -> None:
    cluster = start_cluster(metadata_servers=1, repair_delay="1s", lease="2s")
    old_paths = create_files(cluster, file_count=12, mirror_count=2)
    files = ExpectedFiles(cluster).write_files(count=2, size=8 * MIB)
    backup_path = take_backup(cluster)
    if has_deletions:
        cluster.run_command("rm", *old_paths)
        wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path, abandoned_nodes=["ds1"])
    cluster.run_command("drain", "ds1")
    wait_for_repair(files)


@pytest.mark.parametrize("is_drained", [False, True])
def test_drain_of_lost_unmirrored_stripes_delays_no_repair(
        start_cluster: StartCluster, is_drained: bool) -> None:
    cluster = start_cluster(metadata_servers=1, repair_delay="1s")
    create_files(cluster, file_count=20, mirror_count=1)
    files = ExpectedFiles(cluster).write_files(count=2, size=8 * MIB)
    cluster.wipe_disk("ds0")
    start_in_turn(cluster, ["ds0"])
    cluster.wait_for_status(lambda status: status["degraded_stripe_count"] == 20,
                            "only the unmirrored stripes of ds0 are degraded")
    if is_drained:
        cluster.run_command("drain", "ds0", "--wait", check=False)
    cluster.kill_nodes("ds1")
    wait_for_repair(files)


@pytest.mark.parametrize("is_in_maintenance", [False, True])
def test_move_target_in_maintenance_delays_no_repair(
        start_cluster: StartCluster, is_in_maintenance: bool) -> None:
    """The target never had a mirror, so the failure of ds1 is the only loss of redundancy."""
    cluster = start_cluster(data_servers=2, metadata_servers=1, repair_delay="1s")
    files = ExpectedFiles(cluster).write_files(count=1, size=16 * MIB)
    start_in_turn(cluster, ["ds2"])
    cluster.run_command("drain", "ds1", "--rate", "100K")
    wait_until(lambda: all("ds2" in servers for servers in list_stripe_servers(cluster, "/file0")),
               "ds2 is the target of each stripe")
    start_in_turn(cluster, ["ds3"])
    if is_in_maintenance:
        cluster.run_command("maintenance", "ds2", "--duration", "1h")
    cluster.stop_node("ds2")
    for stripe in cluster.run_json_command("layout", "/file0")["stripes"]:
        states = dict(zip(stripe["servers"], stripe["states"]))
        assert states["ds0"] == states["ds1"] == "in_sync"
    # The status also counts the stripes of a disk that is too busy to be verified within 0.5 s.
    wait_until(lambda: cluster.get_status()["degraded_stripe_count"] == 0, "no stripe is degraded")
    cluster.kill_nodes("ds1")
    wait_for_repair(files)
