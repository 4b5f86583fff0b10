"""Checks commits and reads against a model during faults, optionally in a rolling upgrade.

Usage: LEASEFS_BUILD=BUILD python3 fault_load.py SECONDS DATA_SERVER_COUNT [EARLIER_BINARY]
"""

import collections
import concurrent.futures
import os
import random
import sys
import threading
import time
from pathlib import Path

from io_latency import MIB, run_cluster
from support.build import BINARY
from support.cluster import Cluster
from support.processes import pause_process

FILE_SIZE = 8 * MIB
WORKER_COUNT = 4
FAULTS = ["terminate", "kill", "pause", "failover", "pause_metadata", "isolate", "peers",
          "peers_failover", "peers_terminate", "metadata_partition"]


def run_worker(cluster: Cluster, path: str, stop_event: threading.Event) -> tuple[int, float]:
    """Returns the count of verified commits, and the longest iteration in seconds."""
    writer, reader = cluster.start_client(), cluster.start_client()
    expected = bytearray(os.urandom(FILE_SIZE))
    writer.write_file(path, bytes(expected))
    output_file, input_file = writer.open_file(path, "w"), reader.open_file(path)
    commit_count, max_duration = 0, 0.0
    while not stop_event.wait(0.02):
        start_time = time.monotonic()
        offsets = [random.randrange(FILE_SIZE - MIB) for _ in range(3)]
        for offset in offsets:
            data = os.urandom(random.choice([10, 4096, 70_000]))
            output_file.write(offset, data)
            expected[offset:offset + len(data)] = data
        output_file.sync()
        for offset in offsets:
            assert input_file.read(offset, 100_000) == expected[offset:offset + 100_000]
        commit_count += 1
        max_duration = max(max_duration, time.monotonic() - start_time)
    output_file.close()
    assert cluster.start_client().read_file(path) == expected
    return commit_count, round(max_duration, 1)


def inject_fault(cluster: Cluster, fault: str) -> None:
    names = cluster.list_nodes("ds")
    if fault.startswith("peers"):
        with cluster.firewall.block_traffic(names, names):
            time.sleep(1)
            inject_fault(cluster, fault.partition("_")[2])
        return
    name = random.choice(names)
    if fault in ("failover", "pause_metadata"):
        name = cluster.get_active_metadata_server()
    if fault in ("terminate", "kill", "failover"):
        (cluster.stop_node if fault == "terminate" else cluster.kill_nodes)(name)
        time.sleep(random.uniform(0, 2))
        cluster.start_node(name)
    elif fault.startswith("pause"):
        with pause_process(cluster.get_pid(name)):
            time.sleep(random.uniform(1, 7))
    elif fault:
        with cluster.partition_from_group(name, "mds" if fault == "metadata_partition" else ""):
            time.sleep(random.uniform(1, 7))


def run_load(duration: float, server_count: int, binary: Path) -> None:
    with run_cluster(data_servers=server_count, is_partitionable=True, binary=binary) as cluster:
        fault_counts: collections.Counter[str] = collections.Counter()
        stop_event = threading.Event()
        cluster.binary = BINARY
        if binary != BINARY:
            for name in cluster.list_nodes("mds"):
                cluster.stop_node(name)
                cluster.start_node(name)
            cluster.wait_until_healthy()
        with concurrent.futures.ThreadPoolExecutor(WORKER_COUNT) as executor:
            futures = [executor.submit(run_worker, cluster, f"/file{index}", stop_event)
                       for index in range(WORKER_COUNT)]
            deadline = time.monotonic() + duration
            try:
                while time.monotonic() < deadline and not any(item.done() for item in futures):
                    time.sleep(1)
                    fault = random.choice(FAULTS)
                    fault_counts[fault] += 1
                    inject_fault(cluster, fault)
                    cluster.wait_until_healthy()
            finally:
                stop_event.set()
                print(fault_counts.total(), dict(fault_counts))
            print([future.result() for future in futures])


if __name__ == "__main__":
    run_load(float(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]) if sys.argv[3:] else BINARY)
