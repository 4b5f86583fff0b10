"""Operator commands succeed and take effect while servers fail."""

import concurrent.futures
import contextlib
import os
import random
import threading
import time
from collections.abc import Callable

from cluster.workloads import MIB
from support.cluster import Cluster, get_server_status
from support.processes import pause_process

FAULTS = ["kill", "stop", "pause", "kill_without_etcd", "kill_data_server"]


def check_drain(cluster: Cluster, index: int) -> None:
    cluster.run_command("drain" if index % 2 else "undrain", "ds4")
    state = get_server_status(cluster.get_status(), "ds4")["state"]
    assert state != ("up" if index % 2 else "drained")


def check_maintenance(cluster: Cluster, index: int) -> None:
    cluster.run_command("maintenance", "ds3", "--duration", "1h" if index % 2 else "0s")
    remaining_seconds = get_server_status(cluster.get_status(), "ds3").get("maintenance_s")
    assert bool(remaining_seconds) == bool(index % 2)


def check_quota(cluster: Cluster, index: int) -> None:
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", (1 << 40) + index)
    [quota] = cluster.run_json_command("quota", "show", "--directory", "/")["quotas"]
    assert quota["limit_bytes"] == (1 << 40) + index


def check_scrub_and_rebalance(cluster: Cluster, _: int) -> None:
    cluster.run_command("scrub")
    cluster.run_command("rebalance")


def check_fsck(cluster: Cluster, _: int) -> None:
    """It may report a server that is down, but no lost data."""
    result = cluster.run_command("fsck", "--json", check=False)
    assert '"problems"' in result.stdout, result.stderr
    assert "no data server has" not in result.stdout and "does not exist" not in result.stdout


def inject_fault(cluster: Cluster, fault: str) -> None:
    node = "ds1" if fault == "kill_data_server" else cluster.get_active_metadata_server()
    if fault == "pause":
        with pause_process(cluster.get_pid(node)):
            time.sleep(4)
        return
    with contextlib.ExitStack() as stack:
        for member in cluster.list_nodes("etcd") if fault == "kill_without_etcd" else []:
            stack.enter_context(pause_process(cluster.get_pid(member)))
            time.sleep(0.1)
        (cluster.stop_node if fault == "stop" else cluster.kill_nodes)(node)
    cluster.start_node(node)


def test_concurrent_commands_take_effect_during_failovers(start_cluster) -> None:
    cluster = start_cluster(data_servers=5, metadata_servers=2, snapshot_entries=50)
    client = cluster.start_client()
    for index in range(8):
        client.write_file(f"/file{index}", os.urandom(MIB))
    generator = random.Random(1)
    is_finished = threading.Event()

    def repeat_check(check: Callable[[Cluster, int], None]) -> int:
        check_count = 0
        while not is_finished.wait(0.02):
            check(cluster, check_count)
            check_count += 1
        return check_count

    checks = [check_drain, check_maintenance, check_quota, check_scrub_and_rebalance, check_fsck]
    with concurrent.futures.ThreadPoolExecutor(len(checks)) as executor:
        futures = [executor.submit(repeat_check, check) for check in checks]
        try:
            for fault in generator.sample(2 * FAULTS, 2 * len(FAULTS)):
                time.sleep(generator.uniform(0.5, 1.5))
                inject_fault(cluster, fault)
        finally:
            is_finished.set()
    assert min(future.result() for future in futures) > 1
