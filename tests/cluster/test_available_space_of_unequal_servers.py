"""The available space of `df` on servers of different sizes, with one mirror."""

import pytest

from cluster import test_move_estimates
from cluster.test_available_space_margin import check_available_space
from cluster.test_move_estimates import MountDisks
from cluster.test_operator_procedures import StartCluster
from support.users import needs_root

mount_disks = test_move_estimates.mount_disks


# Not strict: the file exceeds the available space by only 1 to 9 MiB, depending on its moves.
@needs_root
@pytest.mark.parametrize("disk_counts", [
    (2, 2, 1), pytest.param((3, 3, 1, 2), marks=pytest.mark.xfail(
        strict=False, raises=AssertionError,
        reason="df has no margin for the replicas that must move off the smallest server"))])
def test_available_space_with_one_mirror_fits(
        start_cluster: StartCluster, mount_disks: MountDisks, disk_counts: tuple[int, ...]) -> None:
    cluster = start_cluster(data_servers=len(disk_counts), metadata_servers=1, mirrors=1)
    for node, disk_count in zip(cluster.list_nodes("ds"), disk_counts):
        mount_disks(cluster, node, [64] * disk_count)
    check_available_space(cluster, min_fraction=0.4)
