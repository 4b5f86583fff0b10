#!/usr/bin/env python3
"""CO38, docs/protocol.md: the calls of a client without data servers wait up to operation_timeout.

Trigger: a sole writer's 8 MiB are acknowledged. It then loses all data servers, but not the
metadata server. One mirror is drained, and the writer closes the file.
Expected: a return after about 120 s. Got: no return after 260 s.
The control opens the file for writing on a second client, so that the last resort does not apply.
"""
import concurrent.futures
import json
import os
import re
import subprocess
import time

from client_support import unshare_network
from harness import MIB, Library
from placement_support import IS_CONTROL, TestCluster, catch_error, run_reproducer, start_call
from spare_support import list_mirrors

CLIENT_GROUP_ID = 4242


def isolate_client(cluster):
    ports = []
    for name in cluster.list_nodes("ds"):
        with open(f"{cluster.directory}/{name}/config.toml") as config:
            ports.append(re.search(r'listen_address = ".*:(\d+)"', config.read())[1])
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {CLIENT_GROUP_ID} tcp dport {{ {','.join(ports)} }} drop\n}}\n}}\n"))


def check_timeout():
    unshare_network()
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    cluster = TestCluster(16, operation_timeout="120s")
    cluster.check_cli("striping", "set", "/", "--stripe-count", 2, "--stripe-unit", MIB)
    os.setegid(CLIENT_GROUP_ID)  # The servers keep group 0.
    library = Library(cluster.config)
    handle = library.open_file("/file")
    library.write_bytes(handle, os.urandom(8 * MIB), 0)
    if IS_CONTROL:
        Library(cluster.config).open_file("/file")
    time.sleep(3)
    isolate_client(cluster)
    cluster.check_cli("drain", "--wait", list_mirrors(cluster, "/file")[0], timeout=120)
    start_time = time.monotonic()
    closing = start_call(catch_error, library.close_file, handle)
    concurrent.futures.wait([closing], 260)
    duration = time.monotonic() - start_time
    epoch = json.loads(cluster.check_cli("layout", "--json", "/file"))["epoch"]
    outcome = closing.result() if closing.done() else "no return"
    return (duration < 150, "a return after about 120 s",
            f"{outcome} after {duration:.0f} s, {epoch=}")


run_reproducer(check_timeout)
