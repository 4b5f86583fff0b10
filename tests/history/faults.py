"""Injects faults into a local cluster, and logs them in the history.

The faults form groups that run concurrently. Within a group they run one at a time, and a
data server fault ends only when redundancy is full again, which is the limit of promise P1.
"""

import concurrent.futures
import contextlib
import errno
import os
import random
import signal
import threading
import time

from support import failures
from support.processes import kill_processes, list_child_processes, wait_until
from support.protocol import Protocol


class FaultGroup:
    """Each method named inject_* applies one fault and undoes it."""

    def __init__(self, cluster, log, max_duration):
        self.cluster = cluster
        self.random = random.Random()
        self.lock = threading.Lock()  # Held during each fault.
        self.log = log
        self._max_duration = max_duration

    def run_faults(self, end_time, has_failed):
        """Injects every fault in random order, at least once and until `end_time`."""
        names = [name for name in dir(self) if name.startswith("inject_")]
        while True:
            for name in self.random.sample(names, len(names)):
                if has_failed.is_set():
                    return
                fault = f"{self.LABEL} {name.removeprefix('inject_')}"
                with self.lock, self.log.record_operation("fault", fault=fault) as results:
                    results["target"] = self.choose_target()
                    getattr(self, name)(results["target"])
                time.sleep(self.random.uniform(0.1, 1))
            if time.monotonic() > end_time:
                return

    def wait_briefly(self):
        time.sleep(self.random.uniform(0.1, self._max_duration))


class ServerFaults(FaultGroup):
    def restart_node(self, node):
        self.wait_briefly()
        self.cluster.start_node(node)
        self.wait_for_recovery(node)

    def hold_failure(self, fail_node, node):
        with fail_node(self.cluster, node):
            self.wait_briefly()
        self.wait_for_recovery(node)

    def inject_kill(self, node):
        self.hold_failure(failures.kill_node, node)

    def inject_pause(self, node):
        self.hold_failure(failures.pause_node, node)

    def inject_partition(self, node):
        self.hold_failure(failures.isolate_node, node)

    def inject_blocked_input(self, node):
        self.hold_failure(failures.block_incoming_traffic, node)

    def inject_blocked_output(self, node):
        self.hold_failure(failures.block_outgoing_traffic, node)


class DiskFaults(ServerFaults):
    def inject_empty_disk(self, node):
        self.cluster.wipe_disk(node)
        self.restart_node(node)

    def inject_old_disk(self, node):
        self.cluster.copy_disk(node)
        self.restart_node(node)
        self.wait_briefly()
        self.cluster.restore_disk(node)
        self.restart_node(node)


class DataServerFaults(DiskFaults):
    LABEL = "ds"

    def choose_target(self):
        return self.random.choice(self.cluster.list_nodes("ds"))

    def wait_for_recovery(self, _):
        self.cluster.wait_until_healthy()

    def inject_partition_from_clients(self, node):
        self.hold_failure(failures.partition_from_clients, node)

    def inject_partition_from_metadata_servers(self, node):
        self.hold_failure(failures.partition_from_metadata_servers, node)

    def inject_kill_of_all(self, node):
        nodes = self.cluster.list_nodes("ds")
        self.cluster.kill_nodes(*nodes)
        self.cluster.start_nodes(nodes)
        self.wait_for_recovery(node)

    def inject_flipped_bits(self, node):
        def choose_offsets(data):
            size = len(data.rstrip(b"\0"))
            return [self.random.randrange(size)] if size > 4096 else []

        self.cluster.flip_bits(node, choose_offsets)
        self.wait_briefly()
        self.cluster.run_command("scrub", "--wait")
        self.wait_for_recovery(node)

    def inject_drain_and_rebalance(self, node):
        self.cluster.run_command("drain", node, "--wait")
        self.cluster.run_command("undrain", node)
        self.cluster.run_command("rebalance", "--wait")


class MetadataServerFaults(ServerFaults):
    LABEL = "mds"

    def choose_target(self):
        return self.cluster.get_active_metadata_server()

    def wait_for_recovery(self, _):
        self.cluster.get_active_metadata_server()

    def inject_partition_from_etcd(self, node):
        self.hold_failure(failures.partition_from_etcd, node)

    def inject_two_failovers(self, node):
        self.cluster.kill_nodes(node)
        self.inject_kill(self.choose_target())
        self.cluster.start_node(node)

    def inject_cold_start(self, _):
        nodes = self.cluster.list_nodes("etcd") + self.cluster.list_nodes("mds")
        self.cluster.kill_nodes(*nodes)
        self.wait_briefly()
        self.cluster.start_nodes(nodes)
        self.cluster.get_active_metadata_server()


class EtcdFaults(DiskFaults):
    LABEL = "etcd"

    def choose_target(self):
        return self.random.choice(self.cluster.list_nodes("etcd"))

    def wait_for_recovery(self, _):
        self.cluster.wait_until_etcd_is_healthy()


