#!/usr/bin/python3
"""Measures the space, the drain and the repair of a checkpoint on servers with limited links.

Needs root. Prints one JSON object. The repair starts when the killed server is marked down.
"""

import argparse
import contextlib
import json
import random
import sys
import time
from pathlib import Path
from typing import Any, Callable

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.rate_limited_cluster import start_rate_limited_cluster  # noqa: E402

MIB = 1 << 20
# Until the servers have written their manifests and freed their preallocated space.
SEAL_SECONDS = 7


def measure_step(cluster: Any, run_step: Callable[[], object]) -> dict[str, float]:
    initial_bytes = cluster.get_received_bytes()
    start_time = time.monotonic()
    run_step()
    seconds = time.monotonic() - start_time
    received_mib = [(byte_count - initial_bytes[node]) / MIB
                    for node, byte_count in cluster.get_received_bytes().items()]
    return {"seconds": round(seconds, 2), "total_mib": round(sum(received_mib)),
            "max_link_mib": round(max(received_mib))}


def measure_copies(cluster: Any, options: argparse.Namespace) -> dict[str, object]:
    command = ["bench", "checkpoint", "--clients", 16, "--size", f"{options.size_mib}M",
               "--pattern", options.pattern, "--directory", "/run", "--seed",
               random.getrandbits(32)]
    if options.data_file:
        command += ["--data-file", options.data_file]
    if options.erasure_coding:
        cluster.run_command("striping", "set", "/", "--erasure-coding", options.erasure_coding)
    result = cluster.run_json_command(*command, "--keep")
    usage = cluster.run_json_command("du", "--stored", "/run")
    time.sleep(SEAL_SECONDS)
    used_bytes = sum(server["used_bytes"] for server in cluster.get_status()["data_servers"])

    drain = measure_step(cluster, lambda: cluster.run_command("drain", "--wait", "ds0"))
    cluster.kill_nodes("ds1")
    cluster.wait_for_server_state("ds1", "down")
    repair = measure_step(cluster, cluster.wait_until_healthy)
    return {"data": result["data"], "stored_bytes": usage["stored_bytes"],
            "used_share": round(used_bytes / (options.size_mib * MIB), 3),
            "drain": drain, "repair": repair,
            "verified": cluster.run_json_command(*command, "--verify-only")["verified"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--link-mib-s", type=int, default=8, help="of each server, each way")
    parser.add_argument("--size-mib", type=int, default=768)
    parser.add_argument("--pattern", default="segmented")
    parser.add_argument("--data-file", help="real data; by default it is incompressible")
    parser.add_argument("--erasure-coding", metavar="K+M", help="in place of two mirrors")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster = start_rate_limited_cluster(stack, "/dev/shm", options.servers,
                                             options.link_mib_s * MIB, repair_delay="100ms")
        print(json.dumps(measure_copies(cluster, options)))


if __name__ == "__main__":
    main()
