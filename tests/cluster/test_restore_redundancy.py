"""A restore lowers no redundancy, and the next one can still correct it."""

import errno
import os

import pytest

from cluster.restores import (StartCluster, create_file, get_file_id, get_lost_causes,
                              list_lost_files, list_stripe_servers, recover_file,
                              recover_known_files, restore_backup, restore_cluster,
                              run_metadata_command, start_in_turn, take_backup,
                              wait_until_fsck_passes)
from cluster.workloads import MIB, ExpectedFiles, generate_bytes
from support.cluster import Cluster
from support.processes import pause_process, wait_until
from support.users import expect_command_error


def count_replica_logs(cluster: Cluster, *nodes: str) -> int:
    return sum(len(list(cluster.get_disk_path(node).glob("*.log"))) for node in nodes)


def test_file_that_the_backup_lacks_keeps_its_mirrors(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, mirrors=1)
    cluster.run_command("mkdir", "/run", "--mirrors", 3)
    backup_path = take_backup(cluster)
    files = ExpectedFiles(cluster)
    files.write_range("/run/file", 0, 4 * MIB)
    file_id = get_file_id(cluster, "/run/file")
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    recover_file(cluster, file_id, "/run/file")
    assert cluster.run_json_command("striping", "show", "/run/file")["mirror_count"] == 3
    cluster.kill_nodes("ds0", "ds1")
    files.verify_files()


def test_drain_after_a_wrong_backup_copies_a_stripe_without_records(
        start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=4, metadata_servers=1)
    wrong_path = take_backup(cluster)
    files, data = ExpectedFiles(cluster), generate_bytes(8 * MIB)
    create_file(files, "/file", 0, stripe_count=1)
    file = cluster.start_client().open_file("/file", "w")
    file.write(0, data)
    [drained_nodes] = list_stripe_servers(cluster, "/file")
    wait_until(lambda: all(cluster.has_bytes_on_disk(node, data[-64:]) for node in drained_nodes),
               "the batches are stored")
    files.record_write("/file", 0, data)
    file.close()
    cluster.kill_nodes(*drained_nodes)  # Before they save the record.
    right_path = take_backup(cluster, "right.backup")

    restore_cluster(cluster, wrong_path)
    for node in drained_nodes:
        cluster.run_command("drain", node, "--wait")
    wait_until(lambda: count_replica_logs(cluster, *drained_nodes) == 0, "the drains have ended")
    assert restore_cluster(cluster, right_path)["lost_found_file_count"] == 0
    files.verify_without_each_server()


def test_bytes_that_a_later_writer_may_have_replaced_give_an_error(
        start_cluster: StartCluster) -> None:
    """The replicas look the same after a commit whose record they had no time to save."""
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    files, data = ExpectedFiles(cluster), generate_bytes(8 * MIB)
    files.write_range("/file", 0, 2 * MIB)
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    writer = cluster.start_client()
    writer.open_file("/file", "w").write(MIB, data)
    wait_until(lambda: cluster.has_bytes_on_disk("ds0", data[:64]), "a batch is stored")
    cluster.kill_nodes("mds0")
    writer.process.kill()

    assert restore_cluster(cluster, backup_path)["lost_found_file_count"] == 0
    with cluster.start_client().open_file("/file") as file:
        assert file.read(0, MIB) == files.contents["/file"][:MIB]
        with pytest.raises(OSError) as error:
            file.read(MIB, 1)
        assert error.value.errno == errno.EIO
    cluster.run_command("accept-loss", "/file")
    files.verify_files()


def test_second_restore_notices_a_chmod_after_an_accepted_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("put", "-", "/file", input="saved")
    client, tail = cluster.start_client(), generate_bytes(8 * MIB)
    client.open_file("/file", "w").write(5, tail)
    wait_until(lambda: cluster.has_bytes_on_disk("ds0", tail[:64]), "a batch is stored")
    first_path = take_backup(cluster)
    cluster.kill_nodes("mds0")
    client.process.kill()
    restore_cluster(cluster, first_path)
    cluster.run_command("accept-loss", "/file")
    second_path = take_backup(cluster, "second.backup")
    mount = cluster.mount()
    os.chmod(mount.path / "file", 0o600)
    mount.unmount()
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, second_path)
    assert get_lost_causes(cluster) == {"/file": "changed"}


@pytest.mark.parametrize("keeps_old_form", [False, True])
def test_restore_of_an_earlier_backup_keeps_the_path_of_a_migrated_file(
        start_cluster: StartCluster, keeps_old_form: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    cluster.run_command("put", "-", "/file", "--stripe-count=1", input="older")
    old_id = get_file_id(cluster, "/file")
    wait_until_fsck_passes(cluster)
    backup_path = take_backup(cluster)
    if keeps_old_form:
        cluster.stop_node(list_stripe_servers(cluster, "/file")[0][0])
    cluster.run_command("migrate", "/file", "--stripe-unit=64K")
    content = "newer" if keeps_old_form else "older"
    if keeps_old_form:
        cluster.start_client().write_file("/file", content.encode())
    else:
        wait_until(lambda: not any(cluster.directory.glob(f"ds*/data/{old_id}-*")),
                   "the old form is deleted")
    assert cluster.run_command("get", "/file", "-").stdout == content
    for _ in range(2):
        restore_cluster(cluster, backup_path)
        assert cluster.run_json_command("ls", "/")["entries"] == []
        lost_files = list_lost_files(cluster)
        assert [file["path"] for file in lost_files.values() if file["id"] != old_id] == ["/file"]
        assert (old_id in lost_files) == keeps_old_form
    assert recover_known_files(cluster) == ["/file"]
    assert cluster.run_command("get", "/file", "-").stdout == content


def test_export_refuses_replicas_of_different_files(cluster: Cluster) -> None:
    output_path = cluster.directory / "exported"
    expect_command_error(cluster, "different files", "lost-found", "export", "diverged-1-7-0.log",
                         "diverged-1-8-1.log", "--output", output_path)
    assert not output_path.exists()


def test_hung_server_can_be_abandoned(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    files = ExpectedFiles(cluster).write_files(count=1, size=MIB)
    wait_until_fsck_passes(cluster)
    restore_backup(cluster, take_backup(cluster))
    start_in_turn(cluster, cluster.list_nodes("ds"))
    with pause_process(cluster.get_pid("ds1")):
        result = run_metadata_command(cluster, "finish-restore", "--abandon=ds1", check=False)
        assert result.returncode == 0, result.stderr
        files.verify_files()
    cluster.kill_nodes("ds1")


def test_recovered_file_must_fit_the_quota_of_its_directory(start_cluster: StartCluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("mkdir", "/project")
    cluster.run_command("quota", "set", "--directory", "/project", "--bytes", MIB)
    backup_path = take_backup(cluster)
    ExpectedFiles(cluster).write_range("/file", 0, 2 * MIB)
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    [file_id] = list_lost_files(cluster)
    expect_command_error(cluster, "quota", "lost-found", "recover", file_id, "/project/file")
    recover_file(cluster, file_id, "/file")
