"""CO14, SP6: the space of a lost transaction is freed.
Trigger: a client has uncommitted writes to a file of the backup when etcd is lost, and is killed in
step 1 of the restore. In the control the same servers are restarted without a restore.
Expected: the space is free, at the latest after the file is truncated to 0 bytes.
Got: both mirrors keep the invisible data, which no quota counts and `fsck` does not report."""
import ctypes
import os
import subprocess
import sys
import time

from harness import MIB, Library, wait_until
from operator_support import IS_CONTROL, run_reproducer

WRITER = """
import os, sys, time
from harness import MIB, Library
library = Library(sys.argv[1])
handle = library.open_file("/file")
for index in range(128):
    library.write_bytes(handle, os.urandom(MIB), index * MIB)
time.sleep(100)
"""


def get_used_mib(cluster):
    return sum(server["used_bytes"] for server in cluster.get_status()["data_servers"]) // MIB


def check_space(cluster):
    cluster.put_file("/file", os.urandom(2 * MIB))
    backup_path = cluster.take_backup()
    writer = subprocess.Popen([sys.executable, "-c", WRITER, cluster.config],
                              start_new_session=True)
    cluster.extra_processes.append(writer)
    assert wait_until(lambda: get_used_mib(cluster) > 200, 30) is not None
    time.sleep(1)
    cluster.stop_nodes("mds0", "ds0", "ds1")
    writer.kill()
    if not IS_CONTROL:
        cluster.restore_backup(backup_path)
    cluster.start_nodes("mds0", "ds0", "ds1")
    assert cluster.wait_for_fsck()
    library = Library(cluster.config)
    library.call_function("truncate", library.client, b"/file", ctypes.c_uint64(0))
    is_freed = wait_until(lambda: get_used_mib(cluster) < 20, 75, 1) is not None
    return is_freed, "under 20 MiB used by an empty file", f"{get_used_mib(cluster)} MiB"


run_reproducer(check_space, "--data-servers", 2, "--metadata-servers", 1)
