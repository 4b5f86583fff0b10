"""OP13: `remove` returns once the server can serve no client; only a restart makes it join again.
Trigger: a drained server with two disks is removed while its process runs, which `remove` accepts.
One of its disks is then unmounted. In the control both stay mounted.
Expected: the server stays removed.
Got: the same process joins as a new server that is not draining, and stores new files."""
import os
import time

from harness import MIB, run_command
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def check_removal(cluster):
    disks = [f"{cluster.directory}/ds0/disk{index}" for index in range(2)]
    for disk in disks:
        os.mkdir(disk)
        require_success(run_command("mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", disk))
        cluster.disk_paths.append(disk)
    cluster.stop_nodes("ds0")
    cluster.write_option("ds0", "data_dir", disks)
    cluster.start_nodes("ds0")
    assert cluster.wait_until_redundant()
    require_success(cluster.run_cli("drain", "ds0", "--wait"))
    require_success(cluster.run_cli("remove", "ds0"))
    if not IS_CONTROL:
        require_success(run_command("umount", "--lazy", disks[0]))
    time.sleep(8)
    cluster.put_file("/file", os.urandom(8 * MIB))
    servers = [(server["state"], server["replica_count"])
               for server in cluster.get_status()["data_servers"] if server["name"] == "ds0"]
    return not servers, "no ds0 in the status", f"(state, replica_count) = {servers}"


run_reproducer(check_removal, "--data-servers", 3, "--metadata-servers", 1, "--lease", "2s",
               "--capacity", "1G")
