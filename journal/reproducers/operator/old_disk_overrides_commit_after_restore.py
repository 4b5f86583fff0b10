"""B1, B3, CO30, OP18: after a restore, replicas of a written file that turn up later are deleted.
Trigger: ds1 crashes within a second of some commits, so ds0's replica has a higher version. The
restore runs without one of ds0's two disks. `fsck` passes, and the file is overwritten and closed.
Then the disk is added to `data_dir` again. In the control an empty disk is added.
With --single-disk, ds0 has one disk, which is replaced by an empty one and later put back.
Expected: the bytes that were saved after the restore.
Got: both mirrors return the bytes from before the restore, and `fsck` passes."""
import glob
import os
import shutil
import signal
import sys
import time

from harness import MIB, Library, log_line
from operator_support import IS_CONTROL, run_reproducer


def check_file(cluster):
    disks = [f"{cluster.directory}/ds0/data", f"{cluster.directory}/ds0/disk1"]
    spare_disks = [disks.pop()] if "--single-disk" in sys.argv else []
    cluster.stop_nodes("ds0")
    cluster.write_option("ds0", "data_dir", disks)
    cluster.start_nodes("ds0")
    assert cluster.wait_until_redundant()
    cluster.put_file("/file", os.urandom(MIB), "--stripe-count", 1)
    time.sleep(2)
    backup_path = cluster.take_backup()

    library = Library(cluster.config)
    handle = library.open_file("/file")
    for _ in range(5):
        old_content = os.urandom(MIB)
        library.write_bytes(handle, old_content, 0)
        library.sync_file(handle)
    library.close_file(handle)
    cluster.stop_nodes("ds1", signal_number=signal.SIGKILL)
    library.library.leasefs_disconnect(library.client)
    time.sleep(1.5)
    cluster.restore_backup(backup_path)

    missing_disk = next(disk for disk in disks if glob.glob(disk + "/*.log"))
    cluster.write_option("ds0", "data_dir",
                         [disk for disk in disks + spare_disks if disk != missing_disk])
    cluster.start_nodes("mds0", "ds0", "ds1")
    assert cluster.wait_for_fsck()
    content = cluster.write_range("/file", 0, os.urandom(MIB))
    assert cluster.compare_file("/file", content) is None
    time.sleep(3)
    assert cluster.wait_for_fsck()

    cluster.stop_nodes("ds0")
    if IS_CONTROL:
        shutil.rmtree(missing_disk)
    cluster.write_option("ds0", "data_dir", disks)
    cluster.start_nodes("ds0")
    assert cluster.wait_until_redundant()
    time.sleep(2)
    log_line("fsck exit status:", cluster.run_cli("fsck").returncode)
    difference = cluster.compare_file("/file", content)
    if difference and cluster.compare_file("/file", old_content) is None:
        difference = "the bytes from before the restore"
    return difference is None, "the bytes saved after the restore", difference or "them"


run_reproducer(check_file, "--data-servers", 2, "--metadata-servers", 1)
