"""Checks that a relayed write notice survives faults of the data servers' disks.

Usage: LEASEFS_BUILD=BUILD python3 stored_notices.py FAULT...
Faults: none, power_loss, corrupt_file, full_disk, frozen_disk, terminate
"""

import contextlib
import subprocess
import sys

from io_latency import MIB, run_cluster
from support.loop_disk import LoopDisk, cycle_power
from support.processes import wait_until


def check_notice(fault: str) -> None:
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as disk_stack:
        cluster = stack.enter_context(run_cluster(data_servers=2, metadata_servers=1))
        names, disks = cluster.list_nodes("ds"), {}
        for name in names:
            cluster.wipe_disk(name)
            disks[name] = LoopDisk(
                cluster.directory / f"{name}.image", cluster.get_disk_path(name), 512 * MIB)
            disk_stack.callback(disks[name].remove)
        disk_stack.callback(cluster.kill_nodes, *names)
        cluster.start_nodes(names)
        cluster.wait_until_healthy()
        writer = cluster.start_client("writer")
        writer.write_file("/state", b"old")
        file = writer.open_file("/new", "w")
        cluster.kill_nodes("mds0")
        filler_paths = [cluster.get_disk_path(name) / "filler" for name in names]
        for path in filler_paths if fault == "full_disk" else []:
            subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=4k"], capture_output=True)
        with contextlib.ExitStack() as freeze_stack:
            for disk in disks.values() if fault == "frozen_disk" else []:
                freeze_stack.enter_context(disk.freeze())
            file.write(4, b"LOST")
            writer.process.kill()
        if fault == "power_loss":
            cycle_power(cluster, disks)
        for name in names if fault == "terminate" else []:
            cluster.stop_node(name)
        cluster.kill_nodes(*names)
        if fault == "corrupt_file":
            (cluster.get_disk_path("ds0") / "write-notices").write_bytes(b"short")
        for path in filler_paths:
            path.unlink(missing_ok=True)
        cluster.start_nodes(["mds0", *names])
        wait_until(lambda: cluster.run_json_command("stat", "/new")["open_transaction_count"] == 0,
                   "the metadata server aborts the writer")
        cluster.start_client().write_file("/new", b"head")
        exit_code = cluster.run_command("mv", "/new", "/state", check=False).returncode
        file_count = len(list(cluster.directory.glob("ds*/data/write-notices*")))
        print(f"{fault}: is_rename_refused={exit_code != 0} {file_count=}", flush=True)


if __name__ == "__main__":
    for fault_name in sys.argv[1:]:
        check_notice(fault_name)
