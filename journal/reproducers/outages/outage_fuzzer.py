"""Overlapping outages under open writers: SEED ROUND_COUNT SERVER_COUNT MIRROR_COUNT [--plant].

In each phase any data server is killed or paused, and the metadata server fails over, but only one
server loses data. The next phase starts once `degraded_stripe_count` is 0. No call may fail, and
each file must equal its model. --plant empties all disks, which the check must report. Odd seeds
above 1000 add 12 stripes per file; all above 1000 add partitions, drains and rebalances.
"""
import concurrent.futures
import contextlib
import os
import random
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "histories"))
from histories_support import LibraryInterface, run_check, start_cluster  # noqa: E402
from support.processes import WaitTimeoutError  # noqa: E402

FILE_COUNT = 12
HAS_PARTITIONS = int(sys.argv[1]) > 1000


def log_event(*words):
    print(time.strftime("%T"), *words, flush=True)


class Writer:
    """Runs the calls of one handle in order, in a thread of its own."""

    def __init__(self, client, path):
        self.client, self.path, self.expected, self.futures = client, path, b"", []
        self.handle = client.open_file(path, os.O_RDWR | os.O_CREAT)
        self.executor = concurrent.futures.ThreadPoolExecutor(1)

    def submit_call(self, function, *arguments):
        self.futures.append(self.executor.submit(function, self.handle, *arguments))

    def submit_write(self, generator):
        data, offset = os.urandom(1 << 20), generator.randint(0, len(self.expected))
        self.expected = self.expected[:offset] + data + self.expected[offset + len(data):]
        self.submit_call(self.client.write_bytes, data, offset)


