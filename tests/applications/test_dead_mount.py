"""The replacement of a crashed daemon's mount."""

import os
import subprocess
import sys

import pytest

from support.kernel import KERNEL_VERSION
from support.mount import needs_root
from support.processes import wait_until

CRASH_COUNT = 5
# Creates files until its standard input ends.
WRITER_SOURCE = """
import contextlib, select, sys
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    with contextlib.suppress(OSError):
        open(sys.argv[1] + "/output", "w").close()
"""


@needs_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 5), reason="MOVE_MOUNT_BENEATH needs Linux 6.5")
def test_no_file_reaches_the_local_directory_during_a_replacement(cluster):
    mount = cluster.mount()
    daemon = mount.process
    with subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, mount.path],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        for _ in range(CRASH_COUNT):
            daemon.kill()
            daemon.wait()
            daemon = cluster.start_command("mount", "--foreground", mount.path)
            wait_until(lambda: os.path.ismount(mount.path), "the new mount answers")
    daemon.terminate()
    assert daemon.wait(60) == 0
    assert not os.path.ismount(mount.path)
    assert os.listdir(mount.path) == []
