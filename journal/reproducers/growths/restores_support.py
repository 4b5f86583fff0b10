"""Shared code of these reproducers. PYTHONPATH must contain HARNESS."""
import glob
import os
import signal
import subprocess
import sys

from harness import log_line
from restore_support import require_success

WRITER = """
import sys
from harness import Library
library = Library(sys.argv[1])
handle = library.open_file(sys.argv[2])
library.write_bytes(handle, open(sys.argv[4], 'rb').read(), int(sys.argv[3]))
if sys.argv[5] == 'close':
    library.close_file(handle)
print('done', flush=True)
sys.stdin.read()
"""


def start_writer(cluster, path, offset, content, is_closed):
    """Returns a process that has written `content`, and has closed `path` if `is_closed`."""
    with open(f"{cluster.directory}/input", "wb") as file:
        file.write(content)
    process = subprocess.Popen(
        [sys.executable, "-c", WRITER, cluster.config, path, str(offset),
         f"{cluster.directory}/input", "close" if is_closed else "keep"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    cluster.extra_processes.append(process)
    assert process.stdout.readline() == b"done\n"
    return process


def kill_servers(cluster):
    """Sends SIGKILL to all metadata and data servers at once, as a power loss would."""
    names = cluster.list_nodes("mds") + cluster.list_nodes("ds")
    for name in names:
        cluster.kill_node(name, signal.SIGSTOP)
    cluster.stop_nodes(*names, signal_number=signal.SIGKILL)


def restore_cluster(cluster, backup_path, *options):
    """Steps 1 to 4 of the restore in docs/operations.md. Returns whether `fsck` passes."""
    cluster.restore_backup(backup_path, *options)
    cluster.start_nodes(*cluster.list_nodes("ds"), *cluster.list_nodes("mds"))
    cluster.wait_until_redundant(15)
    result = cluster.run_cli("fsck")
    log_line("fsck:", result.returncode, result.stdout.strip()[-400:])
    return result.returncode == 0


def accept_loss(cluster, path):
    require_success(cluster.run_cli("accept-loss", path))


def list_diverged_files(cluster):
    paths = glob.glob(f"{cluster.directory}/ds*/*/diverged-*.log")
    return sorted(os.path.relpath(path, cluster.directory) for path in paths)
