"""The available space of `df` on servers and disks of different sizes."""

import errno
import os
import random
import time

import pytest

from cluster import test_move_estimates
from cluster.test_available_space_margin import SPACE_REPORT_SECONDS, check_available_space
from cluster.test_move_estimates import MountDisks
from cluster.test_operator_procedures import StartCluster
from cluster.workloads import MIB
from support.users import needs_root

pytestmark = needs_root

mount_disks = test_move_estimates.mount_disks


@pytest.mark.parametrize("disk_counts", [(2, 2, 1), (3, 3, 1, 2)])
def test_available_space_with_one_mirror_fits(
        start_cluster: StartCluster, mount_disks: MountDisks, disk_counts: tuple[int, ...]) -> None:
    cluster = start_cluster(data_servers=len(disk_counts), metadata_servers=1, mirrors=1)
    for node, disk_count in zip(cluster.list_nodes("ds"), disk_counts):
        mount_disks(cluster, node, [64] * disk_count)
    check_available_space(cluster, min_fraction=0.4)
    # A move that is started and dropped at each request for space takes hundreds of epochs.
    assert cluster.run_json_command("layout", "/file")["epoch"] < 50


# With the best disk for each replica in place of the worst, the first three show too much.
@pytest.mark.parametrize("seed", [13, 20, 23, 5, 7, 10])
def test_available_space_of_a_random_cluster_fits(
        start_cluster: StartCluster, mount_disks: MountDisks, seed: int) -> None:
    generator = random.Random(seed)
    server_count = generator.choice([3, 4, 5])
    options = {"mirrors": generator.choice([1, 2, 2, 2, 3]),
               "stripe_unit": generator.choice(["64KiB", "1MiB", "1MiB", "8MiB"])}
    cluster = start_cluster(data_servers=server_count, metadata_servers=1, **options)
    sizes = [[generator.choice([64, 64, 96]) for _ in range(generator.choice([1, 2, 3]))]
             for _ in range(server_count)]
    for index, node in enumerate(cluster.list_nodes("ds")):
        mount_disks(cluster, node, sizes[index if seed % 2 else 0])
    mount, data = cluster.mount(), os.urandom(generator.choice([47008, 128 << 10, MIB]))
    (mount.path / "other").write_bytes(os.urandom(generator.choice([0, 20]) * MIB))
    time.sleep(SPACE_REPORT_SECONDS)
    statistics = os.statvfs(mount.path)
    available_bytes = statistics.f_bavail * statistics.f_frsize
    with open(mount.path / "file", "wb", buffering=0) as file:
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            while True:
                is_last_call = 0 < available_bytes - file.tell() < len(data)
                file.write(data[:available_bytes - file.tell()] if is_last_call else data)
        print(f"RESULT {seed} {options} {sizes} {available_bytes=} written_bytes={file.tell()}")
        assert 0.3 * file.tell() <= available_bytes <= file.tell()
