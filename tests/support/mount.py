"""A FUSE mount in a process of its own."""

import os
import subprocess

import pytest

from support.processes import wait_until

# A launcher. A mount in its own PID namespace cannot identify its callers.
NEW_PID_NAMESPACE = ("unshare", "--pid", "--kill-child")
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")


class Mount:
    """`path` is the mount point and `process` the FUSE daemon, which logs to `log_path`."""

    def __init__(self, binary, config_path, path, log_path, arguments=(), group_id=None,
                 launcher=()):
        self.path = path
        path.mkdir(parents=True, exist_ok=True)
        command = [*launcher, binary, "mount", "--foreground", "--config", config_path,
                   *arguments, path]
        with open(log_path, "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, group=group_id)
        wait_until(lambda: self.process.poll() is not None or os.path.ismount(path),
                   f"{path} is mounted")
        assert self.process.poll() is None, f"mount failed: {log_path.read_text()}"

    def unmount(self):
        """Also cleans up after a daemon that was killed or paused. May be repeated."""
        subprocess.run(["fusermount3", "-u", "-z", "-q", self.path], capture_output=True)
        try:
            self.process.wait(10)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()
