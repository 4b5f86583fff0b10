"""etcd's alarm NOSPACE when live keys fill its database."""

import itertools
import json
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


def raise_alarm(cluster):
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    restart_members(cluster, 32 * MIB)
    keys = (f"foreign/{index}" for index in itertools.count())
    wait_until(lambda: cluster.run_etcdctl("put", next(keys), input="x" * MIB).returncode != 0 and
               "NOSPACE" in cluster.run_etcdctl("alarm", "list").stdout, "etcd sets its alarm")


def test_compaction_keeps_the_latest_revision(cluster):
    raise_alarm(cluster)
    deletion = cluster.run_etcdctl("del", "foreign/0", "-w", "json", check=True)
    revision = json.loads(deletion.stdout)["header"]["revision"]
    cluster.start_nodes(["mds0"])
    old_read = "get", "any", f"--rev={revision - 2}"
    wait_until(lambda: "compacted" in cluster.run_etcdctl(*old_read).stderr, "etcd is compacted")
    latest = json.loads(cluster.run_etcdctl("get", "any", "-w", "json", check=True).stdout)
    cluster.run_etcdctl("get", "any", f"--rev={latest['header']['revision'] - 1}", check=True)


def test_alarm_ends_after_an_operator_has_compacted_the_latest_revision(cluster):
    wait_until(lambda: "spare" in cluster.run_etcdctl("get", "--prefix", "--keys-only",
                                                      "leasefs-").stdout, "etcd has spare keys")
    raise_alarm(cluster)
    deletion = cluster.run_etcdctl("del", "--prefix", "foreign/", "-w", "json", check=True)
    revision = json.loads(deletion.stdout)["header"]["revision"]
    cluster.run_etcdctl("compaction", str(revision), check=True)
    cluster.start_all_nodes()
    cluster.start_client().write_file("/new", b"data")


def test_rolling_restart_with_a_higher_quota_ends_the_alarm(cluster):
    raise_alarm(cluster)
    restart_members(cluster, 128 * MIB)
    cluster.start_all_nodes()
    cluster.start_client().write_file("/new", b"data")
