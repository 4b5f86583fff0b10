"""CO1, OP26: "Of a replica that is then on two disks, the server keeps the copy that is complete".
Trigger: a disk of ds0 corrupts some chunks and fails. Its replicas are rebuilt on the other disk,
and `fsck` and `scrub` pass. Later ds1 is lost, and ds0 reboots, which brings the failed disk back.
In the control the failed disk stays away. --first-disk selects the other disk to fail.
Expected: every file is readable from the rebuilt copies.
Got: ds0 deletes the intact copies in favor of the damaged ones, and reads give EIO."""
import glob
import os
import shutil
import sys
import time

from harness import MIB, log_line, run_command
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def mount_disk(cluster, path, *arguments):
    os.makedirs(path, exist_ok=True)
    require_success(run_command("mount", *arguments, path))
    cluster.disk_paths.append(path)


def check_files(cluster):
    cluster.set_operation_timeout("5s")
    disks = [f"{cluster.directory}/ds0/disk{index}" for index in range(2)]
    for disk in disks:
        mount_disk(cluster, disk, "-t", "tmpfs", "-o", "size=1G,mode=700", "tmpfs")
    cluster.stop_nodes("ds0")
    cluster.write_option("ds0", "data_dir", disks)
    cluster.start_nodes("ds0")
    assert cluster.wait_until_redundant()
    files = {path: cluster.put_file(path, os.urandom(2 * MIB), "--stripe-count", 1)
             for path in (f"/file{index}" for index in range(4))}
    time.sleep(8)  # An idle replica is sealed after 5 s.

    failed_disk = disks[0 if "--first-disk" in sys.argv else 1]
    detached_path = f"{cluster.directory}/detached"
    mount_disk(cluster, detached_path, "--bind", failed_disk)
    require_success(run_command("umount", "--lazy", failed_disk))
    time.sleep(3)
    log_paths = glob.glob(detached_path + "/*.log")
    assert log_paths
    for log_path in log_paths:
        with open(log_path, "r+b") as log:
            byte = os.pread(log.fileno(), 1, MIB // 2)
            os.pwrite(log.fileno(), bytes([byte[0] ^ 1]), MIB // 2)
    # The server ignores these files. They make the failed disk the slower one to open.
    for index in range(20000):
        open(f"{detached_path}/other{index}", "w").close()
    assert cluster.wait_until_redundant() and cluster.wait_for_fsck()
    require_success(cluster.run_cli("scrub", "--wait"))

    cluster.kill_node("ds1")
    shutil.rmtree(f"{cluster.directory}/ds1/data")
    assert not any(cluster.compare_file(path, files[path]) for path in files)
    cluster.stop_nodes("ds0")
    if not IS_CONTROL:
        mount_disk(cluster, failed_disk, "--bind", detached_path)
    cluster.start_nodes("ds0", "ds1")
    time.sleep(5)
    log_line({os.path.basename(disk): len(glob.glob(disk + "/*.log")) for disk in disks})
    errors = [error for path in files if (error := cluster.compare_file(path, files[path]))]
    return not errors, "4 readable files", f"{len(errors)} unreadable {errors[:1]}"


run_reproducer(check_files, "--data-servers", 2, "--metadata-servers", 1)
