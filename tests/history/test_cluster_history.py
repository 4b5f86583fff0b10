"""Records histories through the library and mounts under faults, and checks them."""

import contextlib
import os

import pytest

from history import faults, storage_faults
from history.clock import LocalClock
from history.recording import (INTERFACES, SERVER_COUNT, Recording, list_application_errors,
                               repeat_in_background)
from support.build import BINARY
from support.delay import delay_traffic
from support.loop_disk import has_loop_devices, limit_disk_sizes
from support.metrics import fetch_metrics
from support.processes import CORE_COUNT, wait_until

SOAK_DURATION = 300
SMALL_DISK_SIZE = 128 << 20
# Outgoing and incoming, in microseconds. Asymmetry moves a client's stamps away from the true time.
CLIENT_DELAYS = [(3000, 50), (50, 3000), (50, 50), (2000, 50), (50, 2000)]
# The same for one holder of directory leases, whose revocations arrive after a change could end.
LEASE_HOLDER_DELAYS = (50, 20_000)
METRICS_SAMPLE_COUNT = 200
RECORDERS_PER_INTERFACE = 2 if CORE_COUNT >= 8 else 1


class SharedMountFaults(faults.ClientFaults):
    """Acts on the first recorder's mount, which all but one recorder use."""

    def choose_target(self):
        return "client0"

    def inject_kill(self, name):
        self.inject_kill_of_process_on_mount(name)


def start_recording(start_cluster, lease, may_evict, is_soak, **options):
    cluster = start_cluster(data_servers=SERVER_COUNT, lease=f"{lease}s", move_delay="100ms",
                            is_partitionable=True, **options)
    recording = Recording(cluster, lease, may_evict)
    interfaces = os.environ.get("LEASEFS_HISTORY_INTERFACES", ",".join(INTERFACES)).split(",")
    for interface in ["library", *interfaces] * RECORDERS_PER_INTERFACE:
        recording.start_recorder(interface)
    mount = None  # Shared, as by the ranks of one machine.
    for interface in interfaces * RECORDERS_PER_INTERFACE:
        mount = recording.start_recorder(interface, workload="checkpoint", mount=mount) or mount
    if is_soak:
        recording.start_name_and_overwrite_recorders(interfaces)
    start_descriptor_recorders(recording, interfaces)
    wait_until(lambda: has_compressed_writes(cluster), "a data server stores compressed blocks")
    return recording


def has_compressed_writes(cluster):
    metrics = fetch_metrics(cluster, "ds0")
    return (metrics["leasefs_data_original_written_bytes_total"]
            > metrics["leasefs_data_written_bytes_total"])


def start_descriptor_recorders(recording, interfaces):
    for interface in interfaces:
        recording.start_recorder(interface, workload="descriptors")
    recording.wait_for_transfers()


def run_faults(recording, groups, duration):
    """Returns the checker's report, which has no violations, and the failed checkpoints."""
    with repeat_in_background(recording.run_checkpoint, BINARY):
        faults.run_fault_groups(groups, duration)
    recording.record_healthy_period()
    return recording.finish_history(), recording.checkpoint_failures


@pytest.mark.parametrize(
    "group_type", [faults.DataServerFaults, faults.MetadataServerFaults, faults.EtcdFaults],
    ids=lambda group_type: group_type.LABEL)
def test_single_server_faults_cause_no_violation_and_no_error(start_cluster, is_soak, group_type):
    recording = start_recording(start_cluster, lease=10, may_evict=False, is_soak=is_soak)
    group = group_type(recording.cluster, recording.log, max_duration=5)
    report, checkpoint_failures = run_faults(recording, [group], SOAK_DURATION * is_soak)
    assert not list_application_errors(report), report.format_text()
    assert not checkpoint_failures


@pytest.mark.parametrize("eviction_timeout", ["3s", "120s"])
def test_concurrent_faults_longer_than_the_lease_cause_no_violation(
        start_cluster, is_soak, eviction_timeout):
    recording = start_recording(start_cluster, lease=3, may_evict=True, is_soak=is_soak,
                                eviction_timeout=eviction_timeout)
    arguments = recording.cluster, recording.log, 6
    groups = [faults.DataServerFaults(*arguments), faults.MetadataServerFaults(*arguments),
              faults.EtcdFaults(*arguments), faults.ClientFaults(*arguments, recording)]
    groups[2].lock = groups[1].lock  # A cold start restarts the etcd members too.
    report, checkpoint_failures = run_faults(recording, groups, SOAK_DURATION * is_soak or 60)
    assert report.coverage["evict"] > 0 and report.coverage["replay:after expiry"] > 0
    assert not [failure for failure in checkpoint_failures if '"verified":false' in failure]


@pytest.mark.parametrize("has_faults", [False, True])
def test_many_descriptors_on_one_mount_cause_no_violation(start_cluster, is_soak, has_faults):
    cluster = start_cluster(data_servers=SERVER_COUNT, lease="3s" if has_faults else "10s",
                            is_partitionable=True)
    recording = Recording(cluster, lease=3 if has_faults else 10, may_evict=has_faults)
    mount = None
    for workload in ["mixed", "checkpoint", "descriptors"] * 3:
        mount = recording.start_recorder("mount", workload=workload, mount=mount)
    recording.start_recorder("mount")
    recording.wait_for_transfers()
    if has_faults:
        group = SharedMountFaults(cluster, recording.log, 4, recording)
        faults.run_fault_groups([group], SOAK_DURATION * is_soak or 10)
    recording.record_healthy_period()
    report = recording.finish_history()
    assert has_faults or not list_application_errors(report), report.format_text()


