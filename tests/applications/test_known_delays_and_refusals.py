"""Open bugs that delay a call or fail it without need."""

import contextlib
import os
import pwd
import resource
import select
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.test_late_calls import wait_for_log_line
from cluster.restores import stop_data_servers
from cluster.workloads import MIB
from support.cluster import Cluster
from support.known_bugs import detect_known_bug, mark_known_bug
from support.processes import pause_process, wait_until
from support.users import needs_root, write_key_config

USER = pwd.getpwnam("nobody")
STALL_SECONDS = 4
QUEUE_REASON = "rate-limited write-backs occupy the kernel's 256 background requests"


def wait_for_result(interpreter: subprocess.Popen) -> bool:
    """Returns whether the current line of `interpreter` ends within STALL_SECONDS."""
    return bool(select.select([interpreter.stdout], [], [], STALL_SECONDS)[0])


@contextlib.contextmanager
def run_limited_write_back(cluster: Cluster, root: Path) -> Iterator[None]:
    """USER calls msync for 1,024 separate pages under a limit of 64 KiB/s."""
    (root / "home").mkdir()
    os.chown(root / "home", USER.pw_uid, USER.pw_gid)
    with start_interpreter(os.devnull, cwd=root / "home") as job:
        execute_successfully(job, f"import mmap; os.setuid({USER.pw_uid})",
                             "descriptor = os.open('array', os.O_RDWR | os.O_CREAT)",
                             f"os.ftruncate(descriptor, {8 * MIB})",
                             "mapping = mmap.mmap(descriptor, 0)", "mapping[::8192] = b'x' * 1024")
        cluster.run_command("qos", "set", "--user", USER.pw_uid, "--max-rate", "64K")
        try:
            time.sleep(1)  # The mount receives the limit.
            send_line(job, "mapping.flush()")
            time.sleep(1)
            yield
        finally:
            cluster.run_command("qos", "set", "--user", USER.pw_uid, "--max-rate", 0)
        read_result(job)


@needs_root
@needs_shared_mappings
@mark_known_bug(QUEUE_REASON, is_race=True)
def test_rate_limit_fails_no_store_of_another_user(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    root, other_root = Machines(cluster, 2).paths
    (root / "log").write_bytes(b"a" * 5000)
    with start_interpreter(root / "log") as job, start_interpreter(other_root / "log") as appender:
        execute_successfully(job, "import mmap; mapping = mmap.mmap(descriptor, 0)",
                             "mapping[4999:] = b'b'")
        with run_limited_write_back(cluster, root):
            send_line(appender, "os.pwrite(descriptor, b'record', 5000); os.fsync(descriptor)")
            wait_for_result(appender)
        read_result(appender)
        result = execute_line(job, "mapping.flush()")
    with detect_known_bug():
        assert result == "ok"


@needs_root
@needs_shared_mappings
@mark_known_bug(QUEUE_REASON, is_race=True)
def test_rate_limit_delays_no_unlock_of_another_user(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    root, other_root = Machines(cluster, 2).paths
    lock_call = "fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    with (start_interpreter(root / "lock") as holder,
          start_interpreter(other_root / "lock") as competitor):
        execute_successfully(holder, lock_call)
        with run_limited_write_back(cluster, root):
            send_line(holder, "os.close(descriptor)")
            with detect_known_bug():
                wait_until(lambda: execute_line(competitor, lock_call) == "ok", "the lock is free",
                           STALL_SECONDS)


@mark_known_bug("stalled batches beyond twice write_buffer count for all files", is_race=True)
def test_stalled_writes_to_many_files_delay_no_other_file(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=3)
    root = cluster.mount(config_path=cluster.write_client_config(write_buffer="1MiB")).path
    (root / "job").mkdir()
    cluster.run_command("striping", "set", "/job", "--mirrors", "3")
    with contextlib.ExitStack() as stack:
        ranks = [stack.enter_context(start_interpreter(root / f"job/{index}"))
                 for index in range(6)]
        for rank in ranks:
            execute_successfully(rank, "os.write(descriptor, b'x')", "os.fsync(descriptor)")
        cluster.kill_nodes("ds0")
        cluster.wait_for_server_state("ds0", "down")
        other_job = stack.enter_context(start_interpreter(root / "other"))
        try:
            write_call = "os.write(descriptor, b'x'); os.fsync(descriptor)"
            execute_successfully(other_job, write_call)
            for rank in ranks:
                send_line(rank, f"[os.write(descriptor, os.urandom({MIB})) for _ in range(2)]")
            time.sleep(2)
            send_line(other_job, write_call)
            is_finished = wait_for_result(other_job)
        finally:
            cluster.start_node("ds0")
        for job in *ranks, other_job:
            read_result(job)
    with detect_known_bug():
        assert is_finished


@contextlib.contextmanager
def exhaust_descriptors(pid: int) -> Iterator[None]:
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


@mark_known_bug("an open is repeated for only 10 s after EMFILE", is_race=True)
def test_lack_of_descriptors_fails_no_replica(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2)
    for name in ("/first", "/second"):
        cluster.run_command("put", "-", name, input="saved")
    stop_data_servers(cluster)  # Closes the logs.
    cluster.start_nodes(cluster.list_nodes("ds"))
    cluster.wait_until_healthy()
    with start_interpreter(cluster.mount().path / "first") as reader:
        # Connects to both servers.
        execute_successfully(reader, "os.write(descriptor, b'x')", "os.fsync(descriptor)")
        with (exhaust_descriptors(cluster.get_pid("ds0")),
              exhaust_descriptors(cluster.get_pid("ds1"))):
            send_line(reader, "open(os.path.dirname(sys.argv[1]) + '/second').read()")
            time.sleep(10.5)
        read_result(reader)
    with detect_known_bug():
        assert "cannot load log" not in cluster.read_log("ds0") + cluster.read_log("ds1")


@needs_root
@mark_known_bug("the proof of access includes the client id of the old lease", is_race=True)
def test_descriptor_of_a_per_user_key_outlives_an_eviction(
        start_cluster: Callable[..., Cluster], tmp_path: Path,
        request: pytest.FixtureRequest) -> None:
    cluster = start_cluster(metadata_servers=1, data_servers=2, lease="3s")
    parent = cluster.mount().path / "parent"
    parent.mkdir()
    (parent / "file").write_bytes(b"saved")
    os.chown(parent / "file", USER.pw_uid, USER.pw_gid)
    # Cluster.mount() would access this mount as root, which the key does not allow.
    daemon = cluster.start_command("mount", "--foreground", "--config",
                                   write_key_config(cluster, f"user-{USER.pw_uid}"), tmp_path)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", tmp_path], check=True))
    wait_until(lambda: str(tmp_path) in Path("/proc/mounts").read_text(), "it is mounted")
    with start_interpreter(os.devnull) as job:
        execute_successfully(job, f"root = os.open('{tmp_path}', os.O_PATH)",
                             f"os.setgid({USER.pw_gid}); os.setuid({USER.pw_uid})",
                             "descriptor = os.open('parent/file', os.O_RDWR, dir_fd=root)",
                             "os.pwrite(descriptor, b'saved', 0); os.fsync(descriptor)")
        parent.chmod(0o700)
        with pause_process(daemon.pid):
            wait_for_log_line(cluster, "has expired")
        result = execute_line(job, "os.pread(descriptor, 5, 0)")
    with detect_known_bug():
        assert result == "ok"
