"""Adds checkpoints, server replacements, bit flips and samples of `status` to ../histories.

Arguments: SEED SECONDS MODE OUTPUT_DIRECTORY [NAME=VALUE...]. MODE is one of history_recorder.py,
or `failovers`, in which only metadata servers fail and no call may fail. NAME is a flag of
`cluster up`, `client.KEY` for a key of client.toml, `domain_count`, or `drain_count` for the number
of servers that are drained together.
"""
import json
import os
import random
import sys
import threading
import time
from pathlib import Path
from typing import Any

from annal_checker import check_annals
from annal_support import RANK_COUNT, run_check, start_cluster
import history_recorder
from history_checker import check_directory
from support.cluster import Cluster, parse_json_output


class AnnalRecorder(history_recorder.Recorder):
    def __init__(self, cluster: Cluster, mode: str, output_directory: Path, drain_count: int,
                 has_one_mirror: bool) -> None:
        super().__init__(cluster, "single" if mode == "failovers" else mode, output_directory)
        self.has_only_failovers = mode == "failovers"
        self.drain_count, self.has_one_mirror = drain_count, has_one_mirror
        if has_one_mirror:  # Only the disks of drained servers may be lost.
            cluster.wipe_disk = cluster.restore_disk = cluster.kill_nodes
        self.data_server_lock = threading.Lock()
        self.command_log = open(output_directory / "0.command", "w", buffering=1)

    def log_command(self, kind: str, start: float, **fields: Any) -> None:
        self.command_log.write(json.dumps(
            {"kind": kind, "start": start, "end": time.monotonic(), **fields}) + "\n")

    def run_until_success(self, *arguments: str) -> None:
        for _ in range(15):
            start = time.monotonic()
            result = self.cluster.run_command(*arguments, check=False, timeout=150)
            if result.returncode == 0:
                return
            self.log_command("failure", start, message=result.stderr.splitlines()[-1])
        raise AssertionError(f"{arguments} failed 15 times: {result.stderr}")

    def sample_status(self, _: random.Random) -> None:
        start = time.monotonic()
        result = self.cluster.run_command("status", "--json", check=False)
        if result.returncode == 0:
            status = parse_json_output(result.stdout)
            self.log_command("status", start, term=status["term"], servers={
                server["name"]: [server["state"], server.get("problem", "")]
                for server in status["data_servers"]})
        time.sleep(0.05)

    def corrupt_server(self, generator: random.Random) -> None:
        cluster = self.cluster
        cluster.wait_until_healthy()
        node = generator.choice(cluster.list_nodes("ds"))
        self.log_fault("flip", node)
        cluster.flip_bits(node, lambda data: [
            generator.randrange(len(data.rstrip(b"\0")) or 1)
            for _ in range(2 * (len(data) > 100_000 and generator.random() < 0.3))])
        time.sleep(2)
        self.run_until_success("scrub", "--wait")
        self.log_fault("  end flip", node)

    def inject_server_fault(self, role: str, generator: random.Random) -> None:
        role = role or ("mds" if self.has_only_failovers
                        else generator.choice(["ds", "ds", "mds", "etcd"]))
        if role != "ds":
            with self.data_server_lock if self.mode == "single" else threading.Lock():
                super().inject_server_fault(role, generator)
        else:
            with self.data_server_lock:
                if generator.random() < 0.1 and not self.has_one_mirror:
                    self.corrupt_server(generator)
                else:
                    super().inject_server_fault(role, generator)
        time.sleep(0.05)

    def run_operator_action(self, generator: random.Random) -> None:
        """Relies on `drain --wait`: the disks of the drained servers are emptied."""
        cluster = self.cluster
        nodes = generator.sample(cluster.list_nodes("ds"), self.drain_count)
        self.log_fault("drain", *nodes)
        for node in nodes:
            self.run_until_success("drain", node, "--rate", generator.choice(["3M", "50M"]))
        start = time.monotonic()
        for node in nodes:
            self.run_until_success("drain", node, "--wait")
        drained_time = time.monotonic()
        time.sleep(generator.choice([0, 1]))
        with self.data_server_lock:
            for node in nodes:
                self.log_command("drain", start, node=node, drained_time=drained_time)
            cluster.kill_nodes(*nodes)
            for node in nodes:
                is_removed = generator.random() < 0.5
                self.log_fault("replace", node, is_removed)
                if generator.random() < 0.7:
                    Cluster.wipe_disk(cluster, node)
                self.run_until_success("remove" if is_removed else "undrain", node)
                cluster.start_node(node)
                cluster.wait_for_server_state(node, "up")
        self.log_fault("rebalance")
        self.run_until_success("rebalance")
        cluster.run_command("recall", f"/d/shared.{int(time.monotonic() / 15)}", check=False)
        self.stop_event.wait(generator.random() * 6)

    def start_worker(self, name: str, *paths: str) -> Any:
        if paths and self.has_one_mirror:
            self.cluster.start_all_nodes()
        return super().start_worker(name, *paths)

    def start_checkpoint_worker(self, location: Path, *arguments: Any) -> Any:
        return self.cluster.start_process(
            [sys.executable, Path(__file__).with_name("checkpoint_worker.py"), location,
             self.output_directory, *arguments], f"library{random.randrange(4)}")

    def record_history(self, seed: int, seconds: int) -> list[Any]:
        cluster = self.cluster
        client = cluster.start_client("lister")
        client.make_directory("/checkpoints", stripe_unit=131072)
        # A killed mount would mark the file, so mode `all` uses only the library.
        locations = [cluster.config_path] * 2 + [
            mount.path for mount in self.mounts.values() if self.mode != "all"]
        workers = [self.start_checkpoint_worker(locations[index % len(locations)], role)
                   for index, role in enumerate([*range(RANK_COUNT), "reader", "reader"])]
        sampler = threading.Thread(target=self.repeat_action, daemon=True,
                                   args=(self.sample_status, random.Random()))
        sampler.start()
        problems = super().record_history(seed, seconds)
        problems += [f"a checkpoint worker exited with {worker.returncode}"
                     for worker in workers if worker.wait(150)]
        paths = client.list_directory("/checkpoints")
        for node in cluster.list_nodes("ds")[:3]:
            if not self.has_one_mirror:
                cluster.kill_nodes(node)
            self.start_checkpoint_worker(cluster.config_path, "final", *paths).wait(150)
            cluster.start_all_nodes()
            cluster.wait_until_healthy()
        return problems


