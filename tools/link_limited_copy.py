#!/usr/bin/python3
"""Measures the space, the drain and the repair of a checkpoint on servers with limited links.

Needs root. Prints one JSON object. `repair_s` starts when the killed server is marked down.
"""

import argparse
import contextlib
import json
import random
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.rate_limited_cluster import start_rate_limited_cluster  # noqa: E402

MIB = 1 << 20


def measure_copies(cluster: Any, options: argparse.Namespace) -> dict[str, object]:
    command = ["bench", "checkpoint", "--clients", 16, "--size", f"{options.size_mib}M",
               "--pattern", options.pattern, "--directory", "/run", "--seed",
               random.getrandbits(32)]
    if options.data_file:
        command += ["--data-file", options.data_file]
    result = cluster.run_json_command(*command, "--keep")
    usage = cluster.run_json_command("du", "--stored", "/run")

    start_time = time.monotonic()
    cluster.run_command("drain", "--wait", "ds0")
    drain_seconds = time.monotonic() - start_time

    cluster.kill_nodes("ds1")
    cluster.wait_for_server_state("ds1", "down")
    start_time = time.monotonic()
    cluster.wait_until_healthy()
    repair_seconds = time.monotonic() - start_time
    return {"data": result["data"], "stored_bytes": usage["stored_bytes"],
            "drain_s": round(drain_seconds, 2), "repair_s": round(repair_seconds, 2),
            "verified": cluster.run_json_command(*command, "--verify-only")["verified"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--link-mib-s", type=int, default=8, help="of each server, each way")
    parser.add_argument("--size-mib", type=int, default=768)
    parser.add_argument("--pattern", default="segmented")
    parser.add_argument("--data-file", help="real data; by default it is incompressible")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        cluster = start_rate_limited_cluster(stack, "/dev/shm", options.servers,
                                             options.link_mib_s * MIB, repair_delay="100ms")
        print(json.dumps(measure_copies(cluster, options)))


if __name__ == "__main__":
    main()
