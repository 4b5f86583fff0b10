"""Records histories through the library, mounts and preload under faults, and checks them."""

import concurrent.futures
import itertools
import os
import sys
import threading

import pytest

from history import checker, faults, recorder
from history.clock import LocalClock
from history.events import HistoryLog, load_operations
from support.build import PRELOAD_LIBRARY, REPOSITORY
from support.cluster import parse_json_output
from support.processes import CORE_COUNT, wait_until
from support.protocol import Protocol

DIRECTORY = "/history"
SERVER_COUNT = 5
SOAK_DURATION = 300
FILE_OPERATIONS = ("open", "stat", "write", "append", "read", "sync", "truncate", "lock", "unlock",
                   "close", "fstat", "stage", "rename", "remove", "fetch")
# The files of a history rarely reach the default. With the second value, bypassing starts mid-file.
PRELOAD_THRESHOLDS = ("0", "256KiB")


class Recording:
    """Runs the recorders, and checkpoints as background load, until run_faults() returns."""

    def __init__(self, start_cluster, lease, may_evict):
        self.cluster = start_cluster(data_servers=SERVER_COUNT, lease=f"{lease}s",
                                     move_delay="100ms", is_partitionable=True)
        self.clients = {}
        self._output = self.cluster.directory / "history"
        self._output.mkdir()
        self.log = HistoryLog(self._output, LocalClock())
        self._flags = ["--lease", lease, *([] if may_evict else ["--no-evictions"])]
        client = self.cluster.start_client()
        recorder.create_directory(client, DIRECTORY, SERVER_COUNT)
        client.disconnect()
        interfaces = os.environ.get("LEASEFS_HISTORY_INTERFACES", "library,mount,preload")
        self._interfaces = interfaces.split(",")
        self._preload_thresholds = itertools.cycle(PRELOAD_THRESHOLDS)
        for interface in ["library", *self._interfaces] * (2 if CORE_COUNT >= 8 else 1):
            self._start_recorder(interface)
        self._is_finished = threading.Event()
        self._checkpoints = concurrent.futures.ThreadPoolExecutor(1).submit(self._run_checkpoints)

    def run_faults(self, groups, duration):
        """Returns the checker's report, which has no violations, and the failed checkpoints."""
        try:
            faults.run_fault_groups(groups, duration)
        finally:
            self._is_finished.set()
        checkpoint_failures = self._checkpoints.result()
        for name, (process, _) in self.clients.items():
            process.terminate()
            assert process.wait(300) == 0, self.cluster.get_client_log_path(name).read_text()
        self._read_back_files()
        operations = load_operations([self._output])
        report = checker.check_history(operations, min(CORE_COUNT, 8))
        print(report.format_text())
        assert not report.violations, report.format_text()
        for kind in ["write", "append", "read", "sync", "lock", "rename", "fetch",
                     "replay:after recall", "replay:accepted while valid",
                     *(f"open:{interface}" for interface in self._interfaces)]:
            assert report.coverage[kind] > 0, f"the history has no {kind}"
        return report, checkpoint_failures

    def _start_recorder(self, interface):
        name = f"client{len(self.clients)}"
        command = [sys.executable, "-m", "history", "record", "--directory", DIRECTORY,
                   "--output", self._output, "--duration", 24 * 3600, *self._flags]
        environment = {**self.cluster.environment, "PYTHONPATH": str(REPOSITORY / "tests")}
        mount = None if interface == "library" else self.cluster.mount(name=name)
        if mount:
            command += ["--mount", mount.path]
        if interface == "preload":
            environment["LD_PRELOAD"] = str(PRELOAD_LIBRARY)
            environment["LEASEFS_PRELOAD_THRESHOLD"] = next(self._preload_thresholds)
        process = self.cluster.start_process(command, name, env=environment)
        self.clients[name] = process, mount
        if interface == "preload":
            protocol = Protocol(self.cluster.start_client())
            wait_until(lambda: protocol.find_client_ids(process.pid), f"{name} bypasses FUSE")

    def _run_checkpoints(self):
        failures = []
        group_id = self.cluster.get_group_id("client-benchmark")
        while not self._is_finished.wait(1):
            with self.log.record_operation("checkpoint"):
                result = self.cluster.run_command(
                    "bench", "checkpoint", "--clients=8", "--size=64M", "--pattern=strided",
                    "--json", check=False, group=group_id)
            if result.returncode != 0 or not parse_json_output(result.stdout)["verified"]:
                failures.append(result.stdout + result.stderr[-1000:])
        return failures

    def _read_back_files(self):
        """Reads everything with all servers, and again after the loss of one."""
        paths = checker.list_existing_paths(load_operations([self._output]))
        self.cluster.wait_until_healthy()
        recorder.record_final_reads(self.log, DIRECTORY, paths, self.cluster.start_client())
        self.cluster.run_command("fsck")
        self.cluster.wipe_disk("ds0")
        recorder.record_final_reads(self.log, DIRECTORY, paths, self.cluster.start_client())


def list_application_errors(report):
    return [error for error in report.errors if error.startswith(FILE_OPERATIONS)]


@pytest.mark.parametrize(
    "group_type", [faults.DataServerFaults, faults.MetadataServerFaults, faults.EtcdFaults],
    ids=lambda group_type: group_type.LABEL)
def test_single_server_faults_cause_no_violation_and_no_error(start_cluster, is_soak, group_type):
    recording = Recording(start_cluster, lease=10, may_evict=False)
    group = group_type(recording.cluster, recording.log, max_duration=5)
    report, checkpoint_failures = recording.run_faults([group], SOAK_DURATION * is_soak)
    assert not list_application_errors(report), report.format_text()
    assert not checkpoint_failures


def test_concurrent_faults_longer_than_the_lease_cause_no_violation(start_cluster, is_soak):
    recording = Recording(start_cluster, lease=3, may_evict=True)
    arguments = recording.cluster, recording.log, 6
    groups = [faults.DataServerFaults(*arguments), faults.MetadataServerFaults(*arguments),
              faults.EtcdFaults(*arguments), faults.ClientFaults(*arguments, recording.clients)]
    groups[2].lock = groups[1].lock  # A cold start restarts the etcd members too.
    report, checkpoint_failures = recording.run_faults(groups, SOAK_DURATION * is_soak or 60)
    assert report.coverage["evict"] > 0 and report.coverage["replay:after expiry"] > 0
    assert not [failure for failure in checkpoint_failures if '"verified":false' in failure]
