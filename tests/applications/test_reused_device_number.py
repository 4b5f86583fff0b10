"""A new mount that gets the device number of its unmounted predecessor."""

import os
import signal
import subprocess

from applications.system_calls import open_descriptor
from support.processes import stop_process, wait_until
from support.users import needs_root


@needs_root
def test_daemon_that_replaced_a_dead_mount_leaves_its_successor(cluster):
    mount = cluster.mount(name="shared")
    with open_descriptor(mount.path, os.O_PATH):
        mount.process.kill()
        mount.process.wait()
        daemon = cluster.start_process(mount.process.args, "replacement")
        wait_until(lambda: os.path.ismount(mount.path), "the dead mount is replaced")
        stop_process(daemon.pid)
        subprocess.run(["umount", "-c", "-l", mount.path], check=True, timeout=60)
        cluster.mount(name="shared")
    daemon.send_signal(signal.SIGCONT)
    daemon.wait(60)
    assert os.path.ismount(mount.path)
