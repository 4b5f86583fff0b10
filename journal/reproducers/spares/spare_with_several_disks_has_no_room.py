#!/usr/bin/env python3
"""SP5, CO31: a spare keeps room for the replica of a file with one stripe.

Trigger: three servers have four disks of 64 MiB each. A file with one stripe has 40 MiB of
uncommitted writes. Closed files fill the cluster to about 60%. One mirror is killed.
Expected: close succeeds. Got: ETIMEDOUT, because no single disk of the spare has 40 MiB.
The control gives each server one disk of 256 MiB.
"""
import json
import os
import signal
import subprocess
import time

from harness import MIB, Library
from placement_support import IS_CONTROL, catch_error, run_reproducer
from spare_support import list_mirrors, restart_cluster, start_cluster, write_blocks


def replace_disks(cluster, name, disk_count):
    paths = [f"{cluster.directory}/{name}/disk{index}" for index in range(disk_count)]
    for path in paths:
        os.mkdir(path)
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={256 // disk_count}M,mode=700",
                               "spares", path])
        cluster.disk_paths.append(path)
    with open(f"{cluster.directory}/{name}/config.toml", "r+") as config:
        lines = [line for line in config if not line.startswith(("data_dir ", "capacity "))]
        config.seek(0)
        config.truncate()
        config.write("".join(lines) + f"\ndata_dir = {json.dumps(paths)}\n")


def check_promise():
    cluster = start_cluster([256] * 3, operation_timeout="120s")
    cluster.stop_cluster()
    for name in cluster.list_nodes("ds"):
        replace_disks(cluster, name, 1 if IS_CONTROL else 4)
    restart_cluster(cluster)
    writer, filler = Library(cluster.config), Library(cluster.config)
    handle = writer.open_file("/narrow/file")
    assert write_blocks(writer, handle, 40) == (40, None)
    time.sleep(2)
    for index in range(24):
        filler_handle = filler.open_file(f"/filler{index}")
        _, error = write_blocks(filler, filler_handle, 8)
        filler.close_file(filler_handle)
        if error:
            print(error)
            break
    assert write_blocks(writer, handle, 1, 40) == (1, None)
    time.sleep(2)
    mirrors = list_mirrors(cluster, "/narrow/file")
    print(mirrors, "free MiB:", {name: [disk["free_bytes"] // MIB for disk in server["disks"]]
                                 for name, server in cluster.get_servers().items()})
    cluster.signal_nodes(mirrors[:1], signal.SIGKILL)
    start_time = time.monotonic()
    error = catch_error(writer.close_file, handle)
    return error is None, "close ok", f"{error or 'ok'} after {time.monotonic() - start_time:.0f} s"


run_reproducer(check_promise)
