#!/usr/bin/env python3
"""CO31, LB16: a replacement that cannot reach its source is given up for another one.

Trigger: one mirror of an open file is killed. Its replacement reaches the metadata server and the
clients, but not the other mirror. A further, healthy server joins. The handle then writes and
closes. Default settings.
Expected: the file takes the healthy server, and close succeeds. Got: ETIMEDOUT after 120 s.
The control writes before the kill, the case that was fixed. --no-filter has no packet filter.
"""
import os
import signal
import subprocess
import sys
import time

from core_support import BINARY, IS_CONTROL, MIB, Cluster, Library, run_check, wait_until
from link_support import get_outcome_within

TARGET_GROUP_ID = 40000


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 2, "--io-threads", 1)
    client = Library(cluster.config)
    handle = client.open_file("/checkpoint", stripe_count=1)
    client.write_bytes(handle, os.urandom(8 * MIB), 0)
    if not IS_CONTROL:
        client.sync_file(handle)
    with open(f"{directory}/target.txt", "w") as log:
        subprocess.Popen(
            [BINARY, "data-server", "--config", f"{cluster.directory}/ds0/config.toml",
             "--name", "target", "--failure-domain", "target", "--data-dir", f"{directory}/target",
             "--listen-address", "127.0.0.1:21000", "--metrics-address", "127.0.0.1:21001"],
            stderr=log, group=TARGET_GROUP_ID)
    assert wait_until(lambda: [server["state"] for server in cluster.get_status()[
        "data_servers"]] == ["up"] * 3, 30)
    if "--no-filter" not in sys.argv:
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "table ip fault {\nchain output {\ntype filter hook output priority 0\n"
            f"meta skgid {TARGET_GROUP_ID} tcp dport {cluster.get_port('ds1')} drop\n}}\n}}\n"))
    time.sleep(1)
    cluster.send_signal(["ds0"], signal.SIGKILL)
    assert wait_until(lambda: "target" in str(cluster.get_layout("/checkpoint")), 30)
    cluster.require_cli("cluster", "start", "--dir", cluster.directory, "ds2")
    client.write_bytes(handle, os.urandom(MIB), 8 * MIB)
    outcome, duration = get_outcome_within(200, client.close_file, handle)
    print([(s["name"], s["state"], s["problem"]) for s in cluster.get_status()["data_servers"]])
    return outcome == "ok", "close ok", f"close {outcome} after {duration} s"


run_check(check_promise)
