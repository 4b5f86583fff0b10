"""Upgrades after faults under an earlier release, and with late or missing data servers."""

import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster.restores import (StartCluster, list_stripe_servers, stop_data_servers,
                              wait_until_fsck_passes)
from cluster.workloads import MIB, ExpectedFiles, generate_bytes
from formats.test_earlier_journals import (LAST_FORMAT_5_RELEASE, MountedFiles,
                                           change_file_at_random, start_release)
from support.build import BINARY
from support.cluster import Cluster
from support.processes import pause_process, wait_until
from support.releases import RELEASES, get_release_binary

BLOCK_SIZE = 65536
# A replica remembers the commits of 65,536 layouts.
FORGETTING_DESCRIPTOR_COUNT = 65_600


def upgrade_without_server(cluster: Cluster, late_node: str) -> None:
    cluster.kill_nodes("mds0")
    stop_data_servers(cluster)
    cluster.binary = BINARY
    nodes = [node for node in cluster.list_nodes("ds") if node != late_node]
    cluster.start_nodes(["mds0", *nodes])
    for node in nodes:
        cluster.wait_for_server_state(node, "up")


def truncate_without_open(files: ExpectedFiles, sizes: dict[str, int]) -> None:
    """A writer would make the metadata server replace the absent mirrors."""
    mounted = MountedFiles(files.cluster)
    mounted.contents = files.contents
    for path, size in sizes.items():
        mounted.truncate_file(path, size)
    mounted.mount.unmount()


def test_late_mirror_with_unlisted_records_undoes_no_truncate(start_cluster: StartCluster) -> None:
    cluster = start_release(start_cluster, LAST_FORMAT_5_RELEASE, repair_delay="1h")
    mounted = MountedFiles(cluster)
    mounted.write_range("/file", 0, MIB)
    wait_until_fsck_passes(cluster)
    late_node, down_node = list_stripe_servers(cluster, "/file")[0]
    cluster.stop_node(down_node)
    for index in range(1, 21):
        mounted.truncate_file("/file", MIB + index)
    assert mounted.get_local_path("/file").read_bytes() == mounted.contents["/file"]
    files = mounted.take_expected_files()

    upgrade_without_server(cluster, late_node)
    truncate_without_open(files, {"/file": 0})
    cluster.start_node(late_node)
    cluster.wait_until_healthy()
    files.write_range("/file", MIB // 2, 3)
    files.verify_without_each_server()
    wait_until_fsck_passes(cluster)


def test_loss_that_a_truncate_has_ended_does_not_return(start_cluster: StartCluster) -> None:
    cluster = start_release(start_cluster, LAST_FORMAT_5_RELEASE, lease="2s")
    mounted = MountedFiles(cluster)
    paths = ("/repaired", "/incomplete")
    evicted_mount = cluster.mount()
    descriptors = []
    for path in paths:
        mounted.write_range(path, 0, 8 * BLOCK_SIZE)
        descriptors.append(os.open(evicted_mount.path / path[1:], os.O_WRONLY))
    for descriptor in descriptors:
        os.pwrite(descriptor, bytes(BLOCK_SIZE), 8 * BLOCK_SIZE)

    def is_incomplete(path: str) -> bool:
        return cluster.run_json_command("stat", path)["is_incomplete"]

    with pause_process(evicted_mount.process.pid):
        # A new process would close its copies of the descriptors, and wait for the mount.
        wait_until(lambda: "lost write transaction" in cluster.read_log("mds0"),
                   "the paused mount is evicted")
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    wait_until(lambda: all(map(is_incomplete, paths)), "the mount has reported its losses")
    mounted.truncate_file("/repaired", 2 * BLOCK_SIZE)
    mounted.write_range("/repaired", 4 * BLOCK_SIZE, BLOCK_SIZE)
    assert not is_incomplete("/repaired")
    del mounted.contents["/incomplete"]
    files = mounted.take_expected_files()

    cluster.upgrade()
    assert not is_incomplete("/repaired") and is_incomplete("/incomplete")
    files.verify_files()


@pytest.mark.parametrize("is_upgraded_twice", [False, True])
def test_commit_of_a_forgotten_layout_stays_readable(start_cluster: StartCluster, is_soak: bool,
                                                     is_upgraded_twice: bool) -> None:
    """Release 0.3.0 has made such a file unreadable. LegacyCommitTest has the short form."""
    if not is_soak:
        pytest.skip("it opens 65,600 descriptors")
    cluster = start_cluster(data_servers=2, binary=get_release_binary(LAST_FORMAT_5_RELEASE),
                            snapshot_entries=1_000_000)
    mounted = MountedFiles(cluster)
    local_path = mounted.get_local_path("/shared")
    content = generate_bytes(FORGETTING_DESCRIPTOR_COUNT + 1)

    def write_byte(descriptor: int, offset: int) -> None:
        os.pwrite(descriptor, content[offset:offset + 1], offset)
        os.close(descriptor)

    first_descriptor = os.open(local_path, os.O_WRONLY | os.O_CREAT)
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda offset: write_byte(os.open(local_path, os.O_WRONLY), offset),
                      range(FORGETTING_DESCRIPTOR_COUNT)))
    write_byte(first_descriptor, FORGETTING_DESCRIPTOR_COUNT)
    mounted.record_write("/shared", 0, content)
    files = mounted.take_expected_files()
    wait_until_fsck_passes(cluster)
    if is_upgraded_twice:
        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        cluster.binary = get_release_binary("3661baf9")
        cluster.start_all_nodes()
        assert cluster.run_command("get", "/shared", os.devnull, check=False).returncode != 0
    cluster.upgrade()
    files.verify_without_each_server()


