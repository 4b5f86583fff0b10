"""Compares the marks, modification times and bytes of files before and after restores.

Usage: restore_mark_fuzzer.py SEED SECONDS. With an odd SEED, each data server has two disks.
"""
import collections
import random
import sys
import time

from fuzzer_support import Cluster, run_cluster
from cluster.restores import restore_backup, start_in_turn, stop_data_servers, take_backup
from support.client import Client, ClientError

SEED, DURATION = int(sys.argv[1]), int(sys.argv[2])
PATHS = [f"/file{index}" for index in range(60)]
generator = random.Random(SEED)
histories = collections.defaultdict(list)
FileState = collections.namedtuple("FileState", "is_marked may_be_incomplete modify_time content")


def get_file_state(client: Client, path: str) -> FileState:
    attributes = client.get_attributes(path)
    try:
        content = client.read_file(path)
    except ClientError:
        content = None
    return FileState(attributes["is_incomplete"], attributes["may_be_incomplete"],
                     attributes["modify_time_ns"], content)


def change_files(cluster: Cluster, client: Client) -> None:
    crashing_client = cluster.start_client()
    crashing_client.write_file("/lease", b"x")
    for path in generator.sample(PATHS, 25):
        action = generator.choice(["write", "truncate", "replace", "rewrite", "accept", "accept",
                                   "abort", "crash", "open"])
        histories[path].append(action)
        if action == "accept":
            cluster.run_command("accept-loss", path)
            continue
        file = (crashing_client if action == "crash" else client).open_file(path, "w")
        if action in ("truncate", "replace"):
            size = 0 if action == "replace" else generator.randrange(400_000)
            file.truncate(size)
            histories[path][-1] += f" {file.size}>{size}"
        if action in ("replace", "rewrite"):
            file.write(0, generator.randbytes(file.size + 1))
        elif action in ("write", "abort", "crash"):
            file.write(generator.randrange(300_000), generator.randbytes(70_000))
        if action != "crash":
            (file.abort if action == "abort" else file.close)()
    crashing_client.process.kill()
    cluster.run_command("evict", crashing_client.client_id)


def find_violation(backup: FileState, before: FileState, after: FileState) -> str:
    was_suspect = before.is_marked or before.may_be_incomplete
    if before.is_marked and not after.is_marked:
        return "lost mark"
    if was_suspect and not (after.is_marked or after.may_be_incomplete):
        return "lost unreported loss"
    if after.is_marked and not (was_suspect or backup.is_marked or backup.may_be_incomplete):
        return "false mark"
    # A restore undoes the growth of a file without data, as documented.
    has_data = any(before.content or b"") or any(after.content or b"")
    if has_data and not after.is_marked and after.content != before.content:
        return "wrong bytes"
    if None not in (backup.content, after.content) and backup.content != after.content:
        return "stale time" if after.modify_time <= backup.modify_time + 1000 else ""
    if not after.is_marked and backup.modify_time == before.modify_time != after.modify_time:
        return f"changed time {after.modify_time - before.modify_time}"
    return ""


def run_round(cluster: Cluster, backups: list, round_index: int) -> None:
    client, nodes = cluster.start_client(), cluster.list_nodes("ds")
    for _ in range(3):
        name = f"backup{len(backups)}"
        backups.append((take_backup(cluster, name),
                        {path: get_file_state(client, path) for path in PATHS}))
        for path in PATHS:
            histories[path].append(name)
        change_files(cluster, client)
        action, node = generator.choice(["none", "drain", "wipe"]), generator.choice(nodes)
        if action == "drain":
            cluster.run_command("drain", node, "--wait")
            cluster.run_command("undrain", node)
        elif action == "wipe":
            cluster.wait_until_healthy()
            cluster.wipe_disk("ds0")
            cluster.start_node("ds0")
            cluster.wait_until_healthy()
    time.sleep(2)
    states = {path: get_file_state(client, path) for path in PATHS}
    client.disconnect()
    stop_data_servers(cluster)
    backup_path, backup_states = generator.choice(backups[-3:])
    restore_backup(cluster, backup_path, "--number", round_index)
    start_in_turn(cluster, generator.sample(nodes, len(nodes)))
    cluster.wait_until_healthy()
    client = cluster.start_client()
    for path in PATHS:
        histories[path].append(f"RESTORE {backup_path.name}")
        compared = backup_states[path], states[path], get_file_state(client, path)
        if violation := find_violation(*compared):
            print("VIOLATION", violation, path, [state[:2] for state in compared],
                  ", ".join(histories[path][-22:]), flush=True)
    client.disconnect()
    print("restore", round_index, cluster.run_json_command("fsck", check=False)["problems"],
          flush=True)


def create_files(cluster: Cluster) -> None:
    for node in cluster.list_nodes("ds") if SEED % 2 else []:
        disk_path = cluster.get_disk_path(node)
        cluster.reconfigure_node(node, data_dir=[str(disk_path), f"{disk_path}2"])
    client = cluster.start_client()
    for index, path in enumerate(PATHS):
        client.write_file(path, generator.randbytes([0, 1, 300_000][index % 3]),
                          striping={"stripe_count": 1 + index % 4, "stripe_unit": 65536})
    client.disconnect()


with run_cluster(data_servers=4, metadata_servers=1) as current:
    create_files(current)
    deadline, round_count, all_backups = time.monotonic() + DURATION, 0, []
    while time.monotonic() < deadline:
        run_round(current, all_backups, round_count := round_count + 1)
