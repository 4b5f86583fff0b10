#!/usr/bin/env python3
"""OP16: a data server with the name of a running one exits.

Trigger: ds0 is stopped and moved to a new machine with a copy of its directory. The service on the
old machine still restarts and is refused. The metadata server restarts, up to ten times.
Expected: a refusal each time. Got: the old machine takes the name, and the new one is refused.
In the control, the new machine starts with an empty directory.
"""
import subprocess
import time

from operator_support import IS_CONTROL, run_reproducer


def check_name(cluster):
    old_address = cluster.read_option("ds0", "listen_address")
    host = old_address.split(":")[0]
    cluster.stop_nodes("ds0")
    if not IS_CONTROL:
        subprocess.check_call(["cp", "-a", "ds0/data", "replacement"], cwd=cluster.directory)
    command = ["data-server", "--config", cluster.get_config_path("ds0")]
    cluster.spawn_server(
        "replacement", *command, "--data-dir", f"{cluster.directory}/replacement",
        "--listen-address", f"{host}:19731", "--metrics-address", f"{host}:19732")
    time.sleep(3)
    assert cluster.wait_until_redundant() and cluster.get_server("ds0")["address"] != old_address
    assert cluster.spawn_server("old", *command).wait(20) != 0
    for attempt in range(1, 11):
        cluster.stop_nodes("mds0")
        process = cluster.spawn_server("old", *command)
        time.sleep(0.1 * attempt)
        cluster.start_nodes("mds0")
        assert cluster.wait_until_redundant()
        time.sleep(2)
        if cluster.get_server("ds0")["address"] == old_address:
            with open(f"{cluster.directory}/replacement.log") as log:
                print(log.readlines()[-1])
            return False, "a refusal each time", f"the name at restart {attempt}"
        assert process.wait(20) != 0
    return True, "a refusal each time", "that"


run_reproducer(check_name, "--data-servers", 3, "--metadata-servers", 1)
