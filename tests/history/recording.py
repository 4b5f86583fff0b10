"""Records a history on a local cluster, and checks it."""

import concurrent.futures
import contextlib
import functools
import re
import signal
import sys
import threading
import time

from history import checker, recorder
from history.clock import LocalClock
from history.events import HistoryLog, load_operations
from support.build import REPOSITORY
from support.cluster import parse_json_output
from support.interception import add_interception
from support.kernel import HAS_SHARED_MAPPINGS
from support.processes import CORE_COUNT, wait_until

DIRECTORY = "/history"
SERVER_COUNT = 5
HEALTHY_DURATION = 9  # Seconds. Leaves 3 s of reads after the commits by age are due.
# Of the recorders of one history. Two mounts stand for two machines.
INTERFACES = ("library", "mount", "mount")
FILE_OPERATIONS = ("open", "stat", "write", "append", "read", "sync", "truncate", "lock", "unlock",
                   "close", "fstat", "stage", "rename", "remove", "fetch", "layout", "unlink",
                   "map")
# By workload and interface.
REQUIRED_COVERAGE = {
    ("mixed", "library"): ["write", "append", "read", "sync", "lock", "lock:shared", "lock:flock",
                           "open:additional", "rename", "fetch", "replay:after recall",
                           "replay:accepted while valid"],
    ("mixed", "mount"): ["write", "read"],
    ("checkpoint", "library"): ["writev", "readv", "open:relaxed", "layout", "unlink"],
    ("checkpoint", "mount"): ["writev", "readv"],
    ("descriptors", "mount"): ["open:threaded", "open:unchecked",
                               *(["read:mapped", "write:mapped"] if HAS_SHARED_MAPPINGS else [])],
    ("names", "mount"): ["fetch:held"],
    ("sizes", "mount"): ["stat", "append", "truncate"],
    ("overwrites", "mount"): ["write", "read"],
}


