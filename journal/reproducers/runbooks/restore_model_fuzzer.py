"""Compares files with a model after random changes, procedures, backups and restores.

Usage: restore_model_fuzzer.py SEED SECONDS [--aborts] [--racks] [--late] [--release=COMMIT]
Needs PYTHONPATH=tests and LEASEFS_BINARY. Writers stay open across backups and procedures. With
--aborts, some abort. With --release, the first round runs on that release. With --late, delays,
drains, backups and restarts separate the starts of the data servers after a restore.
"""
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

from cluster.restores import restore_backup, start_in_turn, stop_data_servers, take_backup
from support.build import BINARY
from support.cluster import Cluster
from support.network import enter_private_network
from support.releases import get_release_binary

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
HAS_ABORTS = "--aborts" in sys.argv
RELEASE = next((text[10:] for text in sys.argv if text.startswith("--release=")), None)
MAX_SIZE, FILE_COUNT, SERVER_COUNT = 1 << 20, 40, 6
generator = random.Random(SEED)
violations = []


class FileModel:
    def __init__(self, path):
        self.path, self.content, self.handle = path, bytearray(b"x"), None
        self.history, self.abort_round = [], -1

    def record_violation(self, text):
        violations.append(text)
        print("VIOLATION", self.path, text, self.history[-30:], flush=True)

    def change_content(self, client, round_index):
        handle, self.handle = self.handle or client.open_file(self.path, "w"), None
        for _ in range(generator.randrange(3)):
            if generator.random() < 0.4:
                size = generator.choice([0, len(self.content), generator.randrange(MAX_SIZE)])
                handle.truncate(size)
                self.content[:] = self.content[:size].ljust(size, b"\0")
                self.history.append(f"truncate {size}")
                continue
            size = generator.choice([1, 5000, 70000, 400000])
            offset = generator.choice([0, min(len(self.content), MAX_SIZE),
                                       generator.randrange(MAX_SIZE - size)])
            period = generator.choice([50, size])
            data = (generator.randbytes(period).replace(b"\0", b"x") * (size // period + 1))[:size]
            handle.write(offset, data)
            self.content[:] = self.content.ljust(offset + size, b"\0")
            self.content[offset:offset + size] = data
            self.history.append(f"write {offset}+{size}")
        choice = generator.random()
        if choice < 0.25:
            self.handle = handle
            self.history.append("open")
        elif choice < 0.35 and HAS_ABORTS:
            handle.sync()
            handle.write(generator.randrange(MAX_SIZE), b"lost" * 1000)
            handle.abort()
            self.abort_round = round_index
            self.history.append("abort")
        else:
            handle.close()

    def compare_content(self, cluster, client):
        attributes = client.get_attributes(self.path)
        data_bytes = len(self.content) - self.content.count(0)
        if attributes["size"] - attributes.get("hole_bytes", 0) < data_bytes:
            self.record_violation(f"hole_bytes is no lower bound: {attributes}, {data_bytes}")
        if attributes["is_incomplete"]:
            if self.abort_round < 0:
                self.record_violation("marked without an abort")
            cluster.run_command("accept-loss", self.path)
            self.history.append("accept-loss")
        try:
            actual = client.read_file(self.path)
        except OSError as error:
            return self.record_violation(str(error))
        if actual != self.content:
            self.record_violation(f"wrong bytes: size {len(actual)}, expected {len(self.content)}")
            self.content[:] = actual


def disturb_inventory(cluster, node, backup_paths):
    action = generator.choice(["wait", "wait", "drain", "backup", "mds0", node])
    print("  inventory:", action, flush=True)
    if action == "wait":
        time.sleep(4)
    elif action == "drain":
        cluster.run_command("drain", node)
        time.sleep(2)
        cluster.run_command("undrain", node)
    elif action == "backup":
        backup_paths.append(take_backup(cluster, f"backup{len(backup_paths)}"))
    else:
        cluster.kill_nodes(action)
        cluster.start_node(action)


def run_round(cluster, models, backup_paths, round_index):
    client, stopped_node = cluster.start_client(), None
    nodes = cluster.list_nodes("ds")
    for _ in range(5):
        for model in generator.sample(models, 10):
            model.change_content(client, round_index)
        action = generator.choice(["backup", "backup", "drain", "stop", "wipe", "rebalance"])
        node = generator.choice(nodes)
        if action == "backup" or stopped_node:
            backup_paths.append(take_backup(cluster, f"backup{len(backup_paths)}"))
            action = backup_paths[-1].name
            for model in models:
                model.history.append(action)
        elif action == "drain":
            cluster.run_command("drain", node)
            time.sleep(generator.choice([0.1, 2]))
            cluster.run_command("undrain", node)
        elif action == "rebalance":
            cluster.run_command("rebalance")
        elif action == "wipe":
            cluster.wait_until_healthy()
            cluster.wipe_disk(node)
            cluster.start_node(node)
            time.sleep(2)
            cluster.wait_until_healthy()
        else:
            cluster.kill_nodes(stopped_node := node)
        print(" ", action, node, flush=True)
    for model in models:
        if model.handle:
            model.handle.close()
            model.handle = None
    client.disconnect()
    time.sleep(1.5)
    stop_data_servers(cluster)
    cluster.binary = BINARY
    backup_path = generator.choice(backup_paths[-4:])
    print("restore", backup_path.name, flush=True)
    restore_backup(cluster, backup_path, "--number", round_index)
    for node in generator.sample(nodes, len(nodes)):
        start_in_turn(cluster, [node])
        if "--late" in sys.argv:
            disturb_inventory(cluster, node, backup_paths)
    cluster.wait_until_healthy()
    client = cluster.start_client()
    for model in models:
        model.history.append(f"RESTORE {backup_path.name}")
        model.compare_content(cluster, client)
    client.disconnect()
    cluster.run_command("fsck")


def run_fuzzer(directory):
    cluster = Cluster(directory / "cluster", SERVER_COUNT, metadata_servers=1, repair_delay="2s",
                      binary=get_release_binary(RELEASE) if RELEASE else BINARY)
    try:
        cluster.start_all_nodes()
        for index in range(SERVER_COUNT if "--racks" in sys.argv else 0):
            cluster.reconfigure_node(f"ds{index}", failure_domain=f"rack{index % 2}")
        models = [FileModel(f"/file{index}") for index in range(FILE_COUNT)]
        client = cluster.start_client()
        for index, model in enumerate(models):
            client.write_file(model.path, b"x",
                              striping={"stripe_count": 1 + index % 6, "stripe_unit": 65536})
        client.disconnect()
        backup_paths, deadline = [take_backup(cluster, "backup0")], time.monotonic() + DURATION
        round_index = 0
        while time.monotonic() < deadline:
            run_round(cluster, models, backup_paths, round_index := round_index + 1)
        violations.extend(cluster.find_crash_reports())
        print(f"{round_index} restores, {len(violations)} violations")
    finally:
        cluster.shut_down()


work_directory = Path(tempfile.mkdtemp(prefix=f"leasefs-fuzzer-{SEED}-"))
with enter_private_network():
    run_fuzzer(work_directory)
if not violations:
    shutil.rmtree(work_directory)
sys.exit(bool(violations))
