"""Disks hang for longer than `disk_timeout` and return intact: VARIANT [SERVERS] [--control].

VARIANT is a comma-separated list. `one` or `all` selects the servers whose first disk hangs. During
the hang, `empty` replaces the disks of ds1, `drain` drains ds0, and `failover` kills the active
metadata server. Reads of saved files and closes of written files start during the hang, and all
must succeed. With `empty` or `all` (find 3 of FINDS.md), a close may fail.
--control ends the hang before `disk_timeout`.
"""
import concurrent.futures
import contextlib
import os
import sys
import time
from collections.abc import Callable
from typing import Any

from chronicle_support import (
    IS_CONTROL, MIB, Cluster, Disk, attach_disks, run_check, start_cluster)
from histories_support import LibraryInterface, get_outcome

FILE_COUNT = 8


def verify_file(client: LibraryInterface, path: str, expected: bytes) -> None:
    handle = client.open_file(path, os.O_RDONLY)
    try:
        if client.read_bytes(handle, len(expected) + 1, 0) != expected:
            raise OSError(1, "WRONG CONTENT")
    finally:
        client.close_file(handle)


def replace_disks(cluster: Cluster, node: str, disks: list[Disk]) -> None:
    cluster.kill_nodes(node)
    for disk in disks:
        disk.detach_image()
        disk.attach_image(disk.create_image())
    cluster.start_node(node)


def find_violations() -> list[str]:
    variants = sys.argv[1].split(",")
    server_count = int(sys.argv[2]) if sys.argv[2:] and sys.argv[2].isdigit() else 4
    with start_cluster(data_servers=server_count, metadata_servers=2, io_threads=1) as cluster, \
            attach_disks(cluster, 2, 300 * MIB) as disks, \
            concurrent.futures.ThreadPoolExecutor(64) as pool:
        writer, reader = (LibraryInterface(cluster.config_path) for _ in range(2))
        contents, handles, outcomes = {}, {}, {}

        def start_call(name: str, function: Callable[..., Any], *arguments: Any) -> None:
            outcomes[name] = pool.submit(get_outcome, function, *arguments)

        cluster.start_client().make_directory("/d", stripe_unit=65536, stripe_count=2)
        for index in range(2 * FILE_COUNT):
            path = f"/d/{'saved' if index < FILE_COUNT else 'open'}{index}"
            contents[path] = os.urandom(4 * MIB)
            handles[path] = writer.open_file(path, os.O_RDWR | os.O_CREAT)
            writer.write_bytes(handles[path], contents[path][:MIB], 0)
            writer.sync_file(handles[path])
            writer.write_bytes(handles[path], contents[path][MIB:], MIB)
            if index < FILE_COUNT:
                writer.close_file(handles.pop(path))
        time.sleep(1)
        with contextlib.ExitStack() as stack:
            for node in cluster.list_nodes("ds") if "all" in variants else ["ds0"]:
                stack.enter_context(disks[node][0].freeze_writes())
            start_call("trigger", lambda: cluster.run_command(
                "bench", "checkpoint", "--clients", 1, "--size", "64M", check=False))
            time.sleep(1)
            if "empty" in variants:
                replace_disks(cluster, "ds1", disks["ds1"])
            time.sleep(10 if IS_CONTROL else 36)
            if "drain" in variants:
                cluster.run_command("drain", "ds0", check=False)
            if "failover" in variants:
                cluster.kill_nodes(cluster.get_active_metadata_server())
            for path, content in contents.items():
                if path in handles:
                    start_call(f"close {path}", writer.close_file, handles[path])
                else:
                    start_call(f"read {path}", verify_file, reader, path, content)
            time.sleep(10)
            print([(server["name"], server["state"], [disk["state"] for disk in server["disks"]])
                   for server in cluster.get_status()["data_servers"]], flush=True)
        results = {name: future.result() for name, future in outcomes.items()}
        print({name: result for name, result in results.items() if result != "ok"}, flush=True)
        cluster.wait_until_healthy()
        for node in cluster.list_nodes("ds"):
            cluster.kill_nodes(node)
            reader = LibraryInterface(cluster.config_path)
            for path, content in contents.items():
                is_lost = results.get(f"close {path}", "ok") != "ok"
                results[f"read {path} without {node}"] = get_outcome(
                    verify_file, reader, path, content[:MIB] if is_lost else content)
            cluster.start_node(node)
            cluster.wait_until_healthy()
        return [f"{name}: {result}" for name, result in results.items() if result != "ok"
                and not (name.startswith("close") and {"empty", "all"} & set(variants))
                ] + cluster.find_crash_reports()


if __name__ == "__main__":
    run_check(find_violations)
