#!/usr/bin/env python3
"""CO31, LB16: a drain only delays calls.

Trigger: a handle has 8 MiB of uncommitted writes on two healthy mirrors. One of them is drained.
Its first target reaches the metadata server and is reachable for clients, but cannot connect to
the two mirrors. A further, healthy server joins right afterwards. operation_timeout is 30 s.
Expected: the move takes the other target or is given up, and close succeeds. Got: ETIMEDOUT.
The control has no packet filter.
"""
import os
import subprocess

from core_support import (BINARY, IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check,
                          wait_until)

TARGET_GROUP_ID = 40000


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 2, "--move-delay", "1s")
    with open(cluster.config, "a") as file:
        file.write('\noperation_timeout = "30s"\n')
    client = Library(cluster.config)
    handle = client.open_file("/checkpoint", stripe_count=1)
    client.write_bytes(handle, os.urandom(8 * MIB), 0)
    with open(f"{directory}/target.txt", "w") as log:
        subprocess.Popen(
            [BINARY, "data-server", "--config", f"{cluster.directory}/ds0/config.toml",
             "--name", "target", "--failure-domain", "target", "--data-dir", f"{directory}/target",
             "--listen-address", "127.0.0.1:21000", "--metrics-address", "127.0.0.1:21001"],
            stderr=log, group=TARGET_GROUP_ID)
    assert wait_until(lambda: [server["state"] for server in cluster.get_status()[
        "data_servers"]] == ["up"] * 3, 30)
    if not IS_CONTROL:
        ports = f"{cluster.get_port('ds0')}, {cluster.get_port('ds1')}"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
            f"meta skgid {TARGET_GROUP_ID} tcp dport {{ {ports} }} drop\n}}\n}}\n"))
    cluster.require_cli("drain", "ds0")
    assert wait_until(lambda: "target" in str(cluster.get_layout("/checkpoint")), 30)
    cluster.require_cli("cluster", "start", "--dir", cluster.directory, "ds2")
    outcome = get_outcome(client.close_file, handle)
    print([(s["name"], s["state"], s["problem"]) for s in cluster.get_status()["data_servers"]])
    return outcome == "ok", "close ok", f"close {outcome}"


run_check(check_promise)
