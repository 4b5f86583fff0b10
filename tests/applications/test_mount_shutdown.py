"""A mount that ends leaves an unreported loss on the files of running programs, and on no other."""

import ctypes
import errno
import os
import signal
import socket
import subprocess
import sys
import time

import pytest

from applications.interpreter import (execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import expect_error
from applications.test_signals import pause_servers, wait_until_blocked
from support.processes import pause_process, wait_until
from support.users import needs_root

LIBC = ctypes.CDLL(None)
MNT_FORCE, MNT_DETACH = 1, 2
FILE_COUNT = 600  # Above the mount's max_background.
IDLE_SECONDS = 3  # Above the mount's kReleaseTimeout.
STORES = ["os.ftruncate(descriptor, 8192)", "import mmap; mapping = mmap.mmap(descriptor, 0)",
          "mapping[:4] = b'head'", "os.close(descriptor)"]
# Python's mapping would keep a duplicate of the descriptor, whose close needs the daemon.
SYNCED_STORES = [
    "import mmap; os.ftruncate(descriptor, 4); size = ctypes.c_size_t(4)",
    "libc.mmap.restype = ctypes.c_void_p",
    "address = ctypes.c_void_p(libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, "
    "mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))",
    "ctypes.memmove(address, b'data', 4)", "os.fsync(descriptor); os.close(descriptor)"]
# A launcher. The daemon's fspick() fails with EPERM, as it does without CAP_SYS_ADMIN.
UNPRIVILEGED = (sys.executable, "-c",
                "import os, seccomp, sys; rules = seccomp.SyscallFilter(seccomp.ALLOW); "
                f"rules.add_rule(seccomp.ERRNO({errno.EPERM}), 'fspick'); rules.load(); "
                "os.execv(sys.argv[1], sys.argv[1:])")
# The child keeps the descriptor until the end of its input, and the opener exits with status 0.
FORK = "os.fork() == 0 and (sys.stdin.read(), os._exit(0)); os._exit(0)"
# The same for a grandchild, whose parent exits before the opener.
DOUBLE_FORK = f"os.fork() and (os.wait(), os._exit(0)); {FORK}"


@pytest.fixture
def machines(start_cluster) -> Machines:
    machines = Machines(start_cluster(), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    return machines


def stop_mount(machines: Machines, method: str) -> None:
    """Uses no child process, during whose start the mount would serve its queued requests."""
    process = machines.mounts[0].process
    if method == "terminate":
        process.terminate()
    else:
        flags = {"unmount": 0, "force": MNT_FORCE, "detach": MNT_FORCE | MNT_DETACH}[method]
        if LIBC.umount2(bytes(machines.paths[0]), flags) == 0:
            machines.paths[0].rmdir()  # It detaches the copies in other mount namespaces.
    process.wait(60)


def start_machines_with_long_lease(start_cluster) -> Machines:
    """The lease outlasts a pause of a mount."""
    machines = Machines(start_cluster(lease="60s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    return machines


def start_machines_with_unprivileged_mount(start_cluster) -> Machines:
    machines = start_machines_with_long_lease(start_cluster)
    machines.mounts[0] = machines.cluster.mount(launcher=UNPRIVILEGED)
    machines.paths[0] = machines.mounts[0].path
    return machines


def detach_mount(machines: Machines, flags: int = 0) -> None:
    assert LIBC.umount2(bytes(machines.paths[0]), flags | MNT_DETACH) == 0
    machines.paths[0].rmdir()  # It detaches the copies in other mount namespaces.


def try_rename(machines: Machines) -> bool:
    try:
        os.rename(machines.paths[1] / "new", machines.paths[1] / "state")
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return False
    return True


def check_unmap_after_lazy_unmount(machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, *SYNCED_STORES)
        detach_mount(machines)
        with pause_process(machines.mounts[0].process.pid):
            execute_successfully(writer, "call_libc('munmap', address, size)")
    machines.mounts[0].process.wait(60)
    assert try_rename(machines)


def check_detaching_unmount_of_script(machines: Machines, idle_seconds: int = 0) -> None:
    script = '{ /bin/echo head; echo ready >&2; read line; /bin/echo tail; } > "$1"'
    with subprocess.Popen(["bash", "-ec", script, "job", machines.paths[0] / "new"], text=True,
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE) as job:
        job.stderr.readline()
        time.sleep(idle_seconds)
        with pause_process(machines.mounts[0].process.pid):
            detach_mount(machines, MNT_FORCE)
            job.communicate("\n", timeout=60)
    machines.mounts[0].process.wait(60)
    assert not try_rename(machines)


def expect_refused_rename(machines: Machines) -> None:
    with expect_error(errno.EIO):
        os.rename(machines.paths[1] / "new", machines.paths[1] / "state")


@pytest.mark.parametrize("method", ["terminate", pytest.param("unmount", marks=needs_root)])
def test_files_of_an_exited_program_replace_others(machines: Machines, method: str) -> None:
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, f"for index in range({FILE_COUNT}): os.write(os.open("
                             "f'{sys.argv[1]}{index}', os.O_WRONLY | os.O_CREAT), b'saved')")
        send_line(writer, "os._exit(0)")
        assert writer.wait() == 0
        stop_mount(machines, method)
    for index in range(FILE_COUNT):
        os.rename(machines.paths[1] / f"new{index}", machines.paths[1] / "state")


@pytest.mark.parametrize("method", ["terminate", pytest.param("force", marks=needs_root),
                                    pytest.param("detach", marks=needs_root)])
def test_inherited_descriptor_leaves_an_unreported_loss(machines: Machines, method: str) -> None:
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "os.write(descriptor, b'head')")
        send_line(writer, FORK)
        assert writer.wait() == 0
        stop_mount(machines, method)
    expect_refused_rename(machines)


@needs_root
@needs_shared_mappings
def test_program_that_dies_of_a_forced_unmount_leaves_an_unreported_loss(
        machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, *STORES)
        with pause_process(machines.mounts[0].process.pid):
            assert LIBC.umount2(bytes(machines.paths[0]), MNT_FORCE | MNT_DETACH) == 0
            writer.kill()
            writer.wait()
    machines.mounts[0].process.wait(60)
    expect_refused_rename(machines)


@needs_root
def test_script_that_dies_of_a_detaching_unmount_replaces_no_file(start_cluster) -> None:
    check_detaching_unmount_of_script(start_machines_with_long_lease(start_cluster))


@needs_root
@pytest.mark.parametrize("idle_seconds", [IDLE_SECONDS, 0])
def test_script_that_dies_with_an_unprivileged_mount_replaces_no_file(start_cluster,
                                                                      idle_seconds: int) -> None:
    check_detaching_unmount_of_script(start_machines_with_unprivileged_mount(start_cluster),
                                      idle_seconds)


@needs_root
@pytest.mark.parametrize("idle_seconds", [IDLE_SECONDS, 0])
@pytest.mark.parametrize("fork_line", [FORK, DOUBLE_FORK], ids=["child", "orphan"])
def test_child_that_dies_of_a_detaching_unmount_replaces_no_file(start_cluster, fork_line: str,
                                                                 idle_seconds: int) -> None:
    machines = start_machines_with_long_lease(start_cluster)
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "os.write(descriptor, b'head')")
        send_line(writer, fork_line)
        assert writer.wait() == 0
        time.sleep(idle_seconds)
        detach_mount(machines, MNT_FORCE)
    machines.mounts[0].process.wait(60)
    assert not try_rename(machines)


@needs_root
@pytest.mark.parametrize("idle_seconds", [IDLE_SECONDS, 0])
def test_receiver_of_a_descriptor_that_dies_of_a_detaching_unmount_replaces_no_file(
        start_cluster, idle_seconds: int) -> None:
    machines = start_machines_with_long_lease(start_cluster)
    sender, receiver = socket.socketpair()
    script = ("import os, socket, sys; "
              "descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); "
              "os.write(descriptor, b'head'); "
              "socket.send_fds(socket.socket(fileno=0), [b'x'], [descriptor]); os._exit(0)")
    with sender, receiver:
        subprocess.run([sys.executable, "-c", script, machines.paths[0] / "new"], stdin=sender,
                       check=True)
        [descriptor] = socket.recv_fds(receiver, 1, 1)[1]
    time.sleep(idle_seconds)
    detach_mount(machines, MNT_FORCE)
    with expect_error(errno.ENOTCONN):
        os.write(descriptor, b"tail")
    with expect_error(errno.ENOTCONN):
        os.close(descriptor)
    machines.mounts[0].process.wait(60)
    assert not try_rename(machines)


@needs_root
@pytest.mark.parametrize("start_machines", [start_machines_with_long_lease,
                                            start_machines_with_unprivileged_mount])
def test_file_that_is_closed_after_a_lazy_unmount_replaces_another(start_cluster,
                                                                   start_machines) -> None:
    machines = start_machines(start_cluster)
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "os.write(descriptor, b'saved')")
        detach_mount(machines)
        time.sleep(IDLE_SECONDS)
        execute_successfully(writer, "os.close(descriptor)")
        machines.mounts[0].process.wait(60)
    assert try_rename(machines)


