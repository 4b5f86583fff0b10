#!/usr/bin/python3
"""Usage: check_scenario.py SCENARIO [--control], as root, with LEASEFS_BINARY and PYTHONPATH=tests.

Exits with 1 if the bug shows, with 2 if the set-up fails, and with 0 otherwise.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from cluster.restores import (list_stripe_servers, restore_backup, start_in_turn,
                              stop_data_servers, take_backup)
from cluster.workloads import MIB, ExpectedFiles
from support.cluster import Cluster, get_server_status
from support.network import enter_private_network
from support.processes import wait_until


def restore_cluster(cluster, backup_path, nodes=None):
    time.sleep(2)  # The replicas apply their records.
    stop_data_servers(cluster)
    restore_backup(cluster, backup_path)
    start_in_turn(cluster, nodes or cluster.list_nodes("ds"))


def run_and_log(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, check=False, **options)
    print(arguments, result.returncode, ascii(" ".join(result.stdout[:3000].split()))[:700],
          result.stderr[-300:], flush=True)
    return result


def crash_writer(cluster, path, offset, data):
    client = cluster.start_client()
    client.open_file(path, "w").write(offset, data)
    client.process.kill()
    wait_for_unreported_loss(cluster, path)


def wait_for_unreported_loss(cluster, path):
    wait_until(lambda: cluster.run_json_command("stat", path)["lost_transaction_count"],
               f"the writer of {path} is aborted")
    time.sleep(2)  # The abort record is appended.


def read_byte(path, offset):
    try:
        with open(path, "rb", buffering=0) as file:
            return os.pread(file.fileno(), 1, offset)
    except OSError as error:
        return error


def check_mark_beyond_backup_size(start_cluster, is_control):
    """The control takes the backup before the abort."""
    cluster = start_cluster(data_servers=2)
    first, second = cluster.mount(), cluster.mount()
    (second.path / "file").write_bytes(b"h" * 4096)
    backup_path = take_backup(cluster)
    # A child process holds the descriptor, because each exec here would flush it.
    writer = subprocess.Popen(
        [sys.executable, "-c", "import os, sys; descriptor = os.open(sys.argv[1], os.O_WRONLY);"
         "os.pwrite(descriptor, b'a' * 4096, 4096); os.kill(int(sys.argv[2]), 19); input()",
         first.path / "file", str(first.process.pid)], stdin=subprocess.PIPE)
    try:
        wait_for_unreported_loss(cluster, "/file")
        if not is_control:
            backup_path = take_backup(cluster)
        with open(second.path / "file", "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"b" * 4096, 8192)
    finally:
        first.process.send_signal(signal.SIGCONT)
        writer.communicate(b"\n")
    wait_until(lambda: cluster.run_json_command("stat", "/file")["is_incomplete"], "the mark")
    print("before the restore:", read_byte(second.path / "file", 4096))
    first.unmount()
    second.unmount()
    restore_cluster(cluster, backup_path)
    path = cluster.mount().path / "file"
    value = read_byte(path, 4096)
    print("after the restore:", value, "header:", read_byte(path, 0))
    with open(path, "r+b", buffering=0) as file:
        file.write(b"H" * 4096)
    result = cluster.run_command("get", "/file", "-", check=False)
    print("get after a header update:", result.returncode, result.stdout.count("\0"), "zeros")
    run_and_log(cluster, "fsck", "--json")
    return value == b"\0"


def check_get_of_hole(start_cluster, is_control):
    """The control commits the tail before the backup."""
    cluster = start_cluster(data_servers=2)
    cluster.run_command("put", "-", "/file", input="header")
    first, second = cluster.start_client(), cluster.start_client()
    first.open_file("/file", "w")
    if is_control:
        second.write_file("/file", b"tail", offset=3 * MIB)
    backup_path = take_backup(cluster)
    if not is_control:
        second.write_file("/file", b"tail", offset=3 * MIB)
    second.disconnect()
    time.sleep(2)
    cluster.kill_nodes("mds0")
    first.process.kill()
    restore_cluster(cluster, backup_path)
    run_and_log(cluster, "stat", "/file", "--json")
    result = cluster.run_command("get", "/file", "-", check=False)
    print("get:", result.returncode, result.stdout.count("\0"), "zeros", result.stderr)
    return result.returncode == 0


def check_rewritten_file(start_cluster, is_control):
    """The control has no crash."""
    cluster = start_cluster(data_servers=2)
    cluster.run_command("put", "-", "/file", input="older")
    backup_path = take_backup(cluster)
    if not is_control:
        crash_writer(cluster, "/file", 0, b"lost")
    mount = cluster.mount()
    (mount.path / "file").write_text("rewritten")
    mount.unmount()
    restore_cluster(cluster, backup_path)
    return run_and_log(cluster, "get", "/file", "-").stdout != "rewritten"


def check_accepted_loss(start_cluster, is_control):
    """The control rewrites the file before the second backup too."""
    cluster = start_cluster(data_servers=2)
    cluster.run_command("put", "-", "/file", input="older")
    backup_path = take_backup(cluster)
    crash_writer(cluster, "/file", 0, b"lost")
    restore_cluster(cluster, backup_path)
    cluster.run_command("accept-loss", "/file")
    mount = cluster.mount()
    if is_control:
        (mount.path / "file").write_text("control")
        time.sleep(2)
    backup_path = take_backup(cluster)
    (mount.path / "file").write_text("rewritten")
    mount.unmount()
    restore_cluster(cluster, backup_path)
    return run_and_log(cluster, "get", "/file", "-").stdout != "rewritten"


def check_abort_on_moved_replicas(start_cluster, is_control):
    cluster = start_cluster(data_servers=4)
    cluster.run_command("put", "-", "/file", input="older")
    backup_path = take_backup(cluster)
    crash_writer(cluster, "/file", 0, b"lost")
    for node in [] if is_control else list_stripe_servers(cluster, "/file")[0]:
        cluster.run_command("drain", node, "--wait")
    restore_cluster(cluster, backup_path)
    return run_and_log(cluster, "get", "/file", "-").returncode == 0


def check_emptied_file(start_cluster, is_control):
    """A writer crashes before the first commit of a file. The control commits a header first."""
    cluster = start_cluster(data_servers=2)
    cluster.run_command("put", "-", "/checkpoint", input="complete")
    cluster.run_command("put", "-", "/next", input="header" if is_control else "")
    backup_path = take_backup(cluster)
    crash_writer(cluster, "/next", 0, b"lost")
    run_and_log(cluster, "stat", "/next", "--json")
    restore_cluster(cluster, backup_path)
    run_and_log(cluster, "fsck", "--json")
    return run_and_log(cluster, "mv", "/next", "/checkpoint").returncode == 0


def check_plain_use(start_cluster, _):
    cluster = start_cluster(data_servers=3)
    mount = cluster.mount()
    scripts = ["echo x >> $0", "echo x > $0", ": >> $0", "touch $0",
               "truncate -s 2 $0", "flock $0 sh -c \"echo x >> $0\"", "fallocate -l 3M $0"]
    for index in range(len(scripts) + 1):
        (mount.path / str(index)).write_text("older")
    backup_path = take_backup(cluster)
    for index, script in enumerate(scripts):
        subprocess.run(["sh", "-c", script, mount.path / str(index)])
    with subprocess.Popen(["sh", "-c", "cat >> $0", mount.path / str(len(scripts))],
                          stdin=subprocess.PIPE, bufsize=0) as writer:
        for node in ("mds0", "ds0", "ds1"):
            writer.stdin.write(b"record")
            cluster.reconfigure_node(node)
            cluster.run_command("recall", f"/{len(scripts)}")
    mount.unmount()
    restore_cluster(cluster, backup_path)
    run_and_log(cluster, "fsck", "--json")
    results = [cluster.run_json_command("stat", f"/{index}") for index in range(len(scripts) + 1)]
    return any(result["is_incomplete"] or result["may_be_incomplete"] for result in results)


def check_killed_process(start_cluster, is_control):
    """A signal ends a process on a healthy mount. In the control, the process exits."""
    cluster = start_cluster(data_servers=2)
    mount = cluster.mount()
    scripts = {f"{name}-{signal_name}":
               script + ("" if is_control else f"; kill -s {signal_name} $$")
               for name, script in [("append", "exec 3>>$0; echo x >&3"), ("idle", "exec 3<>$0"),
                                    ("rewrite", "exec 3>>$0; echo x >&3")]
               for signal_name in ("KILL", "TERM")}
    for name in scripts:
        (mount.path / name).write_text("older")
    backup_path = take_backup(cluster)
    for name, script in scripts.items():
        subprocess.run(["sh", "-c", script, mount.path / name])
    time.sleep(2)
    for path in mount.path.glob("rewrite-*"):
        path.write_text("rewritten")
    results = [cluster.run_json_command("stat", f"/{name}") for name in scripts]
    print("marks and unreported losses before the restore:",
          [entry["path"] for entry in results
           if entry["is_incomplete"] or entry.get("may_be_incomplete")])
    mount.unmount()
    restore_cluster(cluster, backup_path)
    mount = cluster.mount()
    names = [name for name in scripts if isinstance(read_byte(mount.path / name, 0), OSError)]
    print("unreadable after the restore:", names)
    return bool(names)


def check_deleted_file(start_cluster, is_control, trigger):
    cluster = start_cluster(data_servers=4, repair_delay="2s")
    client = cluster.start_client()
    client.write_file("/file", b"older", striping={"stripe_count": 1})
    node = list_stripe_servers(cluster, "/file")[0][0]
    if trigger == "stale" and not is_control:
        time.sleep(2)
        cluster.stop_node(node)
        cluster.run_command("drain", node, "--wait")
    client.write_file("/file", b"newer")
    if trigger == "stale" or is_control:
        time.sleep(8)  # The metadata server trims the records.
    backup_path = take_backup(cluster)
    client.remove_file("/file")
    client.disconnect()
    time.sleep(3)
    restore_cluster(cluster, backup_path)
    outputs = []
    for _ in range(5):
        outputs.append(run_and_log(cluster, "fsck", "--json").stdout)
        time.sleep(4)
    run_and_log(cluster, "get", "--config", cluster.write_client_config(operation_timeout="15s"),
                "/file", "-")
    return "no data server has its data" not in outputs[-1]


def check_stale_replica(start_cluster, is_control):
    return check_deleted_file(start_cluster, is_control, "stale")


def check_untrimmed_records(start_cluster, is_control):
    return check_deleted_file(start_cluster, is_control, "records")


def check_second_rebalance(start_cluster, is_control):
    """The control omits the first rebalance."""
    cluster = start_cluster(data_servers=5, repair_delay="1s")
    client = cluster.start_client()
    cluster.run_command("maintenance", "ds4", "--duration=1h")
    cluster.stop_node("ds4")
    cluster.wait_for_server_state("ds4", "down")
    paths = [f"/file{index}" for index in range(48)]
    for path in paths:
        client.write_file(path, os.urandom(MIB), striping={"stripe_count": 1})
    if not is_control:
        run_and_log(cluster, "rebalance", "--wait")
    for path in paths:
        if "ds0" in list_stripe_servers(cluster, path)[0]:
            client.remove_file(path)
    client.disconnect()
    run_and_log(cluster, "rebalance", "--wait")
    run_and_log(cluster, "drain", "ds4", "--wait")
    status = cluster.wait_for_status(lambda status: not status["is_rebalancing"], "the end")
    print([server["logical_bytes"] // MIB for server in status["data_servers"]])
    return get_server_status(status, "ds0")["logical_bytes"] == 0


def check_drain_with_two_failed_disks(start_cluster, is_control):
    """The control has one failed disk."""
    cluster = start_cluster(data_servers=2, repair_delay="2s")
    for node in ("ds0", "ds1"):
        cluster.reconfigure_node(node, data_dir=["data", "second"])
    ExpectedFiles(cluster).write_files(count=8, size=4 * MIB)
    for node in ("ds0",) if is_control else ("ds0", "ds1"):
        (cluster.directory / node / "second/identity").unlink()
    cluster.wait_for_status(
        lambda status: get_server_status(status, "ds0")["problem"] == "one of its disks has failed",
        "a disk of ds0 has failed", timeout=20)
    start_in_turn(cluster, ["ds2", "ds3"])
    try:
        run_and_log(cluster, "drain", "ds0", "--wait", timeout=45)
    except subprocess.TimeoutExpired:
        run_and_log(cluster, "fsck", "--json")
        return True
    return False


def check_switched_off_servers(start_cluster, is_control):
    """Two servers are drained before the backup and removed after it; in the control, before it."""
    cluster = start_cluster(data_servers=4)
    client = cluster.start_client()
    client.write_file("/file", b"x", striping={"stripe_count": 2})
    for node in ("ds2", "ds3"):
        cluster.run_command("drain", node, "--wait")
    backup_path = take_backup(cluster)
    for node in ("ds2", "ds3"):
        cluster.stop_node(node)
        cluster.run_command("remove", node)
    if is_control:
        backup_path = take_backup(cluster)
    client.write_file("/file", b"x" * MIB)  # Exactly one stripe unit, without a hole.
    client.disconnect()
    restore_cluster(cluster, backup_path, ["ds0", "ds1"])
    for node in () if is_control else ("ds2", "ds3"):
        run_and_log(cluster, "drain", node, "--wait")
        run_and_log(cluster, "remove", node)
    time.sleep(2)
    return run_and_log(cluster, "fsck", "--json").returncode != 0


def run_scenario():
    with contextlib.ExitStack() as stack:
        stack.enter_context(enter_private_network())
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def start_cluster(**options):
            cluster = Cluster(directory / "cluster", metadata_servers=1, **options)
            stack.callback(cluster.shut_down)
            stack.callback(lambda: print("crash reports:", cluster.find_crash_reports()))
            cluster.start_all_nodes()
            return cluster

        return globals()[f"check_{sys.argv[1]}"](start_cluster, "--control" in sys.argv)


if __name__ == "__main__":
    try:
        sys.exit(int(run_scenario()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