class Recording:
    """`clients` maps the name of each recorder to its process and its Mount, if any."""

    def __init__(self, cluster, lease, may_evict):
        self.cluster = cluster
        self.clients = {}
        self.checkpoint_failures = []
        self._output = cluster.directory / "history"
        self._output.mkdir()
        self.log = HistoryLog(self._output, LocalClock())
        self._flags = ["--lease", lease, *([] if may_evict else ["--no-evictions"])]
        self._interfaces = {}  # By the name of the recorder.
        self._process_starters = {}
        self._required_coverage = []
        client = cluster.start_client()
        recorder.create_directory(client, DIRECTORY, SERVER_COUNT)
        client.disconnect()

    def start_recorder(self, interface, workload="mixed", mount=None):
        """Returns its Mount, if any. A new client or mount has the build of `cluster.binary`."""
        name = f"client{len(self.clients)}"
        command = [sys.executable, "-m", "history", "record", "--directory", DIRECTORY,
                   "--output", self._output / name, "--workload", workload,
                   "--duration", 24 * 3600, *self._flags]
        environment = {**self.cluster.environment, "PYTHONPATH": str(REPOSITORY / "tests"),
                       "LEASEFS_BINARY": str(self.cluster.binary)}
        mount = None if interface == "library" else mount or self.cluster.mount(name=name)
        if mount:
            command += ["--mount", mount.path]
            if len(self.clients) % 2 == 1:  # Each history thus has both ways of writing.
                environment = add_interception(environment)
        self._process_starters[name] = functools.partial(
            self.cluster.start_process, command, name, env=environment)
        self.clients[name] = self._process_starters[name](), mount
        self._interfaces[name] = interface
        self._required_coverage += [f"open:{interface}",
                                    *REQUIRED_COVERAGE.get((workload, interface), [])]
        return mount

    def start_name_and_overwrite_recorders(self, interfaces):
        for interface in interfaces:
            mount = self.start_recorder(interface, workload="names")
            self.start_recorder(interface, workload="overwrites", mount=mount)

    def list_recorders_on_mounts(self):
        return [name for name, interface in self._interfaces.items() if interface == "mount"]

    def kill_and_restart_recorder(self, name):
        process, mount = self.clients[name]
        process.kill()
        self._wait_for_exit(name, -signal.SIGKILL)
        self.clients[name] = self._process_starters[name](), mount

    def count_events(self, pattern, name="*"):
        """Returns the matches of `pattern` in the logs of recorder `name`, by default of all."""
        return sum(len(re.findall(pattern, path.read_bytes()))
                   for path in self._output.glob(f"{name}/*.jsonl"))

    def list_operations(self, name):
        return load_operations([self._output / name])

    def wait_for_transfers(self):
        """Waits until each recorder on a mount has started one more read or write."""
        def count_transfers(name):
            return self.count_events(rb'"kind":"(?:read|write)v?"', name)

        counts = {name: count_transfers(name) for name in self.list_recorders_on_mounts()}
        for name, count in counts.items():
            wait_until(lambda: count_transfers(name) > count, f"{name} reads or writes")

    def run_checkpoint(self, binary, *flags):
        """Adds the output of a run that fails to `checkpoint_failures`."""
        with self.log.record_operation("checkpoint"):
            result = self.cluster.run_command(
                "bench", "checkpoint", "--clients=8", "--size=64M", "--pattern=strided", "--json",
                *flags, binary=binary, check=False,
                group=self.cluster.get_group_id("client-benchmark"))
        if result.returncode != 0 or not parse_json_output(result.stdout)["verified"]:
            self.checkpoint_failures.append(result.stdout + result.stderr[-1000:])

    def record_healthy_period(self):
        """Call this after the faults. The checker requires the commits by age only then."""
        self.cluster.wait_until_healthy()
        self.wait_for_transfers()
        with self.log.record_operation("healthy"):
            time.sleep(HEALTHY_DURATION)

    def finish_history(self):
        """Stops the recorders and returns the checker's report, which has no violations."""
        self.wait_for_transfers()
        for process, _ in self.clients.values():
            process.terminate()
        for name in self.clients:
            self._wait_for_exit(name, 0)
        self._read_back_files()
        operations = load_operations([self._output])
        report = checker.check_history(operations, min(CORE_COUNT, 8))
        print(report.format_text())
        assert not report.violations, report.format_text()
        for kind in self._required_coverage:
            assert report.coverage[kind] > 0, f"the history has no {kind}"
        return report

    def _wait_for_exit(self, name, expected_status):
        status = self.clients[name][0].wait(300)
        assert status == expected_status, self.cluster.get_client_log_path(name).read_text()

    def _read_back_files(self):
        """Reads everything with all servers, and again after the loss of one."""
        operations = load_operations([self._output])
        paths = checker.list_existing_paths(operations)
        self.cluster.wait_until_healthy()
        incomplete_paths = recorder.accept_losses(self.log, "/", paths, self.cluster.environment)
        assert not incomplete_paths or self.checkpoint_failures or not all(
            operation.is_successful for operation in operations), (
            f"no call failed, but {incomplete_paths} are incomplete")
        recorder.record_final_reads(self.log, DIRECTORY, paths, self.cluster.start_client())
        self.cluster.run_command("fsck")
        self.cluster.kill_nodes("ds0")
        recorder.record_final_reads(self.log, DIRECTORY, paths, self.cluster.start_client())


@contextlib.contextmanager
def repeat_in_background(function, *arguments):
    """Calls `function` at intervals of a second. The end of the context waits for the last call."""
    is_finished = threading.Event()

    def repeat_calls():
        while not is_finished.wait(1):
            function(*arguments)

    calls = concurrent.futures.ThreadPoolExecutor(1).submit(repeat_calls)
    try:
        yield
    finally:
        is_finished.set()
    calls.result()


def list_application_errors(report):
    return [error for error in report.errors if error.startswith(FILE_OPERATIONS)]
