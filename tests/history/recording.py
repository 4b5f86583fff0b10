"""Records a history on a local cluster, and checks it."""

import concurrent.futures
import contextlib
import itertools
import sys
import threading

from history import checker, recorder
from history.clock import LocalClock
from history.events import HistoryLog, load_operations
from support.build import PRELOAD_LIBRARY, REPOSITORY
from support.cluster import parse_json_output
from support.processes import CORE_COUNT, wait_until
from support.protocol import Protocol

DIRECTORY = "/history"
SERVER_COUNT = 5
INTERFACES = ("library", "mount", "preload")
FILE_OPERATIONS = ("open", "stat", "write", "append", "read", "sync", "truncate", "lock", "unlock",
                   "close", "fstat", "stage", "rename", "remove", "fetch")
# The files of a history rarely reach the default. With the second value, bypassing starts mid-file.
PRELOAD_THRESHOLDS = ("0", "256KiB")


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
        self._interfaces = set()
        self._preload_thresholds = itertools.cycle(PRELOAD_THRESHOLDS)
        client = cluster.start_client()
        recorder.create_directory(client, DIRECTORY, SERVER_COUNT)
        client.disconnect()

    def start_recorder(self, interface, preload_library=PRELOAD_LIBRARY):
        """Its library client or mount belongs to the build of `cluster.binary`."""
        name = f"client{len(self.clients)}"
        command = [sys.executable, "-m", "history", "record", "--directory", DIRECTORY,
                   "--output", self._output, "--duration", 24 * 3600, *self._flags]
        environment = {**self.cluster.environment, "PYTHONPATH": str(REPOSITORY / "tests"),
                       "LEASEFS_BINARY": str(self.cluster.binary)}
        mount = None if interface == "library" else self.cluster.mount(name=name)
        if mount:
            command += ["--mount", mount.path]
        if interface == "preload":
            environment["LD_PRELOAD"] = str(preload_library)
            environment["LEASEFS_PRELOAD_THRESHOLD"] = next(self._preload_thresholds)
        process = self.cluster.start_process(command, name, env=environment)
        self.clients[name] = process, mount
        self._interfaces.add(interface)
        if interface == "preload":
            protocol = Protocol(self.cluster.start_client())
            wait_until(lambda: protocol.find_client_ids(process.pid), f"{name} bypasses FUSE")

    def run_checkpoint(self, binary, *flags):
        """Adds the output of a run that fails to `checkpoint_failures`."""
        with self.log.record_operation("checkpoint"):
            result = self.cluster.run_command(
                "bench", "checkpoint", "--clients=8", "--size=64M", "--pattern=strided", "--json",
                *flags, binary=binary, check=False,
                group=self.cluster.get_group_id("client-benchmark"))
        if result.returncode != 0 or not parse_json_output(result.stdout)["verified"]:
            self.checkpoint_failures.append(result.stdout + result.stderr[-1000:])

    def finish_history(self):
        """Stops the recorders and returns the checker's report, which has no violations."""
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
        return report

    def _read_back_files(self):
        """Reads everything with all servers, and again after the loss of one."""
        paths = checker.list_existing_paths(load_operations([self._output]))
        self.cluster.wait_until_healthy()
        recorder.record_final_reads(self.log, DIRECTORY, paths, self.cluster.start_client())
        self.cluster.run_command("fsck")
        self.cluster.wipe_disk("ds0")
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
