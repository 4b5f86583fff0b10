#!/usr/bin/python3
"""Measures how fast a file on a mount is rewritten in place while the cluster is mostly full.

Each data server gets a file system of its own in memory. Needs root. Prints one JSON object;
`rewrite_share` is the rate of the rewrites divided by that of the first write of the same file.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster  # noqa: E402
from support.loop_disk import limit_disk_sizes  # noqa: E402

MIB = 1 << 20
# Each call writes a part of one random buffer, at an offset that depends on the call and the pass.
SOURCE = memoryview(random.randbytes(64 * MIB))


def get_call_bytes(index: int, pass_number: int, call_size: int) -> memoryview:
    offset = hash((index, pass_number)) % (len(SOURCE) - call_size)
    return SOURCE[offset:offset + call_size]


def write_file(path: Path, size: int, pass_number: int, options: argparse.Namespace) -> float:
    """Returns the seconds from the first open to the last close."""
    call_size = options.call_size
    indexes = list(range(size // call_size))
    if options.random and pass_number > 0:
        random.shuffle(indexes)

    def write_part(rank: int) -> None:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        start, end = (len(indexes) * part // options.writers for part in (rank, rank + 1))
        for index in indexes[start:end]:
            data = get_call_bytes(index, pass_number, call_size)
            while data:
                data = data[os.pwrite(descriptor, data, (index + 1) * call_size - len(data)):]
        os.close(descriptor)

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(options.writers) as executor:
        list(executor.map(write_part, range(options.writers)))
    return time.monotonic() - start_time


def verify_file(path: Path, size: int, pass_number: int, call_size: int) -> bool:
    with open(path, "rb") as file:
        return all(file.read(call_size) == bytes(get_call_bytes(index, pass_number, call_size))
                   for index in range(size // call_size))


def measure_rates(cluster: Any, options: argparse.Namespace) -> dict[str, object]:
    directory = cluster.mount().path
    status = os.statvfs(directory)
    capacity = status.f_blocks * status.f_frsize
    size = int(capacity * options.file_share)
    first_seconds = write_file(directory / "restart", size, 0, options)
    for index in range(10):
        other_size = int(capacity * (options.used_share - options.file_share) / 10)
        write_file(directory / f"other{index}", other_size, 0, options)
    seconds = [write_file(directory / "restart", size, pass_number, options)
               for pass_number in range(1, options.passes + 1)]
    return {"first_mib_s": round(size / MIB / first_seconds),
            "rewrite_mib_s": [round(size / MIB / value) for value in seconds],
            "rewrite_share": round(first_seconds * len(seconds) / sum(seconds), 3),
            "verified": verify_file(cluster.mount().path / "restart", size, options.passes,
                                    options.call_size)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--disk-mib", type=int, default=1024)
    parser.add_argument("--used-share", type=float, default=0.7, help="of the capacity")
    parser.add_argument("--file-share", type=float, default=0.35,
                        help="the part of the capacity that is rewritten")
    parser.add_argument("--passes", type=int, default=5)
    parser.add_argument("--writers", type=int, default=4)
    parser.add_argument("--call-size", type=int, default=MIB)
    parser.add_argument("--random", action="store_true", help="rewrite in random order")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        cluster = Cluster(Path(directory, "cluster"), options.servers, metadata_servers=1)
        stack.callback(cluster.shut_down)
        cluster.start_all_nodes()
        limit_disk_sizes(cluster, options.disk_mib * MIB, stack.callback)
        print(json.dumps(measure_rates(cluster, options)))


if __name__ == "__main__":
    main()
