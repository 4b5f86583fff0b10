"""Changes names, quotas and the trash at random, and compares them across an upgrade and a restore.
Usage: upgrade_namespace_fuzzer.py SEED"""
import json
import os
import random
import signal
import sys

import restore_support
from harness import BINARY, Library, log_line
from operator_support import OperatorCluster
from restore_support import require_success, run_reproducer
from restores_support import restore_cluster

generator = random.Random(int(sys.argv[1]))


def select_path():
    return "/" + "/".join(generator.choice("ab") for _ in range(generator.randint(1, 4)))


def change_names(cluster, count):
    library = Library(cluster.config)
    for _ in range(count):
        path, other = select_path(), select_path()
        if generator.random() < 0.1:
            library.library.leasefs_link(library.client, f"{path}/f".encode(),
                                         f"{other}/g".encode())
        cluster.run_cli(*generator.choice([
            ("mkdir", "-p", path), ("mkdir", "-p", path), ("rm", "-r", path), ("mv", path, other),
            ("put", cluster.config, f"{path}/f"), ("put", cluster.config, f"{path}/f"),
            ("undelete", path), ("quota", "set", "--directory", path, "--files", 100),
            ("trash", "set", path, "--retention", generator.choice(["1d", "1d", "0s"])),
            ("trash", "purge", f"{path}/a")]))
    library.library.leasefs_disconnect(library.client)


def describe_cluster(cluster):
    trash = require_success(cluster.run_cli("trash", "list", "/", "--json")).stdout
    return {"quota": cluster.get_json("quota", "show"), "du": cluster.run_cli("du", "/").stdout,
            "trash": trash.count('"path"'), "inodes": cluster.get_status()["inode_count"]}


def compare_descriptions(label, expected, actual, problems):
    for key in expected:
        if expected[key] != actual[key]:
            log_line(label, key, json.dumps(expected[key]), json.dumps(actual[key]))
            problems.append(f"{label}: {key}")


def check_upgrade(cluster):
    problems = []
    require_success(cluster.run_cli("trash", "set", "/", "--retention", "1d"))
    change_names(cluster, 250)
    backup_path, old_description = cluster.take_backup(), describe_cluster(cluster)
    cluster.binary = BINARY
    for name in sum((cluster.list_nodes(role) for role in ("etcd", "mds", "ds")), []):
        cluster.kill_node(name, signal.SIGTERM)
        require_success(cluster.start_node(name))
        assert cluster.wait_until_redundant()
    compare_descriptions("upgrade", old_description, describe_cluster(cluster), problems)
    assert restore_cluster(cluster, backup_path)
    compare_descriptions("old backup", old_description, describe_cluster(cluster), problems)
    change_names(cluster, 250)
    description = describe_cluster(cluster)
    assert restore_cluster(cluster, cluster.take_backup())
    compare_descriptions("new backup", description, describe_cluster(cluster), problems)
    return not problems, "no difference", f"{problems} with {description['inodes']} inodes"


assert os.environ["LEASEFS_PREVIOUS_BUILD"]
restore_support.OperatedCluster = OperatorCluster
run_reproducer(check_upgrade, "--data-servers", 3, "--metadata-servers", 2,
               "--snapshot-entries", 250, previous_release=True)
