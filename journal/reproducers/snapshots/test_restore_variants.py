"""Further restore scenarios. Needs PYTHONPATH=tests."""

import os
import random
import time

import pytest

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn,
                              stop_data_servers, take_backup, wait_until_fsck_passes)
from cluster.test_restore_evidence import assert_copy_has_no_zeros, restore_cluster
from cluster.test_restore_lost_history import replace_disk, write_and_disconnect
from conftest import start_cluster, work_directory  # noqa: F401


@pytest.fixture
def cluster(start_cluster, request):  # noqa: F811
    request.node.has_failed = False
    return start_cluster(data_servers=4, metadata_servers=1)


@pytest.mark.parametrize("change", ["replacement", "removal", "outage", "append"])
def test_loss_of_two_mirrors_returns_no_zeros(cluster, change):
    write_and_disconnect(cluster, 0, mirror_count=2)
    backup_path = take_backup(cluster)
    write_and_disconnect(cluster, 2 << 20, mirror_count=2)
    paths = {node: cluster.get_disk_path(node) for node in list_stripe_servers(cluster, "/file")[0]}
    for node, path in paths.items():
        cluster.reconfigure_node(node, data_dir=[str(path), str(path.with_name("other"))])
    if change == "outage":
        cluster.kill_nodes("mds0")
    for node, path in paths.items():
        cluster.wipe_disk(node)
        if change == "removal":
            config_path = cluster.directory / node / "config.toml"
            config_path.write_text(config_path.read_text().replace(f'"{path}", ', ""))
    cluster.start_nodes(list(paths))
    time.sleep(5)
    restore_cluster(cluster, backup_path)
    if change == "append":
        client = cluster.start_client()
        client.write_file("/file", b"tail", offset=2 << 20)
        client.disconnect()
        time.sleep(3)
        restore_cluster(cluster, backup_path, 2)
    time.sleep(3)
    print(change, "fsck exit status:", cluster.run_command("fsck", check=False).returncode)
    assert_copy_has_no_zeros(cluster)


def test_modification_order_with_open_descriptors_and_a_failover(cluster):
    mounts = [cluster.mount(), cluster.mount()]
    descriptors = {f"/file{index}": os.open(mounts[index % 2].path / f"file{index}",
                                            os.O_CREAT | os.O_WRONLY) for index in range(12)}
    for descriptor in descriptors.values():
        os.write(descriptor, b"1")
        os.fsync(descriptor)
    backup_path = take_backup(cluster)
    paths = random.sample(list(descriptors), len(descriptors))
    for path in paths:
        if path == paths[6]:
            cluster.kill_nodes("mds0")
            cluster.start_node("mds0")
        os.pwrite(descriptors[path], b"2", random.choice([0, 1 << 20]))
        os.close(descriptors[path])
        time.sleep(0.05)
    for mount in mounts:
        mount.unmount()
    cluster.run_command("drain", "ds0", "--wait")
    restore_cluster(cluster, backup_path)
    client = cluster.start_client()
    client.write_file("/new", b"3")
    times = [client.get_attributes(path)["modify_time_ns"] for path in [*paths, "/new"]]
    assert times == sorted(times), [value - times[0] for value in times]


def test_restore_after_replacements_and_membership_changes(cluster):
    write_and_disconnect(cluster, 0, mirror_count=2)
    backup_path = take_backup(cluster)
    write_and_disconnect(cluster, 3 << 20, mirror_count=2)
    for node in ("ds0", "ds1"):
        replace_disk(cluster, node)
        wait_until_fsck_passes(cluster)
    start_in_turn(cluster, ["ds4", "ds5"])
    cluster.run_command("drain", "ds4", "--wait")
    cluster.wipe_disk("ds4")
    cluster.wait_until_healthy()
    cluster.run_command("remove", "ds4")
    start_in_turn(cluster, ["ds4"])
    for node in ("ds0", "ds1", "ds2", "ds3"):
        cluster.run_command("drain", node, "--wait")
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, ["ds0", "ds1", "ds2", "ds3"])
    cluster.kill_nodes("mds0")
    cluster.start_node("mds0")
    time.sleep(8)
    start_in_turn(cluster, ["ds4", "ds5"])
    assert cluster.start_client().read_file("/file").count(b"x") == 3 << 20
    wait_until_fsck_passes(cluster)