def test_general_outages_longer_than_the_eviction_timeout_cause_no_error(start_cluster, is_soak):
    recording = start_recording(start_cluster, lease=10, may_evict=False, is_soak=is_soak)
    # The recorders run only briefly between these faults, and the history needs its rarest call.
    wait_until(lambda: recording.count_events(rb'"kind":"recall"') >= 3, "a recorder recalls")
    group = faults.GeneralOutages(recording.cluster, recording.log, 15, recording)
    report, checkpoint_failures = run_faults(recording, [group], SOAK_DURATION * is_soak)
    assert not list_application_errors(report), report.format_text()
    assert not checkpoint_failures


def test_regular_writes_keep_their_order_behind_asymmetric_delays(start_cluster, is_soak):
    cluster = start_cluster(data_servers=SERVER_COUNT, is_partitionable=True)
    recording = Recording(cluster, lease=10, may_evict=False)
    with contextlib.ExitStack() as stack:
        for index, delays in enumerate(CLIENT_DELAYS):
            stack.enter_context(delay_traffic(BINARY.parent / "leasefs_packet_delay",
                                              cluster.get_group_id(f"client{index}"), *delays))
            recording.start_recorder("library" if index < 3 else "mount", workload="rows")
        recording.wait_for_transfers()
        group = faults.MetadataServerFaults(cluster, recording.log, max_duration=1)
        for _ in range(20 if is_soak else 1):
            recording.record_healthy_period()
            group.inject_kill(group.choose_target())
        recording.record_healthy_period()
        report = recording.finish_history()
    assert not list_application_errors(report), report.format_text()


def test_full_disks_refuse_writes_and_lose_none(start_cluster, request, is_soak):
    cluster = start_cluster(data_servers=SERVER_COUNT, is_partitionable=True)
    limit_disk_sizes(cluster, SMALL_DISK_SIZE, request.addfinalizer)
    recording = Recording(cluster, lease=10, may_evict=False)
    for interface in INTERFACES:
        recording.start_recorder(interface)
    start_descriptor_recorders(recording, INTERFACES)
    group = faults.SpaceFaults(cluster, recording.log, 3, recording)
    faults.run_fault_groups([group], 30 * is_soak)  # The recorders never remove their files.
    report = recording.finish_history()
    errors = list_application_errors(report)
    # A store that finds no space at its write-back is lost, which fails the descriptor.
    assert not [error for error in errors
                if "[Errno 28]" not in error and "(mapped file)" not in error], report.format_text()


def sample_intervals_without_request(cluster, server: str, method: str) -> list[tuple[int, int]]:
    """Returns (start, end) times of LocalClock between which `server` answered no `method`."""
    start_times, end_times = {}, {}  # By the count of requests.
    for _ in range(METRICS_SAMPLE_COUNT):
        request_time = LocalClock.get_earliest_time()
        metrics = fetch_metrics(cluster, server, f'method="{method}"')
        request_count = metrics["leasefs_metadata_request_duration_seconds_count"]
        start_times.setdefault(request_count, LocalClock.get_latest_time())
        end_times[request_count] = request_time
    return list(zip(start_times.values(), end_times.values()))


def test_cached_names_and_removed_open_files_stay_correct(start_cluster, is_soak):
    cluster = start_cluster(data_servers=SERVER_COUNT, is_partitionable=True)
    recording = Recording(cluster, lease=10, may_evict=False)
    server = cluster.get_active_metadata_server()

    def has_used_lease() -> bool:
        # The clock probe takes one round trip. A Stat request, which the server's count cannot tell
        # from the library's, would add a second.
        intervals = sample_intervals_without_request(cluster, server, "StatPath")
        return any(lookup.kind == "fetch" and lookup.size
                   and lookup.end - lookup.start < 2 * 1000 * sum(LEASE_HOLDER_DELAYS)
                   and any(start < lookup.start and lookup.end < end for start, end in intervals)
                   for lookup in recording.list_operations("client0"))

    with delay_traffic(BINARY.parent / "leasefs_packet_delay", cluster.get_group_id("client0"),
                       *LEASE_HOLDER_DELAYS):
        for interface in "mount", *INTERFACES:
            recording.start_recorder(interface, workload="names")
        wait_until(has_used_lease, "a stat sends only a clock probe")
        group = faults.LeaseFaults(cluster, recording.log, 0.5, recording)
        faults.run_fault_groups([group], SOAK_DURATION * is_soak or 10)
        report = recording.finish_history()
    assert not list_application_errors(report), report.format_text()


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
def test_overwrites_survive_reclamation_and_disk_failures(start_cluster, request, is_soak):
    cluster = start_cluster(data_servers=SERVER_COUNT)
    disks_by_node = {}
    for node in cluster.list_nodes("ds"):
        disks = disks_by_node[node] = storage_faults.ServerDisks(cluster, node)
        request.addfinalizer(disks.remove_disks)
        cluster.reconfigure_node(node, data_dir=disks.get_directories())
    recording = Recording(cluster, lease=10, may_evict=False)
    for interface in INTERFACES:
        recording.start_recorder(interface, workload="overwrites")
    wait_until(lambda: any(fetch_metrics(cluster, node)["leasefs_data_reclaimed_bytes_total"]
                           for node in disks_by_node), "a data server releases a segment")
    group = storage_faults.StorageFaults(cluster, recording.log, 2, recording, disks_by_node)
    faults.run_fault_groups([group], SOAK_DURATION * is_soak)
    report = recording.finish_history()
    assert not [error for error in list_application_errors(report)
                if "[Errno 28]" not in error and "[Errno 122]" not in error], report.format_text()
