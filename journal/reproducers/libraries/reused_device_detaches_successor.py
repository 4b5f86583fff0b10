"""A daemon that had replaced a dead mount must leave the mount that follows its own `umount`.

In the control, the old daemon has replaced no dead mount.
"""
import os
import subprocess
import sys

from library_support import IS_CONTROL, restart_daemon, start_cluster

with start_cluster(is_partitionable=True) as cluster:
    old_mount = cluster.mount(name="old")
    if not IS_CONTROL:
        # A program keeps the dead mount, and thus its device number, in use.
        os.open(old_mount.path, os.O_PATH)
        old_mount.process.kill()
        old_mount.process.wait()
        restart_daemon(cluster, old_mount, "old")
    path = old_mount.path
    old_device = os.stat(path).st_dev
    with cluster.partition_from_group("old", "mds"):
        subprocess.run(["timeout", "1", "stat", path / "file"])
        subprocess.run(["umount", "-c", path], check=True)
        cluster.run_command("mount", path)
        print(f"devices: {old_device} and {os.stat(path).st_dev}")
    old_mount.process.wait(150)
    print(f"is_mounted={os.path.ismount(path)}")
    sys.exit(not os.path.ismount(path))
