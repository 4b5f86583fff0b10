"""Records appends, truncates and reads under faults: SEED SECONDS MODE OUTPUT_DIRECTORY [MIRRORS].

MODE is `none`, `hang` (one or both disks of a data server hang for up to 40 s), `etcd_hang` (the
disk of one etcd member hangs), or one of ../histories/history_recorder.py: `single`, `servers`,
`all`.
"""
import contextlib
import os
import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from chronicle_support import MIB, Cluster, Disk, attach_disks, run_check, start_cluster
from chronicle_checker import check_chronicles
from history_recorder import LEASE_SECONDS, Recorder


class ChronicleRecorder(Recorder):
    def __init__(self, cluster: Cluster, mode: str, output_directory: Path,
                 disks: dict[str, list[Disk]]) -> None:
        super().__init__(cluster, mode if mode in ("servers", "all") else "single",
                         output_directory)
        self.fault_mode, self.disks, self.hang_count = mode, disks, 0
        self.client = cluster.start_client("operator")
        self.client.make_directory("/c", stripe_unit=65536, stripe_count=3)
        self.final_readers: list[subprocess.Popen[bytes]] = []

    def start_worker(self, name: str, *paths: str) -> tuple[str, Any]:
        if is_final := (self.output_directory / "stop").exists():
            paths = tuple(self.client.list_directory("/c"))
        for path in paths * (self.mode != "single" and not self.final_readers):
            self.cluster.run_command("accept-loss", path, check=False)
        location = self.mounts[name].path if name in self.mounts else self.cluster.config_path
        process = self.cluster.start_process(
            [sys.executable, Path(__file__).with_name("chronicle_worker.py"), location,
             next(self.worker_ids), self.output_directory, *paths], name)
        self.final_readers += [process] * is_final
        return name, process

    def inject_server_fault(self, role: str, generator: random.Random) -> Any:
        if self.fault_mode == "none":
            return self.stop_event.wait()
        if self.fault_mode == "etcd_hang":
            return self.freeze_etcd_disk(generator.choice([2, 6, 15]))
        if self.fault_mode != "hang":
            return super().inject_server_fault(role, generator)
        self.stop_event.wait(3)
        node = generator.choice(self.cluster.list_nodes("ds"))
        disks = generator.sample(self.disks[node], 1 + (self.hang_count % 3 == 2))
        duration = generator.choice([1, 3, 8] if self.hang_count % 3 == 1 else [33, 36, 40])
        self.hang_count += 1
        self.log_fault("hang", node, *(disk.path.name for disk in disks), duration)
        with contextlib.ExitStack() as stack:
            for disk in disks:
                stack.enter_context(disk.freeze_writes())
            end_time = time.monotonic() + duration
            if not self.stop_event.wait(generator.random() * duration):
                self.kill_metadata_server()
            self.stop_event.wait(end_time - time.monotonic())
        self.log_fault("  end hang")
        self.cluster.wait_until_healthy()

    def freeze_etcd_disk(self, duration: float) -> None:
        node = f"etcd{self.hang_count % 3}"
        self.hang_count += 1
        self.log_fault("hang", node, duration)
        with self.disks[node][0].freeze_writes():
            self.stop_event.wait(duration)
        self.cluster.wait_until_etcd_is_healthy()
        self.stop_event.wait(2)

    def kill_metadata_server(self) -> None:
        node = self.cluster.get_active_metadata_server()
        self.log_fault("kill", node)
        self.cluster.kill_nodes(node)
        self.cluster.start_node(node)

    def run_operator_action(self, generator: random.Random) -> None:
        if self.fault_mode == "none":
            self.stop_event.wait()
            return
        super().run_operator_action(generator)
        path = f"/c/empty.{int(time.monotonic() / 4)}.0"
        self.cluster.run_command("recall", path, check=False)


def find_violations() -> list[str]:
    seed, seconds, mode, output_directory, *mirrors = sys.argv[1:]
    os.makedirs(output_directory)
    os.environ["LOG_DIRECTORY"] = f"{output_directory}/logs"
    with start_cluster(data_servers=5, lease=f"{LEASE_SECONDS}s", repair_delay="2s",
                       move_delay="1s", snapshot_entries=3000, io_threads=1,
                       mirrors=mirrors[0] if mirrors else 2) as cluster, (
            attach_disks(cluster, 2, 1000 * MIB) if "hang" in mode
            else contextlib.nullcontext({})) as disks:
        recorder = ChronicleRecorder(cluster, mode, Path(output_directory), disks)
        try:
            problems = recorder.record_history(int(seed), int(seconds))
        finally:
            print(*recorder.thread_errors, sep="\n")
        problems += [f"a final read exited with {process.returncode}"
                     for process in recorder.final_readers if process.returncode != 0]
        problems += [f"{path.name} has a traceback" for path in cluster.directory.glob("*.log")
                     if "Traceback" in path.read_text(errors="replace")]
    return problems + recorder.thread_errors + check_chronicles(
        output_directory, recorder.mode == "single")


if __name__ == "__main__":
    run_check(find_violations)