@needs_root
@needs_shared_mappings
def test_mapped_file_that_is_closed_after_a_lazy_unmount_replaces_another(start_cluster) -> None:
    check_unmap_after_lazy_unmount(start_machines_with_long_lease(start_cluster))


@needs_root
@needs_shared_mappings
def test_mapped_file_of_a_detached_unprivileged_mount_replaces_another(start_cluster) -> None:
    check_unmap_after_lazy_unmount(start_machines_with_unprivileged_mount(start_cluster))


@needs_root
@needs_shared_mappings
def test_mapped_file_that_is_opened_after_a_lazy_unmount_replaces_another(start_cluster) -> None:
    machines = start_machines_with_long_lease(start_cluster)
    with start_interpreter(machines.paths[1] / "unused") as writer:
        execute_successfully(writer, f"os.chdir('{machines.paths[0]}')")
        detach_mount(machines)
        execute_successfully(writer, "descriptor = os.open('new', os.O_RDWR | os.O_CREAT)",
                             "os.chdir('/')", *SYNCED_STORES)
        with pause_process(machines.mounts[0].process.pid):
            execute_successfully(writer, "call_libc('munmap', address, size)")
    machines.mounts[0].process.wait(60)
    assert try_rename(machines)


@needs_root
def test_close_among_many_descriptors_finishes_a_detached_unprivileged_mount(start_cluster) -> None:
    machines = start_machines_with_unprivileged_mount(start_cluster)
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "[os.dup(1) for _ in range(200)]",
                             "child = subprocess.Popen('cat', stdin=subprocess.PIPE)",
                             "assert os.system('true') == 0",  # Its exec() closes the descriptor.
                             "os.write(descriptor, b'saved')")
        detach_mount(machines)
        execute_successfully(writer, "os.close(descriptor)")
        machines.mounts[0].process.wait(60)
    assert try_rename(machines)


