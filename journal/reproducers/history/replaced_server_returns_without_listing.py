#!/usr/bin/env python3
"""CO30, CO1: a data server that returns with an old disk catches up before it counts as a mirror.

Trigger: ds0 hangs (SIGSTOP) and is replaced by a server with its name and an empty directory.
Files are saved. The old process resumes and is refused. When the replacement is stopped, as for a
restart, the old process takes the name back. After `status` is healthy, ds1 loses its disk.
Expected: every file is readable. Got: EIO for those that had their mirrors on ds0 and ds1.
The control restarts the old process, on its old disk, instead of resuming it.
"""
import os
import shutil
import signal
import subprocess
import time

from core_support import (BINARY, IS_CONTROL, Cluster, Library, get_outcome, run_check,
                          wait_until)

FILE_COUNT = 12


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 3)
    cluster.send_signal(["ds0"], signal.SIGSTOP)
    time.sleep(3)
    with open(f"{directory}/replacement.txt", "w") as log:
        replacement = subprocess.Popen(
            [BINARY, "data-server", "--config", f"{cluster.directory}/ds0/config.toml",
             "--data-dir", f"{directory}/replacement", "--listen-address", "127.0.0.1:21000",
             "--metrics-address", "127.0.0.1:21001"], stderr=log)
    assert wait_until(cluster.is_healthy, 30), "the replacement has not registered"
    client, data = Library(cluster.config), os.urandom(100000)
    for index in range(FILE_COUNT):
        handle = client.open_file(f"/file{index}")
        client.write_bytes(handle, data, 0)
        client.close_file(handle)
    cluster.send_signal(["ds0"], signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    time.sleep(4)
    replacement.terminate()
    replacement.wait()
    if IS_CONTROL:
        cluster.start_nodes(["ds0"])
    time.sleep(20)
    assert wait_until(cluster.is_healthy, 60), "the cluster stays degraded"
    print("status is healthy:", [(s["name"], s["state"], s["replica_count"], s["used_bytes"])
                                 for s in cluster.get_status()["data_servers"]])
    print("fsck exits with", cluster.run_cli("fsck").returncode)
    cluster.send_signal(["ds1"], signal.SIGKILL)
    shutil.rmtree(f"{cluster.directory}/ds1/data")
    cluster.start_nodes(["ds1"])
    wait_until(cluster.is_healthy, 10)
    outcomes = [get_outcome(client.read_bytes, client.open_file(f"/file{index}", os.O_RDONLY),
                            len(data), 0) for index in range(FILE_COUNT)]
    errors = [outcome for outcome in outcomes if outcome != "ok"]
    return not errors, "no error", f"{len(errors)} of {FILE_COUNT} unreadable {errors[:1]}"


run_check(check_promise)
