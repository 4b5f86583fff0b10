"""Records a history under faults and checks it: SEED SECONDS MODE OUTPUT_DIRECTORY [MIRRORS].

MODE is `single` (one server fault at a time; no call may fail), `servers` (concurrent faults of
data servers, metadata servers and etcd) or `all` (also of clients). Drains, rebalances, recalls and
ticket replays run in every mode.
"""
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from histories_support import run_check, start_cluster
from history_checker import check_directory
from support.client import ClientError, make_location
from support.protocol import Protocol

LEASE_SECONDS = 4


class Recorder:
    def __init__(self, cluster, mode, output_directory):
        self.cluster, self.mode, self.output_directory = cluster, mode, output_directory
        self.worker_ids = itertools.count(1)
        self.stop_event = threading.Event()
        self.fault_log = open(output_directory / "faults.txt", "w", buffering=1)
        self.fence_log = open(output_directory / "0.jsonl", "w", buffering=1)
        self.mounts = {name: cluster.mount(name=name) for name in ("mount0", "mount1")}
        self.workers = []
        self.thread_errors = []

    def log_fault(self, *words):
        self.fault_log.write(f"{time.monotonic():.3f} {' '.join(map(str, words))}\n")

    def start_worker(self, name, *paths):
        location = self.mounts[name].path if name in self.mounts else self.cluster.config_path
        return name, self.cluster.start_process(
            [sys.executable, Path(__file__).with_name("history_worker.py"), location,
             next(self.worker_ids), self.output_directory, *paths], name)

    def partition_node(self, node, generator, duration):
        firewall = self.cluster.firewall
        others = firewall.list_other_endpoints(node)
        prefix = generator.choice(["", "", "mds", "ds", "etcd", "random"])
        if self.mode == "single" and node.startswith("mds"):
            prefix = generator.choice(["", "etcd"])
        peers = [name for name in others if name.startswith(prefix)] or generator.sample(others, 6)
        direction = generator.choice(["both", "inbound", "outbound"])
        self.log_fault("  peers of", node, direction, prefix and peers)
        block = firewall.partition if direction == "both" else firewall.block_traffic
        with block(*((peers, [node]) if direction == "inbound" else ([node], peers))):
            time.sleep(duration)

    def inject_server_fault(self, role, generator):
        cluster = self.cluster
        role = role or generator.choice(["ds", "ds", "mds", "etcd"])
        node = generator.choice(cluster.list_nodes(role))
        kinds = ["kill", "stop", "pause", "partition", "partition"]
        if role != "mds":
            kinds += ["wipe", "old_disk", "old_disk"]
        elif generator.random() < 0.8:
            node = cluster.get_active_metadata_server()
        if self.mode != "single":
            kinds += ["kill_several"]
        kind, duration = generator.choice(kinds), generator.choice([0, 0.4, 1.2, 2, 3.5, 6])
        if kind in ("wipe", "old_disk") and role == "ds":
            cluster.wait_until_healthy()
        self.log_fault(kind, node, duration)
        if kind == "partition":
            self.partition_node(node, generator, duration)
        elif kind == "pause":
            pid = cluster.get_pid(node)
            send_signal = os.killpg if os.getpgid(pid) == pid else os.kill
            send_signal(pid, signal.SIGSTOP)
            time.sleep(duration)
            send_signal(pid, signal.SIGCONT)
        elif kind == "kill_several":
            nodes = cluster.list_nodes(role)
            nodes = generator.sample(nodes, generator.randint(2, len(nodes)))
            for name in nodes:
                cluster.kill_nodes(name)
                time.sleep(generator.choice([0, 0.4]))
            cluster.start_nodes(nodes)
        else:
            has_copy = cluster.get_disk_path(node).with_suffix(".old").exists()
            {"kill": cluster.kill_nodes, "stop": cluster.stop_node, "wipe": cluster.wipe_disk,
             "old_disk": cluster.restore_disk if has_copy else cluster.kill_nodes}[kind](node)
            if role != "mds" and not has_copy and kind != "wipe":
                cluster.copy_disk(node)
            time.sleep(duration)
            cluster.start_node(node)
        if role == "etcd":
            cluster.wait_until_etcd_is_healthy()
        if self.mode == "single" or (role == "ds" and kind in ("wipe", "old_disk")):
            cluster.wait_until_healthy()
        self.log_fault("  end", kind, node)
        self.stop_event.wait(generator.random() * (1 if role == "ds" or self.mode == "single"
                                                   else 12))

    def inject_client_fault(self, generator):
        cluster = self.cluster
        name, process = generator.choice(self.workers)
        client = self.mounts[name].process if name in self.mounts else process
        kind = generator.choice(["kill_worker", "kill_client", "pause", "partition", "partition"])
        duration = generator.choice([1, 3, 3.8, 4.2, 6])
        self.log_fault(kind, name, duration)
        if kind == "partition":
            self.partition_node(name, generator, duration)
        elif kind == "pause":
            client.send_signal(signal.SIGSTOP)
            time.sleep(duration)
            client.send_signal(signal.SIGCONT)
        elif kind == "kill_client" and name in self.mounts:
            client.kill()
            time.sleep(0.3)
            for other_name, other in self.workers:
                if other_name == name:
                    other.kill()
            self.mounts[name].unmount()
            self.mounts[name] = cluster.mount(name=name)
        else:
            process.kill()
        time.sleep(0.5 + generator.random() * 2)
        self.workers = [worker if worker[1].poll() is None else self.start_worker(worker[0])
                        for worker in self.workers]

    def run_operator_action(self, generator):
        node = generator.choice(self.cluster.list_nodes("ds"))
        name = generator.choice(["shared", "resized", "log", "locked"])
        command = generator.choice([["drain", node], ["drain", node], ["rebalance"], ["scrub"],
                                    ["recall", f"/d/{name}.{int(time.monotonic() / 15)}"]])
        self.log_fault(*command)
        self.cluster.run_command(*command, check=False)
        time.sleep(generator.random() * 5)
        if command[0] == "drain":
            self.cluster.run_command("undrain", node, check=False)

    def replay_fenced_ticket(self, client, generator):
        protocol, kind = Protocol(client), generator.choice(["recall", "evict", "expiry"])
        with contextlib.suppress(ClientError), client.open_file("/d/fenced", "rw") as file:
            ticket, start = file.get_ticket(), time.monotonic()
            placement = protocol.describe_placement("/d/fenced")[:3]
            codes_before = protocol.replay_ticket(ticket, placement, 0.2)
            if kind == "recall":
                protocol.call_metadata_server(
                    "Recall", {"location": make_location("/d/fenced")}, 10)
            elif kind == "evict":
                client_id = int(protocol.decode_ticket(ticket)["client_id"])
                protocol.call_metadata_server("Evict", {"client_id": client_id}, 10)
            else:
                time.sleep(max(0, start + LEASE_SECONDS * 1.02 - time.monotonic()))
            self.fence_log.write(json.dumps({
                "id": -start, "kind": "replay", "path": "/d/fenced", "fence": kind, "start": start,
                "end": time.monotonic(), "outcome": "ok", "codes_before": codes_before,
                "codes": protocol.replay_ticket(ticket, placement, 0.2)}) + "\n")
        time.sleep(0.3)

    def repeat_action(self, action, *arguments):
        try:
            while not self.stop_event.is_set():
                action(*arguments)
        except Exception as error:
            self.thread_errors.append(f"{action.__name__}{arguments[:-1]}: {error!r}"[:1500])
            self.stop_event.set()

    def record_history(self, seed, seconds):
        cluster = self.cluster
        client = cluster.start_client("replayer")
        client.make_directory("/d", stripe_unit=65536, stripe_count=3)
        self.workers = [self.start_worker(name) for name in
                        ["library0", "library1", "library2", "library3", *[*self.mounts] * 2]]
        roles = [""] if self.mode == "single" else ["ds", "mds", "etcd"]
        actions = [(self.inject_server_fault, role) for role in roles]
        actions += [(self.run_operator_action,), (self.replay_fenced_ticket, client)]
        actions += [(self.inject_client_fault,)] * (self.mode == "all")
        threads = [threading.Thread(target=self.repeat_action, daemon=True,
                                    args=(*action, random.Random(seed * 10 + index)))
                   for index, action in enumerate(actions)]
        for thread in threads:
            thread.start()
        self.stop_event.wait(seconds)
        self.stop_event.set()
        for thread in threads:
            thread.join()
        problems = [f"{node} has exited" for node in cluster.find_exited_nodes()]
        cluster.start_all_nodes()
        (self.output_directory / "stop").touch()
        for name, process in self.workers:
            try:
                process.wait(40)
            except subprocess.TimeoutExpired:
                problems.append(f"a worker of {name} is blocked 40 s after the last fault")
        cluster.wait_until_healthy()
        paths = [path for path in client.list_directory("/d")
                 if "temporary" not in path and "fenced" not in path]
        for path in paths * (self.mode != "single"):
            if "rotated" not in path:
                cluster.run_command("accept-loss", path, check=False)
        for node in cluster.list_nodes("ds"):  # Makes each mirror answer.
            cluster.wait_until_healthy()
            cluster.kill_nodes(node)
            self.start_worker("library0", *paths)[1].wait(150)
            cluster.start_node(node)
        cluster.wait_until_healthy()
        if (result := cluster.run_command("fsck", check=False)).returncode:
            problems.append(f"fsck: {result.stdout[-600:]} {result.stderr[-600:]}")
        return problems + cluster.find_crash_reports()


def find_violations():
    seed, seconds, mode, output_directory, *mirrors = sys.argv[1:]
    os.makedirs(output_directory)
    os.environ["LOG_DIRECTORY"] = f"{output_directory}/logs"
    with start_cluster(data_servers=6, lease=f"{LEASE_SECONDS}s", repair_delay="2s",
                       move_delay="1s", snapshot_entries=300, io_threads=1,
                       mirrors=mirrors[0] if mirrors else 2) as cluster:
        recorder = Recorder(cluster, mode, Path(output_directory))
        try:
            problems = recorder.record_history(int(seed), int(seconds))
        finally:
            print(*recorder.thread_errors, sep="\n")
    violations = problems + check_directory(output_directory, mode == "single")
    assert violations or not recorder.thread_errors, "the fault injection failed"
    return violations


if __name__ == "__main__":
    run_check(find_violations)