def find_violations() -> list[Any]:
    seed, seconds, mode, output_directory, *settings = sys.argv[1:]
    options = {"data_servers": "7", "lease": "4s", "repair_delay": "2s", "move_delay": "1s",
               "snapshot_entries": "300", "io_threads": "1",
               **dict(setting.split("=") for setting in settings)}
    history_recorder.LEASE_SECONDS = int(options["lease"].removesuffix("s"))
    client_options = {name.removeprefix("client."): options.pop(name) for name in [*options]
                      if name.startswith("client.")}
    domain_count = int(options.pop("domain_count", 0))
    drain_count = int(options.pop("drain_count", 1))
    os.makedirs(output_directory)
    os.environ["LOG_DIRECTORY"] = f"{output_directory}/logs"
    with start_cluster(**options) as cluster:
        for index, node in enumerate(cluster.list_nodes("ds") * bool(domain_count)):
            cluster.reconfigure_node(node, failure_domain=f"rack{index % domain_count}")
        cluster.config_path = cluster.write_client_config(**client_options)
        recorder = AnnalRecorder(cluster, mode, Path(output_directory), drain_count,
                                 options.get("mirrors") == "1")
        try:
            problems = recorder.record_history(int(seed), int(seconds))
        finally:
            print(*recorder.thread_errors, sep="\n")
    is_single = recorder.mode == "single"
    return (problems + recorder.thread_errors + check_annals(output_directory, not is_single)
            + check_directory(output_directory, is_single))


if __name__ == "__main__":
    run_check(find_violations)
