"""A restore marks a file incomplete again that was rewritten with O_TRUNC and ftruncate.

The backup has the file as incomplete. It is then rewritten and closed without any fault.
Expected after the restore: the saved bytes. --control extends it by a write, not by ftruncate.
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
    cluster.write_range("/file", 0, os.urandom(4 * MIB))
    mount_path = f"{cluster.directory}/mount"
    mount = cluster.mount_directory(mount_path)
    writer = subprocess.Popen([sys.executable, "-c", WRITER, f"{mount_path}/file", str(mount.pid)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    wait_for_attribute(cluster, "lost_transaction_count")
    mount.send_signal(signal.SIGCONT)
    writer.communicate(timeout=60)
    wait_for_attribute(cluster, "is_incomplete")
    time.sleep(2)
    backup_path = cluster.take_backup()
    content = os.urandom(4 * MIB)
    with open(f"{mount_path}/file", "wb") as file:
        if not IS_CONTROL:
            file.truncate(len(content))
        file.write(content)
    require_success(run_command("fusermount3", "-u", mount_path))
    mount.wait(30)
    assert cluster.compare_file("/file", content) is None
    time.sleep(3)
    restore_cluster(cluster, backup_path)
    difference = cluster.compare_file("/file", content)
    return difference is None, "the saved bytes", difference or "them"


run_reproducer(check_mark, "--data-servers", 3, "--metadata-servers", 1, "--lease", "3s")