class FullClusterFaults(FaultGroup):
    """Fills data servers of a limited size with files of its own."""

    FILLER_WRITE_SIZES = (4 << 10, 64 << 10, 1 << 20)
    NO_SPACE_PATTERN = rb"\[Errno 28]"

    def __init__(self, cluster, log, max_duration, recording):
        super().__init__(cluster, log, max_duration)
        self._recording = recording

    def choose_target(self):
        return self.random.choice(self.cluster.list_nodes("ds"))

    def inject_full_cluster(self, _):
        with self._fill_cluster():
            self.wait_briefly()

    @contextlib.contextmanager
    def _fill_cluster(self):
        """Adds files until a recorder has got ENOSPC, because compaction keeps freeing space."""
        def add_filler():
            path = f"/filler{len(sizes)}"
            sizes[path] = 0
            with client.open_file(path, "w") as file:
                try:
                    while True:
                        length = self.random.choice(self.FILLER_WRITE_SIZES)
                        file.write(sizes[path], self.random.randbytes(length))
                        sizes[path] += length
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
            return self._recording.count_events(self.NO_SPACE_PATTERN) > refusal_count

        client = self.cluster.start_client()
        sizes = {}
        refusal_count = self._recording.count_events(self.NO_SPACE_PATTERN)
        wait_until(add_filler, "a recorder gets ENOSPC")
        yield
        for path, size in sizes.items():
            assert client.get_size(path) == size, path
            client.remove_file(path)
        client.disconnect()


class SpaceFaults(FullClusterFaults):
    LABEL = "space"

    def inject_restart_in_full_cluster(self, node):
        with self._fill_cluster(), failures.kill_node(self.cluster, node):
            self.wait_briefly()
        self.cluster.wait_until_healthy()

    def inject_failover_in_full_cluster(self, _):
        with self._fill_cluster():
            with failures.kill_node(self.cluster, self.cluster.get_active_metadata_server()):
                self.cluster.wait_until_healthy()
            self.wait_briefly()


class LeaseFaults(FaultGroup):
    """Keeps revocations from the holders of directory leases, and discards the soft layouts."""

    LABEL = "lease"
    PARTITION_COUNT = 8

    def __init__(self, cluster, log, max_duration, recording):
        super().__init__(cluster, log, max_duration)
        self._recording = recording

    def choose_target(self):
        return self.cluster.get_active_metadata_server()

    def inject_failover(self, node):
        with failures.kill_node(self.cluster, node):
            self.cluster.wait_until_healthy()

    def inject_short_partitions(self, _):
        """Only the start of a partition meets a lease."""
        for name in self.random.choices(self._recording.list_recorders_on_mounts(),
                                        k=self.PARTITION_COUNT):
            with failures.partition_from_metadata_servers(self.cluster, name):
                time.sleep(self.random.uniform(0.1, 0.3))
            self.wait_briefly()


class GeneralOutages(FaultGroup):
    """Each lasts for `max_duration`."""

    LABEL = "outage"

    def __init__(self, cluster, log, max_duration, recording):
        super().__init__(cluster, log, max_duration)
        self._recording = recording

    def choose_target(self):
        return "all"

    def inject_network_outage(self, _):
        with contextlib.ExitStack() as stack:
            for name in [*self.cluster.list_nodes("ds"), *self._recording.clients]:
                stack.enter_context(self.cluster.isolate_node(name))
            time.sleep(self._max_duration)
        self.cluster.wait_until_healthy()

    def inject_restart_of_all_servers(self, _):
        nodes = self.cluster.list_nodes()
        self.cluster.kill_nodes(*nodes)
        time.sleep(self._max_duration)
        self.cluster.start_nodes(nodes)
        self.cluster.wait_until_healthy()


class ClientFaults(FaultGroup):
    """Acts on the recorders of `recording`. Their names are also their firewall names."""

    LABEL = "client"

    def __init__(self, cluster, log, max_duration, recording):
        super().__init__(cluster, log, max_duration)
        self._recording = recording
        self._clients = recording.clients
        self._protocol = Protocol(cluster.start_client("operator"))

    def choose_target(self):
        return self.random.choice(list(self._clients))

    def inject_kill(self, _):
        recorder = self.random.choice(
            [recorder for recorder, mount in self._clients.values() if not mount])
        kill_processes(list_child_processes(recorder.pid))

    def inject_kill_of_process_on_mount(self, _):
        if names := self._recording.list_recorders_on_mounts():
            self._recording.kill_and_restart_recorder(self.random.choice(names))

    def inject_pause(self, name):
        def send_signal(signal_number):
            for pid in pids:
                # A recorder reaps a client that inject_kill() has killed at any time.
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

        pids = self._list_client_processes(name)
        try:
            # A recorder that waits for a write-back cannot stop while its mount is stopped.
            send_signal(signal.SIGSTOP)
            self.wait_briefly()
        finally:
            pids.reverse()
            send_signal(signal.SIGCONT)

    def inject_partition(self, name):
        with self.cluster.isolate_node(name):
            self.wait_briefly()

    def inject_partition_from_metadata_servers(self, name):
        with failures.partition_from_metadata_servers(self.cluster, name):
            self.wait_briefly()

    def inject_eviction(self, name):
        with contextlib.suppress(OSError):
            for pid in self._list_client_processes(name):
                for client_id in self._protocol.find_client_ids(pid):
                    with self.log.record_operation("evict", client_id=client_id):
                        self._protocol.call_metadata_server("Evict", {"client_id": client_id})

    def _list_client_processes(self, name):
        recorder, mount = self._clients[name]
        return [mount.process.pid, recorder.pid] if mount else list_child_processes(recorder.pid)


def run_fault_groups(groups, duration):
    """Runs the groups concurrently for at least `duration` seconds. Raises the first failure."""
    has_failed = threading.Event()
    end_time = time.monotonic() + duration
    with concurrent.futures.ThreadPoolExecutor(len(groups)) as pool:
        futures = [pool.submit(group.run_faults, end_time, has_failed) for group in groups]
        try:
            for future in concurrent.futures.as_completed(futures):
                future.result()
        finally:
            has_failed.set()
