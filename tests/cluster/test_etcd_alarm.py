"""The documented way out of etcd's alarm NOSPACE when live keys fill its database."""

import itertools
import re

from support.processes import wait_until

MIB = 1 << 20


def restart_members(cluster, quota):
    for node in cluster.list_nodes("etcd"):
        cluster.stop_node(node)
        path = cluster.directory / node / "config.toml"
        path.write_text(re.sub(r"(?m)^quota = .*\n", "", path.read_text()) + f"quota = {quota}\n")
        cluster.start_node(node)
        wait_until(lambda: cluster.run_etcdctl("endpoint", "status").returncode == 0,
                   "every etcd member replies")


def test_rolling_restart_with_a_higher_quota_ends_the_alarm(cluster):
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    restart_members(cluster, 32 * MIB)
    keys = (f"foreign/{index}" for index in itertools.count())
    wait_until(lambda: cluster.run_etcdctl("put", next(keys), input="x" * MIB).returncode != 0 and
               "NOSPACE" in cluster.run_etcdctl("alarm", "list").stdout, "etcd sets its alarm")
    restart_members(cluster, 128 * MIB)
    cluster.start_all_nodes()
    cluster.start_client().write_file("/new", b"data")
