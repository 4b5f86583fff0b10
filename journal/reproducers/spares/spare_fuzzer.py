#!/usr/bin/env python3
"""SP1, SP5, CO31: writers fill a random cluster, a server is killed, and every close must succeed.

Usage: spare_fuzzer.py SEED. Each file is then compared with the writes that had returned.
"""
import concurrent.futures
import errno
import os
import random
import signal
import sys
import time

from harness import Library
from placement_support import IS_CONTROL, catch_error, run_reproducer
from spare_support import get_used_mib, start_cluster


def fill_file(library, handle, block_size):
    content = bytearray()
    while True:
        block = os.urandom(block_size)
        if error := catch_error(library.write_bytes, handle, block, len(content)):
            assert error.errno == errno.ENOSPC, error
            return content
        content += block


def check_promise():
    generator = random.Random(int(sys.argv[1]))
    server_count = generator.choice([3, 4, 5, 6])
    rack_count = generator.choice({4: [4, 2], 6: [6, 3, 2]}.get(server_count, [server_count]))
    narrow_count, wide_count = generator.choice([2, 5, 12, 40]), generator.choice([0, 0, 1, 2])
    event = generator.choice(["none", "none", "failover", "restart", "rebalance"])
    print(f"{server_count=} {rack_count=} {narrow_count=} {wide_count=} {event=}")
    cluster = start_cluster([96] * server_count, metadata_server_count=2, operation_timeout="45s",
                            domains=[f"rack{index % rack_count}" for index in range(server_count)])
    library = Library(cluster.config)
    paths = ([f"/narrow/{index}" for index in range(narrow_count)]
             + [f"/wide{index}" for index in range(wide_count)])
    cluster.put_bytes("/ballast", os.urandom(server_count * 2 << 20),
                      "--stripe-count", server_count * 2)
    handles = [library.open_file(path) for path in paths]
    block_sizes = [generator.choice([65536, 300000, 1 << 20]) for _ in paths]
    executor = concurrent.futures.ThreadPoolExecutor(len(paths))
    contents = list(executor.map(fill_file, [library] * len(paths), handles, block_sizes))
    cluster.check_cli("rm", "/ballast")
    for handle, content in zip(handles, contents):  # A shortage has committed the earlier writes.
        if not catch_error(library.write_bytes, handle, b"tail", len(content)):
            content += b"tail"
    names = cluster.list_nodes("ds")
    if event == "failover":
        cluster.kill_node(cluster.get_status()["active_metadata_server"])
    elif event == "restart":
        name = generator.choice(names)
        cluster.signal_nodes([name], signal.SIGTERM)
        cluster.start_node(name)
    elif event == "rebalance":
        cluster.run_cli("rebalance", "--wait", timeout=20)
    time.sleep(0 if event == "none" else 10)
    print(get_used_mib(cluster), "healthy:", cluster.is_healthy())
    if not IS_CONTROL:
        cluster.signal_nodes([generator.choice(names)], signal.SIGKILL)
    errors = list(executor.map(lambda handle: catch_error(library.close_file, handle), handles))
    failures = []
    for path, content, error in zip(paths, contents, errors):
        if error:
            failures.append(f"{path} of {len(content)} bytes: {error}")
        elif library.read_bytes(library.open_file(path, os.O_RDONLY),
                                len(content) + 1, 0) != content:
            failures.append(f"{path}: wrong bytes")
    if failures:
        print(cluster.format_status())
    return not failures, "no failure", f"{len(failures)} failures {failures[:3]}"


run_reproducer(check_promise)
