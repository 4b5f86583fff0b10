"""CO35, OP15, and the rule that a configuration works as people type it, or the error names it.
Each case starts data servers with one value as people type it; the control uses the right one.
Expected: a refusal, or the intended effect.
Got: mirrors in one rack or on one host, replicas in a new directory, and failing writes."""
import os
import socket
import time

from harness import MIB
from operator_support import IS_CONTROL, run_reproducer


def restart_server(cluster, name, key, value):
    """Returns whether the server accepts `value`."""
    cluster.stop_nodes(name)
    cluster.write_option(name, key, value)
    cluster.start_nodes(name)
    time.sleep(1)
    return cluster.get_server(name)["state"] == "up"


def check_values(cluster):
    cluster.set_operation_timeout("5s")
    upload_path = f"{cluster.directory}/upload"
    cluster.put_file("/first", os.urandom(8 * MIB))
    failures = []
    for values in [("rack1", "rack1 "), ("rack1", "Rack1"), (socket.gethostname(), "")]:
        values = [values[0]] * 2 if IS_CONTROL else values
        if (all([restart_server(cluster, name, "failure_domain", value)
                 for name, value in zip(("ds0", "ds1"), values)])
                and cluster.run_cli("put", upload_path, "/file").returncode == 0):
            failures.append(f"failure_domain {values} holds two mirrors")
    assert restart_server(cluster, "ds1", "failure_domain", "rack2")

    if (restart_server(cluster, "ds0", "index_memory", "4GiB" if IS_CONTROL else 4)
            and cluster.run_cli("put", upload_path, "/file").returncode != 0):
        failures.append("index_memory = 4 is up without a problem, and writes fail")
    assert restart_server(cluster, "ds0", "index_memory", "4GiB")

    disks = [f"{cluster.directory}/{name}" for name in ("a", "b")]
    for value in [disks] if IS_CONTROL else [", ".join(disks), disks[0] + " "]:
        if restart_server(cluster, "ds0", "data_dir", value) and not os.path.exists(disks[0]):
            failures.append(f"data_dir {value.replace(cluster.directory, '')!r} is created")
    return not failures, "a refusal or the intended effect", failures or "that"


run_reproducer(check_values, "--data-servers", 2, "--metadata-servers", 1)
