"""OP23, OP21: a member moves by keeping its name, changing its host, and starting empty.
Trigger: etcd2 gets an empty disk, and its machine fails during the rejoin, before the learner has
caught up (here its client port is in use, to hold it in that step). The member is then moved.
In the control the machine fails before the rejoin.
Expected: the moved member votes within 30 s.
Got: every start fails with "too many learner members", and the cluster stays at two voters."""
import os
import shutil
import signal
import socket
import time

from harness import wait_until
from operator_support import IS_CONTROL, run_reproducer


def read_log(cluster, name):
    with open(f"{cluster.directory}/{name}.log", errors="replace") as log:
        return log.read()


def check_move(cluster):
    cluster.stop_nodes("etcd2")
    shutil.rmtree(f"{cluster.directory}/etcd2/data")
    members = cluster.read_option("etcd2", "members")
    host, client_port, _ = members[2].split("=")[1].split(":")
    command = ["etcd", "run", "--config", cluster.get_config_path("etcd2")]
    if not IS_CONTROL:
        with socket.create_server((host, int(client_port))):
            process = cluster.spawn_server("old", *command)
            assert wait_until(lambda: "learner exited" in read_log(cluster, "old"), 40, 0.02)
            os.killpg(process.pid, signal.SIGKILL)

    members[2] = f"etcd2={host}:19000:19001"
    for name in ("etcd0", "etcd1", "etcd2"):
        cluster.write_option(name, "members", members)
    cluster.write_option("etcd2", "data_dir", "moved")
    process = cluster.spawn_server("new", *command)
    for _ in range(30):
        time.sleep(1)
        if "votes again" in read_log(cluster, "new"):
            return True, "a voting member", "one"
        if process.poll() is not None:
            process = cluster.spawn_server("new", *command)
    return False, "a voting member", read_log(cluster, "new").splitlines()[-1]


run_reproducer(check_move, "--data-servers", 2, "--metadata-servers", 1)
