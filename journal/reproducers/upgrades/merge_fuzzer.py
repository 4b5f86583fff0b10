"""Injects faults into the merges of returned mirrors, and checks every successful close.

Usage: merge_fuzzer.py SEED SECONDS. Only one disk per round is old or empty.
"""
import concurrent.futures
import contextlib
import os
import random
import signal
import sys
import time

from fuzzer_support import Cluster, run_cluster
from support.client import Client, ClientError, File
from support.network import apply_nftables_rules

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
generator = random.Random(SEED)


def write_and_close(client: Client, file: File, path: str, data: bytes, delay: float) -> str:
    time.sleep(delay)
    try:
        file.write(len(data), b"tail" * 70000)
        file.close()
    except ClientError as error:
        return f"CLOSE FAILED: {error}"
    try:
        return "ok" if client.read_file(path) == data + b"tail" * 70000 else "WRONG BYTES"
    except ClientError as error:
        return f"READ FAILED: {error}"


def inject_fault(cluster: Cluster, stale_node: str, absent_node: str) -> None:
    action = generator.choice(["none", "restart", "restart", "pause", "drain", "isolate"])
    node = generator.choice([stale_node, absent_node, *cluster.list_nodes("ds")])
    duration = generator.choice([0.1, 2, 6])
    print(" ", action, node, duration, flush=True)
    with contextlib.ExitStack() as stack:
        if action == "restart":
            cluster.kill_nodes(node)
            stack.callback(cluster.start_node, node)
        elif action == "pause":
            cluster.pause_node(node)
            stack.callback(os.kill, cluster.get_pid(node), signal.SIGCONT)
        elif action == "drain" and node != absent_node:
            cluster.run_command("drain", node)
            stack.callback(cluster.run_command, "undrain", node)
        elif action == "isolate":
            stack.enter_context(cluster.partition_from_group(node, "ds"))
        time.sleep(duration)


def run_round(cluster: Cluster, round_index: int) -> None:
    stale_node, absent_node = generator.sample(cluster.list_nodes("ds"), 2)
    disk_state = generator.choice(["old", "old", "empty", "intact"])
    print("round", round_index, stale_node, disk_state, "absent", absent_node, flush=True)
    cluster.copy_disk(stale_node)
    cluster.start_node(stale_node)
    cluster.wait_until_healthy()
    config_path = cluster.write_client_config(operation_timeout="90s")
    writers = []
    for index in range(6):
        client, path = cluster.start_client("writer", config_path), f"/file{round_index}-{index}"
        file = client.open_file(
            path, "w", striping={"stripe_count": 1 + 2 * index, "stripe_unit": 1 << 20})
        data = generator.randbytes((2 + 4 * index) << 20)
        file.write(0, data)
        writers.append((client, file, path, data))
    time.sleep(2)
    cluster.kill_nodes(stale_node, absent_node)
    if disk_state != "intact":
        (cluster.restore_disk if disk_state == "old" else cluster.wipe_disk)(stale_node)
    cluster.start_node(stale_node)
    time.sleep(generator.uniform(2, 7))
    port = cluster.read_node_config(absent_node)["listen_address"].split(":")[1]
    apply_nftables_rules(
        "add chain inet partitions closed_port { type filter hook input priority 0; }\n"
        f"add rule inet partitions closed_port tcp dport {port} drop")
    cluster.start_node(absent_node)
    with concurrent.futures.ThreadPoolExecutor(len(writers)) as executor:
        futures = [executor.submit(write_and_close, *writer, generator.uniform(0, 12))
                   for writer in writers]
        for _ in range(2):
            time.sleep(generator.uniform(0.5, 5))
            inject_fault(cluster, stale_node, absent_node)
        apply_nftables_rules("flush chain inet partitions closed_port")
        start_time = time.monotonic()
        results = [future.result() for future in futures]
    print(" ", results, f"{time.monotonic() - start_time:.0f} s", flush=True)
    assert set(results) == {"ok"}
    cluster.wait_until_healthy()
    cluster.run_command("fsck")
    cluster.wipe_disk(absent_node)
    cluster.start_node(absent_node)
    for client, _, path, data in writers:
        assert client.read_file(path) == data + b"tail" * 70000, path
        client.remove_file(path)
        client.disconnect()
    cluster.wait_until_healthy()


with run_cluster(data_servers=3 + SEED % 2, metadata_servers=1, is_partitionable=True) as current:
    deadline, round_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        run_round(current, round_count := round_count + 1)
    print(round_count, "rounds,", current.read_log("mds0").count("cannot copy from a"), "rollbacks")
