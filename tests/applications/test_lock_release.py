"""A lock ends with its owner, and with no other one."""

import fcntl
import os
import signal
import struct
import time
from pathlib import Path

import pytest

from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.marks import needs_shared_mappings
from support.processes import wait_until

HEADER_LOCK = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 100, 0)
LOCK_CALLS = {"flock": "fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)",
              "ofd": f"fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, {HEADER_LOCK})",
              "posix": "fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)"}
# The kernel reuses a freed `struct file`, whose address is the owner, on the same processor.
PIN_THREAD = "os.sched_setaffinity(0, {libc.sched_getcpu()})"
RELOCK_COUNT = 20


def is_lock_free(path: Path, kind: str) -> bool:
    with start_interpreter(path) as competitor:
        return execute_line(competitor, LOCK_CALLS[kind]) == "ok"


@pytest.mark.parametrize("kind", ["flock", "ofd"])
def test_release_of_a_closed_descriptor_keeps_the_next_lock(cluster, kind):
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    waiting_call = LOCK_CALLS[kind].replace("| fcntl.LOCK_NB", "").replace("SETLK", "SETLKW")
    # An unlock first commits the mount's other writes to the file, which delays it.
    write_loop = ("while not select.select([0], [], [], 0.0002)[0]: "
                  "os.pwrite(descriptor, b'body', 4096)")
    with start_interpreter(path) as holder, start_interpreter(path) as first_writer, \
            start_interpreter(path) as second_writer:
        for writer in (first_writer, second_writer):
            execute_successfully(writer, "import select")
            send_line(writer, write_loop)
        execute_successfully(holder, PIN_THREAD, waiting_call)
        for _ in range(RELOCK_COUNT):
            execute_successfully(holder, "os.close(descriptor); "
                                 f"descriptor = os.open(sys.argv[1], os.O_RDWR); {waiting_call}")
            time.sleep(0.1)
            assert not is_lock_free(other_path, kind)
        for writer in (first_writer, second_writer):
            execute_successfully(writer, "pass")


def test_locks_beyond_the_largest_file_are_distinct_and_end_with_a_close(cluster):
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    held_offset, free_offset = (1 << 63) - 1, (1 << 62) + 5
    lock_call = "fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, {})"
    with start_interpreter(path) as holder, start_interpreter(other_path) as competitor:
        execute_successfully(holder, lock_call.format(held_offset))
        assert execute_line(competitor, lock_call.format(free_offset)) == "ok"
        assert execute_line(competitor, lock_call.format(held_offset)) != "ok"
        execute_successfully(holder, "os.close(descriptor)")
        assert execute_line(competitor, lock_call.format(held_offset)) == "ok"


def test_record_locks_through_two_descriptors_both_hold(cluster):
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    with start_interpreter(path) as holder:
        execute_successfully(holder, "fcntl.lockf(descriptor, fcntl.LOCK_EX, 100)",
                             "fcntl.lockf(os.open(sys.argv[1], os.O_RDWR), fcntl.LOCK_EX, 1, 200)")
        assert not is_lock_free(other_path, "ofd")


@needs_shared_mappings
def test_removal_of_an_old_mapping_keeps_a_later_record_lock(cluster):
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    path.write_bytes(bytes(4096))
    with start_interpreter(path) as holder:
        # The mmap module would keep a duplicate of the descriptor.
        execute_successfully(holder, LOCK_CALLS["posix"], "libc.mmap.restype = ctypes.c_void_p",
                             "address = libc.mmap(None, 4096, 3, 1, descriptor, ctypes.c_long())",
                             "ctypes.memset(address, 1, 100)")
        with open(other_path, "r+b") as file:
            file.write(b"conflicts with the stores")
        assert execute_line(holder, "os.close(descriptor)") == "EIO"
        execute_successfully(holder, "descriptor = os.open(sys.argv[1], os.O_RDWR)",
                             LOCK_CALLS["posix"], "libc.munmap(ctypes.c_void_p(address), 4096)")
        time.sleep(1)
        assert not is_lock_free(other_path, "posix")


@pytest.fixture
def lock_paths(start_cluster):
    """Returns a cluster whose leases outlast an outage, and one file's path on two mounts."""
    cluster = start_cluster(metadata_servers=1, lease="60s")
    config_path = cluster.write_client_config(operation_timeout="2s")
    paths = cluster.mount(config_path=config_path).path / "file", cluster.mount().path / "file"
    return cluster, *paths


