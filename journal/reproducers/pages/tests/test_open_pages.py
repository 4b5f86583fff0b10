"""Open bugs around mapped pages and the end of a mount."""

import contextlib
import ctypes
import os
import select
import subprocess
import time

import pytest

from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from support.users import needs_root

LIBC = ctypes.CDLL(None)
MNT_FORCE, MNT_DETACH = 1, 2
MAP_FILE = ["os.ftruncate(descriptor, 4)", "import mmap; mapping = mmap.mmap(descriptor, 4)",
            "mapping[0]"]


@pytest.fixture
def machines(start_cluster) -> Machines:
    machines = Machines(start_cluster(lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    return machines


def replace_checkpoint(machines: Machines, name: str) -> bool:
    try:
        os.rename(machines.paths[1] / name, machines.paths[1] / "state")
    except OSError:
        return False
    return True


@needs_shared_mappings
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the only reader of /dev/fuse can wait for the size probe of a resize")
def test_resize_of_a_mapped_file_beside_fstat_returns(machines: Machines) -> None:
    """A race: the reply to the resize's Stat must arrive before the mount waits for it."""
    path = machines.paths[0] / "file"
    with start_interpreter(path) as resizer, start_interpreter(path) as observer:
        execute_successfully(resizer, *MAP_FILE, "size = 4")
        end_time = time.monotonic() + 30
        while time.monotonic() < end_time:
            send_line(observer, "for _ in range(100): os.fstat(descriptor)")
            send_line(resizer,
                      "for _ in range(20): size += 64; os.posix_fallocate(descriptor, 0, size)")
            for interpreter in (resizer, observer):
                if not select.select([interpreter.stdout], [], [], 8)[0]:
                    machines.mounts[0].process.kill()
                    raise AssertionError("the mount has not replied for 8 s")
                assert read_result(interpreter) == "ok"


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the superblock also disappears if the program dies of the unmount")
def test_script_that_dies_of_a_detaching_unmount_replaces_no_file(machines: Machines) -> None:
    script = '{ /bin/echo head; echo ready >&2; read line; /bin/echo tail; } > "$1"'
    with subprocess.Popen(["bash", "-ec", script, "job", machines.paths[0] / "new"], text=True,
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE) as job:
        job.stderr.readline()
        LIBC.umount2(bytes(machines.paths[0]), MNT_FORCE | MNT_DETACH)
        machines.paths[0].rmdir()  # It detaches the copies in other mount namespaces.
        job.communicate("\n", timeout=20)
    machines.mounts[0].process.wait(20)
    assert not replace_checkpoint(machines, "new")


@needs_root
@needs_shared_mappings
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="the last close ends a detached mount, which drops its RELEASE")
def test_mapped_file_that_is_closed_after_a_lazy_unmount_replaces_another(
        machines: Machines) -> None:
    """A race: the mount may read the RELEASE before the connection ends."""
    for index in range(6):
        mount = machines.cluster.mount()
        with start_interpreter(mount.path / f"new{index}") as writer:
            execute_successfully(writer, *MAP_FILE)
            LIBC.umount2(bytes(mount.path), MNT_DETACH)
            with contextlib.suppress(OSError):
                mount.path.rmdir()
            execute_successfully(writer, "mapping[:] = b'data'", "mapping.flush()",
                                 "mapping.close(); os.close(descriptor)")
        mount.process.wait(8)
        assert replace_checkpoint(machines, f"new{index}")


@needs_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the mount opens the file to drop its pages, which breaks the lease")
def test_lock_keeps_the_file_lease_of_its_caller(machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "file") as holder:
        execute_successfully(holder, *MAP_FILE,
                             "fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)")
        assert execute_line(holder, "fcntl.lockf(descriptor, fcntl.LOCK_EX)") == "ok"
