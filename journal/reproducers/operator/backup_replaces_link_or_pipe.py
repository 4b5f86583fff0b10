"""OP17, OP1: `metadata backup FILE` saves a backup, or fails.
Trigger: FILE is a link to /proc/self/fd/1, as /dev/stdout is, or a FIFO that an uploader reads,
or a link to a file on another disk. In the control it is a regular file.
Expected: the destination receives the backup, or the exit status is not 0.
Got: exit status 0; the link or FIFO is replaced by a regular file, and the destination gets none.
The script uses its own link, because as root the command would replace /dev/stdout itself."""
import os
import subprocess

from harness import BINARY
from operator_support import IS_CONTROL, run_reproducer


def check_backups(cluster):
    cluster.put_file("/file", b"content")
    path = f"{cluster.directory}/destination"
    target_path = f"{cluster.directory}/target"
    failures = []
    for kind in ["file"] if IS_CONTROL else ["stdout", "fifo", "link"]:
        if kind == "stdout":
            os.symlink("/proc/self/fd/1", path)
        elif kind == "fifo":
            os.mkfifo(path)
            descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        elif kind == "link":
            open(target_path, "wb").close()
            os.symlink(target_path, path)
        result = subprocess.run(
            [BINARY, "metadata", "backup", "--config", cluster.get_config_path("mds0"), path],
            capture_output=True, timeout=60)
        if kind == "stdout":
            received = result.stdout
        elif kind == "fifo":
            received = os.read(descriptor, 1 << 20)
        else:
            with open(target_path if kind == "link" else path, "rb") as file:
                received = file.read()
        if result.returncode == 0 and b"ds0" not in received:
            failures.append(f"{kind}: exit status 0 and {received!r}")
        os.unlink(path)
    return not failures, "a backup at each destination, or an error", failures or "that"


run_reproducer(check_backups, "--data-servers", 2, "--metadata-servers", 1)