@needs_root
def test_create_that_a_forced_unmount_interrupts_replaces_no_file(start_cluster) -> None:
    machines = start_machines_with_long_lease(start_cluster)
    path = machines.paths[0] / "new"
    with start_interpreter(machines.paths[1] / "unused") as writer:
        execute_successfully(writer, "os.close(descriptor)")
        with pause_servers(machines.cluster, "etcd"):  # It blocks the CREATE, but no LOOKUP.
            send_line(writer, f"os.open('{path}', os.O_WRONLY | os.O_CREAT)")
            wait_until_blocked(writer)
            detach_mount(machines, MNT_FORCE)
            assert read_result(writer) == "ECONNABORTED"
    machines.mounts[0].process.wait(60)
    assert not try_rename(machines)


@pytest.mark.parametrize("method", ["terminate", pytest.param("detach", marks=needs_root), "kill"])
def test_log_names_the_cause_of_an_exit_after_a_pause(start_cluster, method: str) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    mount = cluster.mount(name="paused")
    process_id = mount.process.pid
    with pause_process(process_id):
        if method == "detach":
            assert LIBC.umount2(bytes(mount.path), MNT_FORCE | MNT_DETACH) == 0
        else:
            os.kill(process_id, signal.SIGTERM if method == "terminate" else signal.SIGKILL)
    assert mount.process.wait(60) == (-signal.SIGKILL if method == "kill" else 0)
    expected = {"terminate": f"ends: it received SIGTERM from process {os.getpid()}",
                "detach": "ends: it was unmounted, or its FUSE connection was aborted",
                "kill": f"process {process_id}, crashed or was killed"}[method]
    log_path = cluster.get_client_log_path("paused")
    wait_until(lambda: expected in log_path.read_text(), f"the log has '{expected}'")
    assert ("crashed" in log_path.read_text()) == (method == "kill")
