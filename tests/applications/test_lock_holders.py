"""A process holds exactly the locks that it was told about, also after a restart of the daemon."""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.system_calls import open_descriptor
from support.processes import wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="the lock records need a directory in /run")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_next_daemon_refuses_the_holders_of_lost_locks(cluster, signal_number):
    mount = cluster.mount(name="node")
    write_line = f"open('{mount.path}/counter', 'w').close()"
    child_line = f"assert subprocess.call(['mkdir', '{mount.path}/directory']) != 0"
    with start_interpreter(mount.path / "lock") as holder, \
            start_interpreter(mount.path / "released") as former_holder, \
            start_interpreter(mount.path / "shared") as reader:
        execute_successfully(holder, "fcntl.flock(descriptor, fcntl.LOCK_EX)")
        execute_successfully(former_holder, "fcntl.lockf(descriptor, fcntl.LOCK_EX)",
                             "fcntl.lockf(descriptor, fcntl.LOCK_UN)")
        execute_successfully(reader, "fcntl.flock(descriptor, fcntl.LOCK_SH)")
        for _ in range(2):
            mount.process.send_signal(signal_number)
            mount.process.wait()
            mount.unmount()
            mount = cluster.mount(name="node")
            assert execute_line(holder, write_line) == "EIO"
            execute_successfully(holder, child_line)
            execute_successfully(former_holder, write_line)
            execute_successfully(reader, write_line)
        execute_successfully(holder, "libc.close(descriptor)", write_line)


def test_killed_waiter_leaves_no_lock_on_a_shared_descriptor(cluster):
    path, other_path = cluster.mount().path / "lock", cluster.mount().path / "lock"
    path.touch()
    with open_descriptor(path) as shared, open_descriptor(other_path) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with subprocess.Popen(["flock", str(shared)], pass_fds=[shared]) as waiter:
            wait_until(lambda: Path(f"/proc/{waiter.pid}/syscall").read_text().split()[1:3] ==
                       [hex(shared), hex(fcntl.LOCK_EX)], "the process waits for the lock")
            time.sleep(1.1)  # The server has just begun another wait of 1 s.
            waiter.kill()
            time.sleep(0.4)
            fcntl.flock(holder, fcntl.LOCK_UN)
        os.close(os.dup(shared))  # Waits for the abandoned request.
        fcntl.flock(holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