def run_phase(cluster, generator, writers, is_loss_permanent):
    nodes, absent = cluster.list_nodes("ds"), {}
    faulty_node = generator.choice(nodes)
    copy_path = cluster.get_disk_path(faulty_node).with_suffix(".old")
    shutil.rmtree(copy_path, ignore_errors=True)
    cluster.pause_node(faulty_node)
    time.sleep(0.1)
    shutil.copytree(cluster.get_disk_path(faulty_node), copy_path)
    os.kill(cluster.get_pid(faulty_node), signal.SIGCONT)
    for writer in writers:
        writer.submit_write(generator)
    time.sleep(1.5)

    partitions = {}

    def partition_node(node):
        peers = generator.choice([["mds0"], nodes, [*nodes, "mds0"]])
        sides = generator.sample([[node], [peer for peer in peers if peer != node]], 2)
        log_event("partition", *sides)
        absent[node], partitions[node] = "partition", contextlib.ExitStack()
        partitions[node].enter_context(cluster.firewall.block_traffic(*sides))

    def resume_node(node):
        if node in partitions:
            log_event("end of", absent.pop(node), node)
            return partitions.pop(node).close()
        if absent.pop(node) == "pause":
            log_event("resume", node)
            return os.kill(cluster.get_pid(node), signal.SIGCONT)
        disk = generator.choice(["empty", "old", "old"]) if node == faulty_node else "intact"
        if disk == "empty":
            cluster.wipe_disk(node)
        elif disk == "old" and copy_path.exists():
            cluster.restore_disk(node)
        else:
            disk = "intact"
        log_event("start", node, disk)
        cluster.start_node(node)

    if HAS_PARTITIONS:
        command = generator.choice([["drain", faulty_node], ["rebalance"], ["scrub"]])
        log_event(*command)
        cluster.run_command(*command, check=False)
    for step in range(generator.randint(4, 10)):
        action = generator.choice(["node"] * 6 + ["failover"] * 2 + ["sync", "write"])
        if action == "node" or step < 2:
            node = generator.choice(nodes + [faulty_node] * 2)
            if node in absent:
                resume_node(node)
            elif HAS_PARTITIONS and node != faulty_node and generator.random() < 0.5:
                partition_node(node)
            else:
                absent[node] = generator.choice(["kill", "kill", "kill", "pause"])
                log_event(absent[node], node)
                (cluster.kill_nodes if absent[node] == "kill" else cluster.pause_node)(node)
        elif action == "failover":
            log_event(action)
            cluster.stop_node("mds0")
            cluster.start_node("mds0")
        else:
            for writer in generator.sample(writers, FILE_COUNT // 3):
                log_event(action, writer.path)
                if action == "sync":
                    writer.submit_call(writer.client.sync_file)
                else:
                    writer.submit_write(generator)
        time.sleep(generator.choice([0, 0, 0.3, 0.7, 1.5, 3, 4]))
    if is_loss_permanent:
        log_event("permanent loss of", faulty_node)
        cluster.kill_nodes(faulty_node)
        absent.pop(faulty_node, None)
    for node in generator.sample(sorted(absent), len(absent)):
        resume_node(node)
        time.sleep(generator.choice([0, 0.5, 3]))
    if HAS_PARTITIONS:
        cluster.run_command("undrain", faulty_node)
    return faulty_node


def check_redundancy(cluster, writers):
    try:
        cluster.wait_for_status(
            lambda status: status["degraded_stripe_count"] == 0 and not status["in_grace"]
            and all(server["state"] == "up" for server in status["data_servers"]),
            "all servers are up and no stripe is degraded", 40)
    except WaitTimeoutError as error:
        for writer in writers:
            log_event(writer.path, cluster.run_json_command("layout", writer.path)["stripes"])
        return [str(error)]
    log_event("healthy")
    return []


def run_round(cluster, client, generator, round_index):
    writers = [Writer(client, f"/d/{round_index}.{index}") for index in range(FILE_COUNT)]
    for writer in writers[::2]:
        writer.submit_write(generator)
        writer.submit_call(client.sync_file)
    run_phase(cluster, generator, writers, False)
    if violations := check_redundancy(cluster, writers):
        return violations
    is_loss_permanent = int(sys.argv[3]) > int(sys.argv[4]) and generator.random() < 0.5
    if "--plant" in sys.argv:
        is_loss_permanent = False
        for node in cluster.list_nodes("ds"):
            cluster.wipe_disk(node)
        cluster.start_nodes(cluster.list_nodes("ds"))
    else:
        faulty_node = run_phase(cluster, generator, writers, is_loss_permanent)
    for writer in writers:
        writer.submit_call(client.close_file)
    concurrent.futures.wait([writer.futures[-1] for writer in writers], 45)
    for writer in writers:
        try:
            for future in writer.futures:
                future.result(0)
        except OSError as error:
            layout = cluster.run_json_command("layout", writer.path)
            violations.append(f"{writer.path}: {error!r} {layout}")
    if violations:
        return violations
    reader = cluster.start_client()
    for writer in writers:
        if reader.read_file(writer.path) != writer.expected:
            violations.append(f"{writer.path} differs from its model")
        reader.remove_file(writer.path)
    reader.disconnect()
    if is_loss_permanent:
        cluster.wipe_disk(faulty_node)
        cluster.start_node(faulty_node)
    return violations + check_redundancy(cluster, []) + cluster.find_crash_reports()


def find_violations():
    seed, round_count, server_count, mirror_count = map(int, sys.argv[1:5])
    with start_cluster(data_servers=server_count, metadata_servers=1, mirrors=mirror_count,
                       io_threads=1, move_delay="1s") as cluster:
        stripe_count = 12 if HAS_PARTITIONS and seed % 2 else 1
        cluster.start_client().make_directory("/d", stripe_count=stripe_count,
                                              stripe_unit=65536 if stripe_count > 1 else 1 << 20)
        client, generator = LibraryInterface(cluster.config_path), random.Random(seed)
        for round_index in range(round_count):
            if violations := run_round(cluster, client, generator, round_index):
                log_event("violations:", *violations)
                return violations
            log_event("round", round_index, "passed")
    return []


if __name__ == "__main__":
    run_check(find_violations)
