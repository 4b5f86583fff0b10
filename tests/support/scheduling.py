"""A pytest plugin that records the tests' durations, and dispatches the longest tests first.

Durations are keyed by the name of the test function, so they survive moves and new parameters.
"""

import collections
import functools
import json
import math
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
# Above most recorded durations, so that a new long test does not start last.
UNKNOWN_DURATION_SECONDS = 30


def get_function_name(node_id: str) -> str:
    return node_id.partition("[")[0].rpartition("::")[2]


@functools.cache
def load_durations() -> dict[str, int]:
    return json.loads(DURATIONS_PATH.read_text())


def get_recorded_duration(node_id: str) -> int:
    return load_durations().get(get_function_name(node_id), UNKNOWN_DURATION_SECONDS)


class LongestFirstScheduling(LoadScheduling):
    """Dispatches single tests, where LoadScheduling dispatches chunks of consecutive ones.

    A worker starts a test only when it has also received the next one, or the shutdown command.
    """

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self.pending = sorted(range(len(self.collection)),
                                  key=lambda index: -get_recorded_duration(self.collection[index]))
            for node in self.nodes:
                self._send_tests(node, 1)
        # The worker with the longest first test gets the shortest second one.
        for node in reversed(self.nodes):
            self.check_schedule(node)

    def check_schedule(self, node, duration: float = 0) -> None:
        if node.shutting_down:
            return
        self._send_tests(node, 2 - len(self.node2pending[node]))
        if not self.pending:
            node.shutdown()


class DurationRecorder:
    """Writes the duration of each function's longest case, with setup and teardown, to `path`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._case_durations: dict[str, float] = collections.defaultdict(float)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._case_durations[report.nodeid] += report.duration

    def pytest_sessionfinish(self) -> None:
        durations: dict[str, int] = collections.defaultdict(int)
        for node_id, seconds in self._case_durations.items():
            name = get_function_name(node_id)
            durations[name] = max(durations[name], math.ceil(seconds))
        self._path.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
