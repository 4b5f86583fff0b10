"""Operator commands and fsck in loops during failovers and restarts of data servers.

Each command must succeed and take effect. fsck must print a report.
Usage: command_fuzzer.py FIRST_SEED SEED_COUNT
"""
import concurrent.futures
import itertools
import os
import signal
import threading
import time
from collections.abc import Callable

from moves_support import MIB, Trial, run_trials
from support.cluster import get_server_status


def run_scenario(trial: Trial) -> None:
    generator = trial.random
    cluster = trial.start_cluster(data_servers=5, metadata_servers=2, snapshot_entries=50)
    client = cluster.start_client()
    for index in range(8):
        client.write_file(f"/file{index}", os.urandom(MIB))
    stop_event = threading.Event()

    def check_drain(index: int) -> None:
        cluster.run_command("drain" if index % 2 else "undrain", "ds4")
        state = get_server_status(cluster.get_status(), "ds4")["state"]
        assert state != ("up" if index % 2 else "drained"), f"{state=} {index=}"

    def check_maintenance(index: int) -> None:
        cluster.run_command("maintenance", "ds3", "--duration", "1h" if index % 2 else "0s")
        seconds = get_server_status(cluster.get_status(), "ds3").get("maintenance_s")
        assert bool(seconds) == bool(index % 2), f"{seconds=} {index=}"

    def check_quota(index: int) -> None:
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", (1 << 40) + index)
        [quota] = cluster.run_json_command("quota", "show", "--directory", "/")["quotas"]
        assert quota["limit_bytes"] == (1 << 40) + index, f"{quota=} {index=}"

    def check_scrub(_: int) -> None:
        cluster.run_command("scrub")
        cluster.run_command("rebalance")

    def check_fsck(_: int) -> None:
        result = cluster.run_command("fsck", "--json", check=False)
        assert '"problems"' in result.stdout, f"no report: {result.stderr}"
        assert "no data server has" not in result.stdout, result.stdout
        assert "does not exist" not in result.stdout, result.stdout

    def repeat_check(check: Callable[[int], None]) -> int:
        for index in itertools.count():
            if stop_event.wait(0.02):
                break
            check(index)
        return index

    trial.stack.callback(stop_event.set)
    checks = [check_drain, check_maintenance, check_quota, check_scrub, check_fsck]
    pool = concurrent.futures.ThreadPoolExecutor(len(checks))
    futures = [pool.submit(repeat_check, check) for check in checks]
    for _ in range(8):
        time.sleep(0.5 + generator.random())
        fault = generator.choice(["kill", "stop", "pause", "etcd_pause", "data_server"])
        trial.record_event(fault)
        node = "ds1" if fault == "data_server" else cluster.get_active_metadata_server()
        if fault == "pause":
            cluster.pause_node(node)
            time.sleep(4)
            os.kill(cluster.get_pid(node), signal.SIGCONT)
            continue
        paused_nodes = cluster.list_nodes("etcd") if fault == "etcd_pause" else []
        for member in paused_nodes:
            cluster.pause_node(member)
            time.sleep(0.1)
        (cluster.stop_node if fault == "stop" else cluster.kill_nodes)(node)
        for member in paused_nodes:
            os.kill(cluster.get_pid(member), signal.SIGCONT)
        cluster.start_node(node)
    stop_event.set()
    trial.record_event(f"check counts {[future.result() for future in futures]}")


if __name__ == "__main__":
    run_trials(run_scenario)
