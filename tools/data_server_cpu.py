#!/usr/bin/python3
"""Measures the processor time that one data server needs to receive and store a checkpoint.

The server has `--cores` cores to itself. Its own network namespace makes flow control apply. The
kernel's I/O workers share those cores, but are counted apart: on tmpfs they copy each byte, which a
real device does by DMA. The senders' cores run the TCP receive path. Needs root. Prints one JSON
object. With `--batch-size`, leasefs_write_load replaces the checkpoint; the server then verifies
the checksums, but nothing is read back.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any, NamedTuple

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.build import BINARY  # noqa: E402
from support.network import enter_private_network  # noqa: E402
from support.rate_limited_cluster import RateLimitedCluster  # noqa: E402

NODE = "ds0"
SAMPLE_INTERVAL_S = 0.1


class Sample(NamedTuple):
    time_s: float
    written_bytes: float
    write_count: float
    server_cpu_s: float
    total_cpu_s: float


def take_sample(pid: int, metrics_url: str) -> Sample:
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(metrics_url).read()
    metrics = dict(re.findall(r"^leasefs_data_(\w+) (\S+)$", text.decode(), re.MULTILINE))
    server_cpu_s = 0.0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if not (task / "comm").read_text().startswith("iou-"):
                server_cpu_s += int((task / "schedstat").read_text().split()[0]) / 1e9
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return Sample(time.monotonic(), float(metrics["written_bytes_total"]),
                  float(metrics["write_duration_seconds_count"]), server_cpu_s,
                  (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"))


def start_server(cluster: Any, options: argparse.Namespace, directory: Path) -> None:
    """Leaves this process, and so the clients, on the other cores."""
    cores = sorted(os.sched_getaffinity(0))
    paths = [str(directory / f"disk{index}") for index in range(options.disks)]
    if not options.link_mb_s:
        # The lock of a queueing discipline would serialize all senders.
        subprocess.run(["tc", "qdisc", "del", "dev", NODE, "root"], check=True)
        with cluster.enter_machine(NODE):
            subprocess.run(["tc", "qdisc", "del", "dev", NODE, "root"], check=True)
    os.sched_setaffinity(0, cores[:options.cores])
    cluster.reconfigure_node(NODE, data_dir=paths if options.disks > 1 else paths[0])
    os.sched_setaffinity(0, cores[options.cores:] or cores)


def run_workload(cluster: Any, options: argparse.Namespace) -> dict[str, Any]:
    if not options.batch_size:
        return {"verified": cluster.run_json_command(
            "bench", "checkpoint", "--no-shared-connections", "--size", options.size, "--clients",
            options.clients, "--pattern", options.pattern, "--files", options.files)["verified"]}
    arguments = {"config": cluster.config_path, "size": options.size, "parts": options.parts,
                 "batch-size": options.batch_size, "connections": options.clients,
                 "files": options.files, "senders": len(os.sched_getaffinity(0))}
    subprocess.run([BINARY.parent / "leasefs_write_load",
                    *(f"--{name}={value}" for name, value in arguments.items())], check=True)
    return {}


def measure_checkpoint(cluster: Any, options: argparse.Namespace) -> dict[str, Any]:
    """Covers the middle 80% of the bytes, which leaves out connecting and verifying."""
    url = f"http://{cluster.read_node_config(NODE)['metrics_address']}/metrics"
    samples = [take_sample(cluster.get_pid(NODE), url)]
    run = concurrent.futures.ThreadPoolExecutor(1).submit(run_workload, cluster, options)
    while concurrent.futures.wait([run], SAMPLE_INTERVAL_S).not_done:
        samples.append(take_sample(cluster.get_pid(NODE), url))
    result = run.result()
    start_bytes, end_bytes = samples[0].written_bytes, samples[-1].written_bytes
    first, last = (next(sample for sample in samples
                        if sample.written_bytes >= start_bytes + share * (end_bytes - start_bytes))
                   for share in (0.1, 0.9))
    change = Sample(*(end - start for start, end in zip(first, last)))
    if options.batch_size:
        result["batches_per_s"] = round(change.written_bytes / options.batch_size / change.time_s)
    return {**result,
            "gb_s": round(change.written_bytes / change.time_s / 1e9, 2),
            "busy_cores": round(change.server_cpu_s / change.time_s, 2),
            "gb_per_core_s": round(change.written_bytes / change.server_cpu_s / 1e9, 2),
            "gb_per_core_s_with_workers": round(change.written_bytes / change.total_cpu_s / 1e9, 2),
            "kb_per_write": round(change.written_bytes / change.write_count / 1e3),
            "us_per_write": round(change.server_cpu_s / change.write_count * 1e6, 1),
            "us_per_write_with_workers": round(change.total_cpu_s / change.write_count * 1e6, 1)}


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", default="/dev/shm", help="parent of the data directories")
    parser.add_argument("--disks", type=int, default=1)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--link-mb-s", type=int, help="default: no limit")
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--size", default="8GiB")
    parser.add_argument("--pattern", default="segmented")
    parser.add_argument("--batch-size", type=int, help="in bytes; each file has eight stripes")
    parser.add_argument("--parts", type=int, default=4, help="batches of that size per WRITE")
    parser.add_argument("--repeat", type=int, default=2, help="the last checkpoint is reported")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        stack.enter_context(enter_private_network())
        cluster: Any = RateLimitedCluster(cluster_directory / "cluster", 1,
                                          (options.link_mb_s or 100) * 10**6, mirrors=1,
                                          metadata_servers=1)
        stack.callback(cluster.shut_down)
        cluster.start_all_nodes()
        start_server(cluster, options, directory)
        results = [measure_checkpoint(cluster, options) for _ in range(options.repeat)]
    print(json.dumps(results[-1]))


if __name__ == "__main__":
    run_command()
