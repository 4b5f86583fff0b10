"""Runs seeded scenarios on the cluster harness of tests/. LEASEFS_BUILD selects the build."""
import contextlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

os.environ["LEASEFS_BINARY"] = os.environ["LEASEFS_BUILD"] + "/bin/leasefs"
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests"))

from support.cluster import Cluster  # noqa: E402
from support.network import enter_private_network  # noqa: E402

MIB = 1 << 20


class MixedCluster(Cluster):
    """Starts data servers with LEASEFS_DATA_SERVER_BINARY, if set, as in a rolling upgrade."""

    def run_command(self, *arguments: Any, **options: Any) -> subprocess.CompletedProcess:
        if arguments[:2] == ("cluster", "start") and arguments[-1].startswith("ds"):
            options["binary"] = os.environ.get("LEASEFS_DATA_SERVER_BINARY")
        return super().run_command(*arguments, **options)


class Trial:
    """The random generator, event log and cluster of one seed."""

    def __init__(self, seed: int, stack: contextlib.ExitStack) -> None:
        self.random = random.Random(seed)
        self.stack = stack
        self.directory = Path(tempfile.mkdtemp(prefix=f"leasefs-moves-{seed}-"))
        self.events: list[str] = []
        self._start_time = time.monotonic()

    def record_event(self, description: str) -> None:
        self.events.append(f"{time.monotonic() - self._start_time:.1f} {description}")

    def start_cluster(self, **options: Any) -> Cluster:
        self.record_event(str(options))
        self.cluster = MixedCluster(self.directory / "cluster", **options)
        self.stack.callback(self.cluster.shut_down)
        self.cluster.start_all_nodes()
        return self.cluster


def run_trials(run_scenario: Callable[[Trial], None]) -> None:
    """Takes the first seed and the seed count from the command line. A failure keeps its logs."""
    first_seed, seed_count = map(int, sys.argv[1:3])
    for seed in range(first_seed, first_seed + seed_count):
        result = "PASS"
        with contextlib.ExitStack() as stack:
            stack.enter_context(enter_private_network())
            trial = Trial(seed, stack)
            try:
                run_scenario(trial)
                assert not trial.cluster.find_exited_nodes(), "a node has exited"
                assert not trial.cluster.find_crash_reports(), "a node has crashed"
            except Exception:
                result = "FAIL " + traceback.format_exc(limit=-3)[-2500:]
            trial.record_event("end")
        print(f"seed {seed}: {result}\n  " + "; ".join(trial.events), flush=True)
        for path in ([trial.directory] if result == "PASS"
                     else trial.directory.glob("cluster/*/data*")):
            shutil.rmtree(path, ignore_errors=True)
