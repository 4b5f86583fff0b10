#!/usr/bin/python3
"""Prints this machine's cumulative counters as JSON lines for time_table.py, until it is killed.

A line has only the counters that changed since the previous one.
"""

import argparse
import contextlib
import functools
import json
import os
import time
import urllib.request
from pathlib import Path

TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
INTERVAL_SECONDS = 0.25
METRICS_INTERVAL_COUNT = 4


def read_rows(path: str) -> dict[str, list[str]]:
    """Maps the first word of each line of the file to the other words."""
    rows = [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]
    return {row[0]: row[1:] for row in rows}


def read_machine_counters(interface: str, disk: str) -> dict[str, float]:
    user, nice, system, _, _, irq, softirq, steal = map(int, read_rows("/proc/stat")["cpu"][:8])
    traffic = read_rows("/proc/net/dev")[interface]
    return {"cpu_s": (user + nice + system + irq + softirq) * TICK_SECONDS,
            "steal_s": steal * TICK_SECONDS,
            "received_bytes": int(traffic[0]), "sent_bytes": int(traffic[8]),
            "packets": int(traffic[1]) + int(traffic[9]),
            "retransmissions": int(read_rows("/proc/net/snmp")["Tcp"][11]),
            "disk_s": int(Path("/sys/block", disk, "stat").read_text().split()[9]) / 1000}


@functools.cache
def get_program_name(process_id: str) -> str:
    """Returns the subcommand for leasefs, and the empty string for a kernel thread."""
    arguments = Path("/proc", process_id, "cmdline").read_text(errors="replace").split("\0")
    name = os.path.basename(arguments[0])
    return arguments[1] if name == "leasefs" else name


def update_process_seconds(process_seconds: dict[tuple[str, str], float]) -> None:
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if name := get_program_name(process_id):
                fields = Path("/proc", process_id, "stat").read_text().rpartition(")")[2].split()
                process_seconds[name, process_id] = sum(map(int, fields[11:13])) * TICK_SECONDS


def read_histograms(address: str) -> dict[str, float]:
    """Returns nothing if the server is too busy to answer; its next answer has the same totals."""
    with contextlib.suppress(OSError):
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as response:
            lines = response.read().decode().splitlines()
        return {line.split()[0]: float(line.split()[1])
                for line in lines
                if "_duration_seconds_bucket{" in line or line.startswith("leasefs_write_wait")}
    return {}


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="the network device, such as eth0")
    parser.add_argument("--disk", required=True, help="the block device, such as nvme0n1")
    parser.add_argument("--metrics-address", help="of the leasefs server on this machine")
    arguments = parser.parse_args()
    process_seconds: dict[tuple[str, str], float] = {}
    printed: dict[str, float] = {}
    line_count = 0
    while True:
        counters = {"time": time.time(), "cores": len(os.sched_getaffinity(0)),
                    **read_machine_counters(arguments.interface, arguments.disk)}
        update_process_seconds(process_seconds)
        for (name, _), seconds in process_seconds.items():
            counters[f"cpu_s:{name}"] = counters.get(f"cpu_s:{name}", 0) + seconds
        if arguments.metrics_address and line_count % METRICS_INTERVAL_COUNT == 0:
            counters |= read_histograms(arguments.metrics_address)
        changes = {name: round(value, 2) for name, value in counters.items()
                   if printed.get(name, 0) != round(value, 2)}
        print(json.dumps(changes, separators=(",", ":")), flush=True)
        printed |= changes
        line_count += 1
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    run_command()