def run_history(mounted: MountedFiles, generator: random.Random, paths: list[str]) -> bool:
    """Returns whether a data server is down at the end."""
    cluster = mounted.cluster
    down_node = None
    with contextlib.ExitStack() as stack:
        open_files = {path: stack.enter_context(open(mounted.get_local_path(path), "r+b", 0))
                      for path in paths[:2]}
        for _ in range(40):
            choice = generator.random()
            if choice < 0.05 and down_node:
                cluster.start_node(down_node)
                cluster.wait_until_healthy()
                down_node = None
            elif choice < 0.1 and not down_node:
                down_node = generator.choice(cluster.list_nodes("ds"))
                cluster.kill_nodes(down_node)
            elif choice < 0.3:
                path, file = generator.choice(list(open_files.items()))
                offset, data = generator.randrange(MIB), generate_bytes(1000)
                os.pwrite(file.fileno(), data, offset)
                os.fsync(file.fileno())
                mounted.record_write(path, offset, data)
            else:
                change_file_at_random(mounted, generator, generator.choice(paths))
    # These changes need no data server, so they leave degraded stripes.
    if not down_node and generator.random() < 0.7:
        cluster.wait_until_healthy()
        down_node = generator.choice(cluster.list_nodes("ds"))
        cluster.kill_nodes(down_node)
    for path in paths:
        for _ in range(generator.choice([0, 1, 60])):
            mounted.truncate_file(path, len(mounted.contents[path]) + 1)
    return down_node is not None


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("release", RELEASES)
def test_random_history_survives_an_upgrade_with_a_late_server(
        start_cluster: StartCluster, is_soak: bool, release: str, seed: int) -> None:
    seed = random.randrange(1 << 32) if is_soak else seed
    print(f"seed {seed}")
    generator = random.Random(seed)
    cluster = start_release(start_cluster, release, stripe_unit="256K", repair_delay="1h",
                            snapshot_entries=generator.choice([50, 20_000]))
    mounted = MountedFiles(cluster)
    mounted.get_local_path("/directory").mkdir()
    paths = [f"/directory/file{index}" for index in range(4)]
    for path in paths:
        mounted.write_range(path, 0, MIB)
    is_degraded = run_history(mounted, generator, paths)
    files = mounted.take_expected_files()
    if not is_degraded:
        cluster.wait_until_healthy()
    if generator.random() < 0.5:
        cluster.kill_nodes(*cluster.list_nodes("ds"))

    late_node = generator.choice(cluster.list_nodes("ds"))
    upgrade_without_server(cluster, late_node)
    if not is_degraded:
        files.verify_files()
    truncate_without_open(files, {path: generator.randint(0, len(files.contents[path]) // 2)
                                  for path in paths[1:]})
    cluster.start_node(late_node)
    cluster.wait_until_healthy()
    for path in paths:
        files.write_range(path, 2 * MIB, 1000)
    files.verify_files()
    wait_until_fsck_passes(cluster)