def test_unlock_during_an_outage_releases_the_lock(lock_paths):
    cluster, path, other_path = lock_paths
    with start_interpreter(path) as holder:
        execute_successfully(holder, LOCK_CALLS["flock"])
        cluster.kill_nodes("mds0")
        send_line(holder, "fcntl.flock(descriptor, fcntl.LOCK_UN)")
        time.sleep(5)
        cluster.start_node("mds0")
        assert read_result(holder) == "ok"
        assert is_lock_free(other_path, "flock")
        execute_successfully(holder, LOCK_CALLS["flock"])
        time.sleep(1)
        assert not is_lock_free(other_path, "flock")


@pytest.mark.parametrize("kind", LOCK_CALLS)
def test_lock_of_a_process_that_exits_during_an_outage_ends(lock_paths, kind):
    cluster, path, other_path = lock_paths
    with start_interpreter(path) as holder:
        execute_successfully(holder, LOCK_CALLS[kind])
        cluster.kill_nodes("mds0")
        send_line(holder, "os._exit(0)")
        time.sleep(7)  # Three times the operation timeout.
        cluster.start_node("mds0")
    wait_until(lambda: is_lock_free(other_path, kind), "the lock is free", timeout=30)


def test_wait_for_a_lock_fails_with_a_known_errno_when_the_mount_stops(cluster):
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    with start_interpreter(other_path) as holder, start_interpreter(mount.path / "file") as waiter:
        execute_successfully(holder, LOCK_CALLS["flock"])
        execute_successfully(waiter, "pass")
        send_line(waiter, "fcntl.flock(descriptor, fcntl.LOCK_EX)")
        time.sleep(1.5)
        mount.process.send_signal(signal.SIGTERM)
        assert read_result(waiter) in ("EIO", "ENOTCONN", "ECONNABORTED")


@pytest.mark.parametrize("kind", ["flock", "posix"])
@pytest.mark.parametrize("names", [("lock", "state"), ("state", "lock")], ids="-before-".join)
def test_lock_of_a_killed_process_outlasts_its_commits_to_other_files(start_cluster, kind, names):
    """The pause of the data servers outlasts the closes, which the fatal signal ends early."""
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    directory, other_directory = cluster.mount().path, cluster.mount().path
    with start_interpreter(directory / "first") as holder, \
            start_interpreter(other_directory / "lock") as waiter:
        execute_successfully(
            holder, *(f"{name} = os.open('{directory / name}', os.O_RDWR | os.O_CREAT)"
                      for name in names),
            LOCK_CALLS[kind].replace("descriptor", "lock"), "os.write(state, b'old')",
            "os.fsync(state)")
        send_line(waiter, LOCK_CALLS[kind].replace("| fcntl.LOCK_NB", "") +
                  f"; assert os.stat('{other_directory}/state').st_size == 6")
        for node in cluster.list_nodes("ds"):
            cluster.pause_node(node)
        try:
            send_line(holder, "os.write(state, b'new'); os.kill(os.getpid(), 9)")
            time.sleep(2)
        finally:
            for node in cluster.list_nodes("ds"):
                os.kill(cluster.get_pid(node), signal.SIGCONT)
        assert read_result(waiter) == "ok"


@pytest.mark.parametrize("ending", ["second_descriptor", "exec", "killed_child"])
def test_lock_outlasts_commits_after_other_ends_of_the_writer(start_cluster, ending):
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    directory, other_directory = cluster.mount().path, cluster.mount().path
    open_lock = f"descriptor = os.open('{directory}/lock', os.O_RDWR)"
    open_state = f"state = os.open('{directory}/state', os.O_WRONLY); os.lseek(state, 3, 0)"
    write_and_kill = "os.write(state, b'new'); os.kill(os.getpid(), 9)"
    setup, last_line = {
        "second_descriptor": ([open_state, open_lock], write_and_kill),
        "exec": ([open_state], "os.write(state, b'new'); os.execlp('true', 'true')"),
        "killed_child": (
            ["child = subprocess.Popen([sys.executable, '-c', "
             f"\"import os; {open_state}; print(flush=True); input(); "
             f"{write_and_kill}\"], stdin=-1, stdout=-1)", "child.stdout.readline()"],
            "child.communicate(b'\\n'); os.close(descriptor)")}[ending]
    (directory / "state").write_bytes(b"old")
    with start_interpreter(directory / "lock") as holder, \
            start_interpreter(other_directory / "lock") as waiter:
        execute_successfully(holder, *setup, LOCK_CALLS["posix"])
        send_line(waiter, "fcntl.lockf(descriptor, fcntl.LOCK_EX); "
                  f"assert os.stat('{other_directory}/state').st_size == 6")
        for node in cluster.list_nodes("ds"):
            cluster.pause_node(node)
        try:
            send_line(holder, last_line)
            time.sleep(2)
        finally:
            for node in cluster.list_nodes("ds"):
                os.kill(cluster.get_pid(node), signal.SIGCONT)
        assert read_result(waiter) == "ok"
