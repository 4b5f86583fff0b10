"""Records a history during a rolling upgrade from each earlier release."""

import itertools
import time

import pytest

from history.posix_client import PosixClient
from history.recording import (INTERFACES, SERVER_COUNT, Recording, list_application_errors,
                               repeat_in_background)
from support.build import BINARY
from support.releases import FIRST_RELEASE, RELEASES, get_release_binary

STEP_DURATION = 3  # Seconds of history for each combination of versions.
KEPT_CHECKPOINT_INTERVAL = 5


def upgrade_servers(cluster):
    """Follows "Rolling restart" in docs/operations.md."""
    active_server = cluster.get_active_metadata_server()
    metadata_servers = sorted(cluster.list_nodes("mds"), key=lambda node: node == active_server)
    servers = metadata_servers + cluster.list_nodes("ds")

    def is_upgraded(node):
        return BINARY.samefile(f"/proc/{cluster.get_pid(node)}/exe")

    assert not any(map(is_upgraded, servers))
    for node in cluster.list_nodes("etcd") + servers:
        time.sleep(STEP_DURATION)
        cluster.stop_node(node)
        cluster.start_node(node)
        cluster.wait_until_etcd_is_healthy()
        cluster.wait_until_healthy()
    assert all(map(is_upgraded, servers))


@pytest.mark.parametrize("release", RELEASES)
def test_rolling_upgrade_causes_no_violation_and_no_error(start_cluster, release):
    previous_binary = get_release_binary(release)
    cluster = start_cluster(data_servers=SERVER_COUNT, binary=previous_binary)
    recording = Recording(cluster, lease=10, may_evict=False)
    seeds = itertools.count(KEPT_CHECKPOINT_INTERVAL)
    kept_seeds = []

    def write_checkpoint(binary):
        seed = next(seeds)
        flags = [f"--seed={seed}"]
        if seed % KEPT_CHECKPOINT_INTERVAL == 0:
            kept_seeds.append(seed)
            flags.append("--keep")
        recording.run_checkpoint(binary, *flags)

    write_checkpoint(previous_binary)
    for interface in INTERFACES:
        recording.start_recorder(interface)
    recording.start_name_and_overwrite_recorders(INTERFACES[:2])
    recording.wait_for_transfers()
    previous_mount_ids = {PosixClient(mount.path).instance_id
                          for _, mount in recording.clients.values() if mount}
    with repeat_in_background(write_checkpoint, previous_binary):
        time.sleep(STEP_DURATION)
        cluster.binary = BINARY
        for interface in INTERFACES:
            recording.start_recorder(interface)
        recording.start_name_and_overwrite_recorders(INTERFACES[:2])
        recording.wait_for_transfers()
        with repeat_in_background(write_checkpoint, BINARY):
            upgrade_servers(cluster)
            time.sleep(STEP_DURATION)
    cluster.run_command("scrub", "--wait")
    has_old_rules = release == FIRST_RELEASE
    report = recording.finish_history(has_old_rules, previous_mount_ids if has_old_rules else ())
    for binary, seed in itertools.product([previous_binary, BINARY], kept_seeds):
        recording.run_checkpoint(binary, f"--seed={seed}", "--verify-only")
    assert not list_application_errors(report), report.format_text()
    assert not recording.checkpoint_failures
