"""A damaged etcd member passes the check at its start if a snapshot was saved in its absence.

One bit of `leasefs/head` flips on the stopped etcd0. The metadata server saves a snapshot, and
etcd0 is started. It then becomes the leader.
--control has the same flip, but no snapshot while etcd0 is stopped.
"""
import json
import os
import re
import time

from harness import MIB, log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success

HEAD_PATTERN = re.compile(rb"leasefs/head.{6,16}?\x2a\x14(\d{20})", re.S)


def flip_head_bit(path):
    """Clears the lowest set bit of the last nonzero digit in the newest value of the key."""
    with open(path, "r+b") as database:
        matches = list(HEAD_PATTERN.finditer(database.read()))
        newest = max(match[1] for match in matches)
        index = len(newest.rstrip(b"0")) - 1
        digit = newest[index] & 0xF
        for match in matches:
            if match[1] == newest:  # Free pages may hold copies.
                os.pwrite(database.fileno(), bytes([0x30 | digit & (digit - 1)]),
                          match.start(1) + index)


def read_key(cluster, name, key):
    return cluster.run_etcdctl([name], "get", "--print-value-only", key).stdout.strip()


def wait_for_member(cluster, name):
    """Waits until `leasefs etcd run` has finished its checks, and etcd is healthy."""
    def is_started():
        with open(f"/proc/{cluster.get_pid(name)}/comm") as command:
            return command.read().strip() == "etcd"
    assert wait_until(is_started, 60) is not None
    assert wait_until(lambda: cluster.run_etcdctl([name], "endpoint", "health").returncode == 0,
                      30) is not None


def move_leader(cluster, name):
    status = require_success(cluster.run_etcdctl([name], "endpoint", "status", "-w", "json"))
    member_id = json.loads(status.stdout)[0]["Status"]["header"]["member_id"]
    require_success(cluster.run_etcdctl(cluster.list_nodes("etcd"), "move-leader",
                                        f"{member_id:x}"))


def check_member(cluster):
    cluster.set_operation_timeout("20s")
    cluster.put_file("/old", os.urandom(MIB))
    # The flip then gives an earlier index, and not 0.
    assert wait_until(lambda: int(read_key(cluster, "etcd1", "leasefs/head")) > 20, 30) is not None
    cluster.stop_nodes("etcd0")
    flip_head_bit(f"{cluster.directory}/etcd0/data/member/snap/db")
    index = 0
    while not IS_CONTROL and not read_key(cluster, "etcd1", "leasefs/manifest"):
        index += 1
        require_success(cluster.run_cli("mkdir", f"/directory{index}"))
    time.sleep(2)
    cluster.start_nodes("etcd0")
    wait_for_member(cluster, "etcd0")
    content = cluster.put_file("/new", os.urandom(MIB))
    log_line([line for line in cluster.read_log("etcd0").splitlines() if "database" in line][-1:])
    move_leader(cluster, "etcd0")
    time.sleep(10)
    difference = cluster.compare_file("/new", content, timeout=40)
    heads = [read_key(cluster, name, "leasefs/head").lstrip("0") or "0"
             for name in cluster.list_nodes("etcd")]
    return difference is None, "a readable file", f"{difference or 'it'}; heads {heads}"


run_reproducer(check_member, "--data-servers", 2, "--metadata-servers", 2,
               "--snapshot-entries", 200)
