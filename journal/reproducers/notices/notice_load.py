#!/usr/bin/env python3
"""Checks writes beyond the end of a file, truncates, appends and renames under server faults.

Usage: LEASEFS_BUILD=DIRECTORY PYTHONPATH=tests notice_load.py SECONDS

Each worker uses one file at a time through two mounts and a library client, and compares every
read with a model. Exits with 1 after a failed call or a mismatch.
"""

import collections
import concurrent.futures
import importlib
import os
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import Any


class MountedFile:
    """A descriptor with the interface of support.client.File."""

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT)

    def write(self, offset: int, data: bytes) -> None:
        assert os.pwrite(self.descriptor, data, offset) == len(data)

    def append(self, data: bytes) -> None:
        assert os.pwritev(self.descriptor, [data], 0, os.RWF_APPEND) == len(data)

    def read(self, offset: int, length: int) -> bytes:
        return os.pread(self.descriptor, length, offset)

    def truncate(self, size: int) -> None:
        os.ftruncate(self.descriptor, size)

    def close(self) -> None:
        os.close(self.descriptor)


def check_file(generator: random.Random, client: Any, paths: list[Path], name: str) -> int:
    """Writes, renames and verifies one file. Returns the call count."""
    files = [MountedFile(path / name) if path else client.open_file(f"/{name}", "rw")
             for path in generator.choices([*paths, None], k=generator.randint(1, 3))]
    expected = bytearray()
    calls = generator.choices(["write", "append", "truncate", "read"], [5, 1, 2, 2],
                              k=generator.choice([1, 2, 12]))
    for call in calls:
        time.sleep(generator.random() * 0.1)  # Lets a fault fall between two calls.
        file = generator.choice(files)
        offset = generator.randrange(len(expected) + 20000)
        data = generator.randbytes(generator.randint(1, 9000))
        if call == "write":
            file.write(offset, data)
            expected = expected.ljust(offset, b"\0")
            expected[offset:offset + len(data)] = data
        elif call == "append":
            file.append(data)
            expected += data
        elif call == "truncate":
            file.truncate(offset // 2)
            expected = expected[:offset // 2].ljust(offset // 2, b"\0")
        else:
            assert file.read(0, len(expected) + 1) == expected, f"wrong read of {name}: {calls}"
    for file in files:
        file.close()
    os.rename(paths[0] / name, paths[0] / f"{name}.saved")
    assert (paths[1] / f"{name}.saved").read_bytes() == expected, f"wrong content of {name}"
    attributes = client.get_attributes(f"/{name}.saved")
    assert attributes["lost_transaction_count"] == 0, attributes
    return len(calls)


def run_worker(client: Any, paths: list[Path], name: str, deadline: float) -> list[int]:
    generator = random.Random()
    call_counts = []
    while time.monotonic() < deadline:
        call_counts.append(check_file(generator, client, paths, name))
    return call_counts


def inject_fault(cluster: Any) -> str:
    node = random.choice([cluster.get_active_metadata_server()] * 4
                         + [random.choice(cluster.list_nodes(prefix)) for prefix in ("ds", "etcd")])
    fault = random.choice(["kill", "pause"])
    if fault == "kill":
        cluster.kill_nodes(node)
        time.sleep(2)
        cluster.start_node(node)
    else:
        with importlib.import_module("support.processes").pause_process(cluster.get_pid(node)):
            time.sleep(random.uniform(1, 5))
    cluster.wait_until_healthy()
    cluster.wait_until_etcd_is_healthy()
    time.sleep(1)
    return f"{fault} {node[:-1]}"


def run_load(duration: float) -> int:
    os.environ["LEASEFS_BINARY"] = os.environ["LEASEFS_BUILD"] + "/bin/leasefs"
    directory = Path(tempfile.mkdtemp(prefix="notice-load-"))
    cluster = importlib.import_module("support.cluster").Cluster(directory / "cluster")
    counts: collections.Counter[str] = collections.Counter()
    try:
        cluster.start_all_nodes()
        paths = [cluster.mount().path for _ in range(2)]
        clients = [cluster.start_client() for _ in range(24)]
        deadline = time.monotonic() + duration
        with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
            workers = [pool.submit(run_worker, client, paths, f"file{index}", deadline)
                       for index, client in enumerate(clients)]
            while time.monotonic() < deadline:
                counts[inject_fault(cluster)] += 1
        errors = cluster.find_crash_reports()
        for worker in workers:
            if worker.exception():
                errors.append(repr(worker.exception()))
            else:
                counts.update(files=len(worker.result()), calls=sum(worker.result()))
    finally:
        cluster.shut_down()
    print(dict(counts), *errors, sep="\n")
    if errors:
        print(f"logs: {directory}")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    with importlib.import_module("support.network").enter_private_network():
        sys.exit(run_load(float(sys.argv[1])))
