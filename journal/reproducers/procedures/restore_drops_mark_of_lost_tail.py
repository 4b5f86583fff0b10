"""A restore drops the mark or the unreported loss of a file without holes; `fsck` passes.
A mount writes /next, commits its first half, and loses the second half after the backup.
  (default)    The mount is paused beyond its lease, and marks the lost tail.
  --overwrite  The same, over older bytes.
  --crash      The mount is killed, which leaves an unreported loss.
--control takes the backup after the loss."""
import os
import signal
import subprocess
import sys
import time

from harness import MIB, run_command, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restores_support import restore_cluster

WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b'n' * 2**20)
os.fsync(descriptor)
print(flush=True)
sys.stdin.readline()
os.write(descriptor, b'n' * 2**20)
os.kill(int(sys.argv[2]), int(sys.argv[3]))
sys.stdin.read()
"""


def wait_for_attribute(cluster, name):
    assert wait_until(lambda: cluster.get_json("stat", "/next")[name], 30) is not None


def check_mark(cluster):
    is_crash = "--crash" in sys.argv
    checkpoint = cluster.put_file("/checkpoint", os.urandom(2 * MIB))
    if "--overwrite" in sys.argv:
        cluster.put_file("/next", os.urandom(2 * MIB))
    mount_path = f"{cluster.directory}/mount"
    mount = cluster.mount_directory(mount_path)
    signal_number = signal.SIGKILL if is_crash else signal.SIGSTOP
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER, f"{mount_path}/next", str(mount.pid),
         str(signal_number.value)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert writer.stdout.readline()
    backup_path = cluster.take_backup()
    writer.stdin.write(b"\n")
    time.sleep(1)  # A `stat` before the signal would commit the write.
    wait_for_attribute(cluster, "may_be_incomplete")
    mount.send_signal(signal.SIGCONT)
    writer.communicate(timeout=60)
    if not is_crash:
        wait_for_attribute(cluster, "is_incomplete")
        assert cluster.compare_file("/next", b"").startswith("error")
    assert cluster.run_cli("mv", "/next", "/checkpoint").returncode != 0
    run_command("fusermount3", "-u", mount_path)
    mount.wait(30)
    time.sleep(3)
    has_passed = restore_cluster(cluster, cluster.take_backup() if IS_CONTROL else backup_path)
    difference = cluster.compare_file("/next", b"n" * 2 * MIB)
    move_status = cluster.run_cli("mv", "/next", "/checkpoint").returncode
    return (cluster.compare_file("/checkpoint", checkpoint) is None, "a refused rename",
            f"mv exit status {move_status}; fsck {'passes' if has_passed else 'fails'}; "
            f"get /next: {difference}")


run_reproducer(check_mark, "--data-servers", 3, "--metadata-servers", 1, "--lease", "3s")
