"""A restore drops an incomplete mark if the backup was taken between the lease's end and the mark.

A mount with an uncommitted write is paused beyond its lease, and marks the file when it resumes.
--control takes the backup before the write.
"""
import os
import signal
import subprocess
import sys
import time

from harness import MIB, run_command, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success
from restores_support import restore_cluster

# The descriptor stays out of this process, whose children would block in close().
WRITER = """
import os, signal, sys
os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'x' * 2**20, 2**20)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
print(flush=True)
sys.stdin.read()
"""


def wait_for_attribute(cluster, name):
    assert wait_until(lambda: cluster.get_json("stat", "/file")[name], 30) is not None


def check_mark(cluster):
    content = os.urandom(MIB) + b"x" * MIB + os.urandom(MIB)
    cluster.write_range("/file", 0, content[:MIB])
    backup_path = cluster.take_backup()
    mount_path = f"{cluster.directory}/mount"
    mount = cluster.mount_directory(mount_path)
    writer = subprocess.Popen([sys.executable, "-c", WRITER, f"{mount_path}/file", str(mount.pid)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    cluster.write_range("/file", 2 * MIB, content[2 * MIB:])
    wait_for_attribute(cluster, "lost_transaction_count")
    if not IS_CONTROL:
        backup_path = cluster.take_backup()
    mount.send_signal(signal.SIGCONT)
    writer.communicate(timeout=60)
    wait_for_attribute(cluster, "is_incomplete")
    require_success(run_command("fusermount3", "-u", mount_path))
    mount.wait(30)
    time.sleep(3)
    has_passed = restore_cluster(cluster, backup_path)
    difference = cluster.compare_file("/file", content) or "the bytes"
    return (not difference.startswith("wrong data"), "a read error",
            f"{difference}; fsck {'passes' if has_passed else 'fails'}")


run_reproducer(check_mark, "--data-servers", 3, "--metadata-servers", 1, "--lease", "3s")
