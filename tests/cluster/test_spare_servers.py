"""The room that spare servers keep for written files with one stripe."""

import os
import subprocess
import time
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers
from cluster.workloads import MIB
from support.client import ClientError, File
from support.cluster import Cluster
from support.users import needs_root

ONE_STRIPE = {"stripe_count": 1}
SPACE_REPORT_SECONDS = 3


def write_blocks(file: File, block_count: int) -> None:
    for index in range(block_count):
        file.write(index * MIB, os.urandom(MIB))


@needs_root
@pytest.mark.parametrize("stripe_count, block_count", [(1, 40), (2, 56)])
def test_spare_with_several_disks_replaces_a_mirror(
        start_cluster: Callable[..., Cluster], request: pytest.FixtureRequest,
        stripe_count: int, block_count: int) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    for node in cluster.list_nodes("ds"):
        paths = [str(cluster.directory / node / f"disk{index}") for index in range(4)]
        for path in paths:
            os.mkdir(path)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M,mode=700", "tmpfs", path],
                           check=True)
            request.addfinalizer(
                lambda path=path: subprocess.run(["umount", "--lazy", path], check=True))
        cluster.reconfigure_node(node, data_dir=paths)
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="20s"))
    file = client.open_file("/file", "w", striping={"stripe_count": stripe_count})
    write_blocks(file, block_count)
    time.sleep(SPACE_REPORT_SECONDS)
    for index in range(24):
        try:
            client.write_file(f"/filler{index}", os.urandom(8 * MIB))
        except ClientError:
            client.remove_file("/filler0")
            break
    file.write(block_count * MIB, b"tail")
    time.sleep(SPACE_REPORT_SECONDS)
    cluster.kill_nodes(list_stripe_servers(cluster, "/file")[0][0])
    file.close()


def test_idle_open_files_leave_room_for_other_writers(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=8, metadata_servers=1, capacity="128MiB")
    client = cluster.start_client()
    paths = [f"/rank{index}" for index in range(180)]
    for path in paths:
        client.write_file(path, os.urandom(2 * MIB), striping=ONE_STRIPE)
    for path in paths:
        client.open_file(path, "w")
    time.sleep(SPACE_REPORT_SECONDS)
    client.write_file("/other", os.urandom(16 * MIB))


@needs_root
def test_available_space_excludes_the_room_on_spares(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="128MiB")
    client, mount = cluster.start_client(), cluster.mount()
    paths = [f"/rank{index}" for index in range(54)]
    for path in paths:
        client.write_file(path, os.urandom(2 * MIB), striping=ONE_STRIPE)
    for path in paths:
        client.open_file(path, "w")
    time.sleep(SPACE_REPORT_SECONDS)
    status = os.statvfs(mount.path)
    assert status.f_bavail > 0
    with client.open_file("/other", "w") as file:
        write_blocks(file, status.f_bavail * status.f_frsize * 3 // 4 // MIB)


def test_unreported_bytes_do_not_cause_an_early_refusal(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="64MiB")
    client = cluster.start_client()
    for _ in range(8):
        with client.open_file("/file", "w", striping=ONE_STRIPE) as file:
            write_blocks(file, 54)
        client.remove_file("/file")


def write_file_and_add_spares(cluster: Cluster, client) -> None:
    """Only ds2 is large enough for /file."""
    with client.open_file("/file", "w", striping=ONE_STRIPE) as file:
        write_blocks(file, 100)
    for node in ("ds2", "ds3"):
        cluster.start_node(node)
    cluster.reconfigure_node("ds3", capacity="64MiB")


def test_write_succeeds_while_the_spare_is_stopped(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="512MiB")
    client = cluster.start_client()
    write_file_and_add_spares(cluster, client)
    cluster.stop_node("ds2")
    client.write_file("/file", b"tail", 100 * MIB)


def test_write_succeeds_after_a_mirror_has_moved_to_the_only_spare(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="160MiB")
    client = cluster.start_client()
    write_file_and_add_spares(cluster, client)
    cluster.stop_node("ds0")
    for index in range(100, 103):
        client.write_file("/file", os.urandom(MIB), index * MIB)


def test_idle_file_does_not_block_a_server_that_is_too_small_for_it(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="256MiB")
    client = cluster.start_client()
    with client.open_file("/file", "w", striping=ONE_STRIPE) as file:
        write_blocks(file, 100)
    cluster.start_node("ds2")
    cluster.reconfigure_node("ds2", capacity="64MiB")
    idle_file = client.open_file("/file", "w")
    time.sleep(SPACE_REPORT_SECONDS)
    client.write_file("/other", os.urandom(8 * MIB), striping=ONE_STRIPE)
    with pytest.raises(ClientError, match="ds2 is full"):
        idle_file.write(100 * MIB, b"tail")


def test_two_new_servers_relieve_a_full_cluster(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="64MiB")
    client = cluster.start_client()
    for index in range(19):
        client.write_file(f"/filler{index}", os.urandom(4 * MIB))
    for node in ("ds3", "ds4"):
        cluster.start_node(node)
        cluster.reconfigure_node(node, capacity="2GiB")
    for index in range(64):
        write_blocks(client.open_file(f"/rank{index}", "w", striping=ONE_STRIPE), 1)
