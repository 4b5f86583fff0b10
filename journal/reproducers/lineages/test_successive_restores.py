"""Four successive restores, each with a stale mirror and a restart of the metadata server.

Every data server reports in every restore, so every file must be intact and unmarked. Needs
PYTHONPATH=tests:journal/reproducers/backups and LEASEFS_BUILD. SEEDS is FIRST:END. If
INITIAL_BINARY is set, that binary runs the first restore, and an upgrade follows it.
"""

import os
import random
from collections.abc import Callable
from pathlib import Path

import pytest
from test_random_late_restores import Workload

from cluster.restores import (restore_backup, start_in_turn, stop_data_servers, take_backup,
                              wait_until_fsck_passes)
from conftest import start_cluster, work_directory, work_directory_parent  # noqa: F401
from support.build import BINARY
from support.cluster import Cluster

OPERATION_NAMES = ["write"] * 6 + ["rewrite", "truncate", "truncate", "chmod", "rename"]


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("SEEDS", "0:3").split(":"))))
def test_successive_restores_keep_every_file(
        start_cluster: Callable[..., Cluster],  # noqa: F811
        request: pytest.FixtureRequest, seed: int) -> None:
    request.node.has_failed = False
    generator = random.Random(seed)
    cluster = start_cluster(data_servers=3, metadata_servers=1, snapshot_entries=200,
                            binary=Path(os.environ.get("INITIAL_BINARY", BINARY)))
    workload = Workload(cluster, generator)
    workload.run_operations(120, OPERATION_NAMES)
    backup_paths = []
    for restore_number in range(1, 5):
        backup_paths.append(take_backup(cluster, f"{restore_number}.backup"))
        workload.record_step("backup")
        workload.run_operations(60, OPERATION_NAMES)
        stale_node = generator.choice(cluster.list_nodes("ds"))
        has_stale_mirror = cluster.binary == BINARY and seed % 4 != 3
        if has_stale_mirror:
            wait_until_fsck_passes(cluster)
            cluster.stop_node(stale_node)
            cluster.copy_disk(stale_node)
            start_in_turn(cluster, [stale_node])
            workload.record_step("stale")
        workload.run_operations(60, OPERATION_NAMES)
        wait_until_fsck_passes(cluster)
        workload.mount.unmount()
        stop_data_servers(cluster)
        if has_stale_mirror:
            cluster.restore_disk(stale_node)
        backup_path = generator.choice(backup_paths) if seed % 2 else backup_paths[-1]
        restore_backup(cluster, backup_path,
                       *(["--number", restore_number] if restore_number > 1 else []))
        first_node, *other_nodes = generator.sample(cluster.list_nodes("ds"), k=3)
        start_in_turn(cluster, [first_node])
        cluster.kill_nodes("mds0")
        cluster.start_node("mds0")
        start_in_turn(cluster, other_nodes)
        workload.mount = cluster.mount()
        workload.record_step(f"restore_{backup_path.stem}")
        workload.check_files(f"restore{restore_number}")
        workload.accept_losses()
        workload.run_operations(50, OPERATION_NAMES)
        if cluster.binary != BINARY:
            workload.mount.unmount()
            cluster.binary = BINARY
            for node in cluster.list_nodes("mds") + cluster.list_nodes("ds"):
                cluster.reconfigure_node(node)
            workload.mount = cluster.mount()
            workload.record_step("upgrade")
    assert workload.mismatches == []
