"""Adds timelines to ../histories/history_recorder.py: SEED SECONDS MODE OUTPUT_DIRECTORY [MIRRORS].

MODE is `single`, `servers`, or `none`, which has operator actions and no faults.
"""
import os
import sys
from pathlib import Path

os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parents[1] / "histories")
sys.path.insert(0, os.environ["PYTHONPATH"])

import history_recorder  # noqa: E402
from timeline_checker import check_timelines  # noqa: E402

WORKER_COUNT = 5


class TimelineRecorder(history_recorder.Recorder):
    def inject_server_fault(self, role, generator):
        if self.mode == "none":
            return self.stop_event.wait()
        return super().inject_server_fault(role, generator)

    def record_history(self, seed, seconds):
        assert self.mode in ("none", "single", "servers"), f"invalid MODE {self.mode}"
        workers = [self.cluster.start_process(
            [sys.executable, Path(__file__).with_name("timeline_worker.py"), seed * 10 + index,
             self.output_directory, self.cluster.config_path,
             *(mount.path for mount in self.mounts.values())], f"timeline{index}")
            for index in range(WORKER_COUNT)]
        problems = super().record_history(seed, seconds)
        return problems + [f"a timeline worker exited with {worker.returncode}"
                           for worker in workers if worker.wait(150)]


if __name__ == "__main__":
    history_recorder.Recorder = TimelineRecorder
    history_recorder.run_check(
        lambda: history_recorder.find_violations() + check_timelines(sys.argv[4]))
