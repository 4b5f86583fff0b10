"""The accounting of space on servers with several disks, and during drains."""

import errno
import os
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Callable

import pytest

from cluster.restores import list_stripe_servers
from cluster.test_spare_servers import ONE_STRIPE, SPACE_REPORT_SECONDS, write_blocks
from cluster.workloads import MIB
from support.client import ClientError
from support.cluster import Cluster
from support.users import needs_root

pytestmark = needs_root


@pytest.fixture
def start_disk_cluster(start_cluster: Callable[..., Cluster],
                       request: pytest.FixtureRequest) -> Callable[..., Cluster]:
    def start_servers(server_count: int, disk_sizes_mib: list[int]) -> Cluster:
        cluster = start_cluster(data_servers=server_count, metadata_servers=1)
        for node in cluster.list_nodes("ds"):
            paths = [str(cluster.directory / node / f"disk{index}")
                     for index in range(len(disk_sizes_mib))]
            for path, size_mib in zip(paths, disk_sizes_mib):
                os.mkdir(path)
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}M,mode=700",
                                "tmpfs", path], check=True)
                request.addfinalizer(
                    lambda path=path: subprocess.run(["umount", "--lazy", path], check=True))
            cluster.reconfigure_node(node, data_dir=paths)
        return cluster
    return start_servers


def start_client(cluster: Cluster):
    return cluster.start_client(config_path=cluster.write_client_config(operation_timeout="20s"))


def create_file(client, path: str, block_count: int, **options) -> None:
    with client.open_file(path, "w", **options) as file:
        write_blocks(file, block_count)


def catch_error(error_number: int, function: Callable, *arguments, **options) -> ClientError | None:
    try:
        function(*arguments, **options)
    except ClientError as error:
        if error.errno != error_number:
            raise
        return error
    return None


def fill_cluster(client) -> None:
    time.sleep(SPACE_REPORT_SECONDS)
    for index in range(100):
        if catch_error(errno.ENOSPC, create_file, client, f"/filler{index}", 6):
            break


def get_available_mib(cluster: Cluster) -> int:
    time.sleep(SPACE_REPORT_SECONDS)
    status = os.statvfs(cluster.mount().path)
    return status.f_bavail * status.f_frsize // MIB


def test_drain_leaves_one_disk_with_room_for_a_replacement(start_disk_cluster) -> None:
    cluster = start_disk_cluster(4, [64] * 4)
    client = start_client(cluster)
    cluster.run_command("drain", "ds3", "--wait")
    file = client.open_file("/file", "w", striping={"stripe_count": 3})
    write_blocks(file, 60)
    cluster.run_command("undrain", "ds3")
    for index in range(15):
        catch_error(errno.ENOSPC, create_file, client, f"/filler{index}", 16)
    time.sleep(SPACE_REPORT_SECONDS)
    cluster.run_command("drain", "ds3", "--wait", check=False)
    cluster.kill_nodes("ds0")
    assert catch_error(errno.ETIMEDOUT, file.close) is None


def test_files_with_two_stripes_survive_a_server_failure_on_a_full_cluster(
        start_disk_cluster) -> None:
    cluster = start_disk_cluster(3, [128])
    client, filler_client = start_client(cluster), start_client(cluster)
    files_by_server = defaultdict(list)  # The key is the server with two replicas of the file.
    for index in range(18):
        file = client.open_file(f"/file{index}", "w", striping={"stripe_count": 2})
        replica_counts = Counter(sum(list_stripe_servers(cluster, f"/file{index}"), []))
        files_by_server[max(replica_counts, key=replica_counts.get)].append(file)
    server_name = max(files_by_server, key=lambda name: len(files_by_server[name]))
    files = files_by_server[server_name][:6]
    for file in files:
        write_blocks(file, 10)
    fill_cluster(filler_client)
    cluster.kill_nodes(min(set(cluster.list_nodes("ds")) - {server_name}))
    for file in files:
        assert catch_error(errno.ETIMEDOUT, file.close) is None


def test_replicas_of_different_sizes_fit_into_the_disks_of_a_spare(start_disk_cluster) -> None:
    cluster = start_disk_cluster(3, [48] * 3)
    for index in range(3):
        path = cluster.directory / "ds2" / f"disk{index}"
        subprocess.run(["mount", "-o", "remount,size=24M", path], check=True)
    client, filler_client = start_client(cluster), start_client(cluster)
    cluster.run_command("drain", "ds2", "--wait")
    files = [client.open_file(f"/file{index}", "w", striping=ONE_STRIPE) for index in range(4)]
    cluster.run_command("undrain", "ds2")
    for file, block_count in zip(files, [10, 7, 7, 6]):
        write_blocks(file, block_count)
    fill_cluster(filler_client)
    cluster.kill_nodes("ds0")
    for file in files:
        assert catch_error(errno.ETIMEDOUT, file.close) is None


