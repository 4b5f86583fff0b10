#!/usr/bin/env python3
"""CO31, LB16, CO39: a drain only delays calls, and a call without progress ends at its timeout.

Trigger: a handle has 8 MiB of uncommitted writes in 8 stripes on two servers; one is drained.
Four new servers reach the metadata server and are reachable for clients, but cannot connect to
the old ones. Default settings, except for a move_delay of 1 s.
Expected: the move is given up and close succeeds. Got: close has not returned after 250 s, twice
the operation_timeout. The control has one such server, the case that was fixed.
"""
import os
import subprocess

from core_support import BINARY, IS_CONTROL, MIB, Cluster, Library, run_check, wait_until
from link_support import get_option, get_outcome_within

TARGET_GROUP_ID = 40000


def check_promise(directory):
    target_count = get_option("targets", 1 if IS_CONTROL else 4)
    cluster = Cluster(directory, "--data-servers", 2, "--move-delay", "1s", "--io-threads", 1)
    client = Library(cluster.config)
    handle = client.open_file("/checkpoint", stripe_count=8)
    client.write_bytes(handle, os.urandom(8 * MIB), 0)
    for index in range(target_count):
        name = f"target{index}"
        with open(f"{directory}/{name}.txt", "w") as log:
            subprocess.Popen(
                [BINARY, "data-server", "--config", f"{cluster.directory}/ds0/config.toml",
                 "--name", name, "--failure-domain", name, "--data-dir", f"{directory}/{name}",
                 "--listen-address", f"127.0.0.1:{21000 + index}",
                 "--metrics-address", f"127.0.0.1:{21100 + index}"],
                stderr=log, group=TARGET_GROUP_ID)
    assert wait_until(lambda: [server["state"] for server in cluster.get_status()[
        "data_servers"]] == ["up"] * (2 + target_count), 30)
    ports = f"{cluster.get_port('ds0')}, {cluster.get_port('ds1')}"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {TARGET_GROUP_ID} tcp dport {{ {ports} }} drop\n}}\n}}\n"))
    cluster.require_cli("drain", "ds0")
    assert wait_until(lambda: "target" in str(cluster.get_layout("/checkpoint")), 30)
    outcome, duration = get_outcome_within(250, client.close_file, handle)
    print(cluster.require_cli("layout", "/checkpoint"))
    print([(s["name"], s["state"], s["problem"]) for s in cluster.get_status()["data_servers"]])
    return outcome == "ok", "close ok", f"close {outcome} after {duration} s"


run_check(check_promise, 320)