@pytest.mark.parametrize("server_count", [4, 5])
def test_file_that_fills_the_cluster_survives_the_largest_server(
        start_cluster, server_count: int) -> None:
    cluster = start_cluster(data_servers=server_count, metadata_servers=1, capacity="32MiB")
    cluster.reconfigure_node("ds0", capacity="128MiB")
    time.sleep(SPACE_REPORT_SECONDS)
    file = start_client(cluster).open_file("/file", "w")
    assert catch_error(errno.ENOSPC, write_blocks, file, 128) is not None
    cluster.kill_nodes("ds0")
    assert catch_error(errno.ETIMEDOUT, file.close) is None


def test_available_space_fits_beside_an_open_file(start_cluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="128MiB")
    client = start_client(cluster)
    file = client.open_file("/open", "w")
    write_blocks(file, 84)
    file.sync()
    block_count = get_available_mib(cluster) * 3 // 4
    assert block_count >= 24
    assert catch_error(errno.ENOSPC, create_file, client, "/file", block_count) is None


def test_available_space_fits_beside_an_open_file_of_the_same_mount(start_cluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="128MiB")
    client, directory = start_client(cluster), cluster.mount().path
    create_file(client, "/open", 84)
    with open(directory / "open", "ab", buffering=0) as file:
        file.write(b"x")
        time.sleep(SPACE_REPORT_SECONDS)
        status = os.statvfs(directory)
        block_count = status.f_bavail * status.f_frsize // MIB * 3 // 4
        assert catch_error(errno.ENOSPC, create_file, client, "/file", block_count) is None


def test_available_space_includes_the_reserve_of_a_closed_file(start_cluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="128MiB")
    create_file(start_client(cluster), "/file", 84)
    expected_mib, directory = get_available_mib(cluster), cluster.mount().path
    for _ in range(20):
        with open(directory / "file", "ab", buffering=0) as file:
            file.write(b"x")
        status = os.statvfs(directory)
        assert status.f_bavail * status.f_frsize // MIB >= 0.9 * expected_mib


def test_one_small_server_does_not_limit_the_available_space(start_cluster) -> None:
    cluster = start_cluster(data_servers=8, metadata_servers=1, capacity="96MiB")
    cluster.reconfigure_node("ds7", capacity="20MiB")
    available_mib = get_available_mib(cluster)
    assert available_mib >= 160
    client = start_client(cluster)
    assert catch_error(errno.ENOSPC, create_file, client, "/file", available_mib * 3 // 4) is None


def test_idle_large_file_leaves_room_for_other_writers(start_disk_cluster) -> None:
    cluster = start_disk_cluster(6, [64] * 4)
    client = start_client(cluster)
    create_file(client, "/large", 276)
    for index in range(5):
        create_file(client, f"/filler{index}", 48)
    client.open_file("/large", "w")
    time.sleep(SPACE_REPORT_SECONDS)
    assert catch_error(errno.ENOSPC, create_file, client, "/other", 1) is None


def test_file_with_one_stripe_fits_into_a_nearly_empty_cluster(start_disk_cluster) -> None:
    client = start_client(start_disk_cluster(3, [64] * 8))
    for index in range(6):
        assert catch_error(errno.ENOSPC, create_file, client, f"/file{index}", 36,
                           striping=ONE_STRIPE) is None


def test_available_space_fits_on_disks_of_different_sizes(start_disk_cluster) -> None:
    cluster = start_disk_cluster(4, [32, 200])
    block_count = get_available_mib(cluster) * 3 // 4
    client = start_client(cluster)
    assert catch_error(errno.ENOSPC, create_file, client, "/file", block_count) is None


def test_available_space_fits_during_a_drain(start_disk_cluster) -> None:
    cluster = start_disk_cluster(4, [256])
    client = start_client(cluster)
    for index in range(10):
        create_file(client, f"/filler{index}", 32)
    time.sleep(SPACE_REPORT_SECONDS)
    cluster.run_command("drain", "ds3", "--rate", "1MiB")
    block_count = get_available_mib(cluster) * 3 // 4
    assert catch_error(errno.ENOSPC, create_file, client, "/file", block_count) is None


def test_available_space_fits_on_servers_with_unequal_free_space(start_cluster) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, capacity="128MiB")
    cluster.reconfigure_node("ds2", capacity="80MiB")
    block_count = get_available_mib(cluster) * 9 // 10
    client = start_client(cluster)
    assert catch_error(errno.ENOSPC, create_file, client, "/file", block_count) is None


def test_open_files_with_one_stripe_do_not_block_a_drain(start_disk_cluster) -> None:
    cluster = start_disk_cluster(4, [64] * 8)
    client = start_client(cluster)
    cluster.run_command("drain", "ds3", "--wait")
    for index in range(4):
        create_file(client, f"/file{index}", 22, striping=ONE_STRIPE)
    cluster.run_command("undrain", "ds3")
    for index in range(4):
        create_file(client, f"/filler{index}", 72)
    for index in range(4):
        client.open_file(f"/file{index}", "w")
    time.sleep(SPACE_REPORT_SECONDS)
    result = cluster.run_command("drain", "ds3", "--wait", check=False)
    assert result.returncode == 0, result.stderr
