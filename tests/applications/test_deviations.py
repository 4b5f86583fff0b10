"""The deviations in docs/reference/deviations.md that follow from the kernel's FUSE interface.

A test fails if a kernel or the mount behaves otherwise, also if that is an improvement.
"""

import concurrent.futures
import errno
import fcntl
import mmap
import os
import select
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.contention import repeat_for
from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import expect_error, open_descriptor
from applications.test_acls import ACCESS_ACL
from applications.test_signals import EXIT_TIMEOUT, pause_servers
from applications.test_unchecked_writes import lose_write
from support.cluster import Cluster
from support.mount import NEW_PID_NAMESPACE, needs_root
from support.processes import pause_process, wait_until

StartCluster = Callable[..., Cluster]

CALL_START_DELAY = 1


def mount_twice(cluster: Cluster) -> tuple[Path, Path]:
    return cluster.mount().path / "file", cluster.mount().path / "file"


def test_syncfs_commits_only_if_the_kernel_passes_it(cluster: Cluster) -> None:
    with start_interpreter(cluster.mount(name="mount").path / "file") as writer:
        execute_successfully(writer, "os.write(descriptor, b'head'); os.fsync(descriptor)")
        log = cluster.get_client_log_path("mount").read_text()
        is_passed = "with syncfs" in log and os.geteuid() == 0
        with pause_servers(cluster, "ds"):
            execute_successfully(writer, "os.write(descriptor, b'tail')")
            send_line(writer, "call_libc('syncfs', descriptor)")
            has_returned = bool(select.select([writer.stdout], [], [], 3 * CALL_START_DELAY)[0])
            assert has_returned != is_passed
            assert cluster.run_json_command("stat", "/file")["size"] == 4
        assert read_result(writer) == "ok"
        wait_until(lambda: cluster.run_json_command("stat", "/file")["size"] == 8,
                   "the mount has committed the write")


def test_copy_ends_at_the_cached_size_until_a_stat(cluster: Cluster) -> None:
    path, other_path = mount_twice(cluster)
    with open_descriptor(path) as source, open_descriptor(path.with_name("copy")) as target:
        other_path.write_bytes(b"committed")
        assert os.copy_file_range(source, target, 100, 0) == 0
        os.fstat(source)
        assert os.copy_file_range(source, target, 100, 0) == len(b"committed")


def test_descriptor_shows_a_changed_acl_after_a_stat(cluster: Cluster) -> None:
    mount = cluster.mount()
    path, other_path = mount.path / "file", cluster.mount().path / "file"
    with open_descriptor(path) as descriptor:
        subprocess.run(["setfacl", "-m", "u:1000:r", other_path], check=True)
        os.fstat(descriptor)
        first_acl = os.getxattr(descriptor, ACCESS_ACL)
        subprocess.run(["setfacl", "-m", "u:1000:rw", other_path], check=True)
        with pause_process(mount.process.pid):
            assert os.getxattr(descriptor, ACCESS_ACL) == first_acl
        os.fstat(descriptor)
        assert os.getxattr(descriptor, ACCESS_ACL) == os.getxattr(other_path, ACCESS_ACL)
        assert os.getxattr(descriptor, ACCESS_ACL) != first_acl


def test_mapping_shows_a_commit_after_a_lock(cluster: Cluster) -> None:
    path, other_path = mount_twice(cluster)
    path.write_bytes(b"old")
    with (open_descriptor(path, os.O_RDONLY) as reader, open_descriptor(other_path) as writer,
          mmap.mmap(reader, 3, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping):
        assert mapping[:] == b"old"
        os.write(writer, b"new")
        os.fsync(writer)
        assert mapping[:] == b"old"
        fcntl.flock(reader, fcntl.LOCK_SH)
        assert mapping[:] == b"new"


@needs_shared_mappings
def test_store_into_a_page_that_another_machine_has_changed_fails(cluster: Cluster) -> None:
    path, other_path = mount_twice(cluster)
    path.write_bytes(bytes(mmap.PAGESIZE))
    with start_interpreter(path) as process:
        execute_successfully(process, "import mmap; pages = mmap.mmap(descriptor, 0); pages[0] = 1")
        with open(other_path, "r+b") as file:
            os.pwrite(file.fileno(), b"other", 1000)
        assert execute_line(process, "pages.flush()") == "EIO"
    assert cluster.run_json_command("stat", "/file")["is_incomplete"]
    cluster.run_command("accept-loss", "/file")
    assert other_path.read_bytes()[1000:1005] == b"other"


def test_each_part_of_a_large_read_has_one_commit_and_none_is_older(cluster: Cluster) -> None:
    path, writer = cluster.mount().path / "file", cluster.start_client()
    size = 2048 * mmap.PAGESIZE
    offsets = [0, 254 * mmap.PAGESIZE, size - 8]  # The first two are in the first request.
    writer.write_file("/file", bytes(size))
    is_finished = threading.Event()

    def write_versions() -> None:
        version = 0
        while not is_finished.is_set():
            version += 1
            with writer.open_file("/file", "w") as handle:
                handle.write_pieces([(offset, struct.pack("Q", version)) for offset in offsets])

    with concurrent.futures.ThreadPoolExecutor() as executor, open_descriptor(path) as descriptor:
        versions = executor.submit(write_versions)
        try:
            for _ in repeat_for(3):
                content = os.pread(descriptor, size, 0)
                first, second, last = [struct.unpack_from("Q", content, offset)[0]
                                       for offset in offsets]
                assert first == second <= last
        finally:
            is_finished.set()
        versions.result()
    assert last > 0


@needs_root
@pytest.mark.parametrize("open_flags,call_flags,expected_content", [
    (0, os.RWF_APPEND, b"record" + bytes(4)), (os.O_APPEND, 0, bytes(10) + b"record")],
    ids=["RWF_APPEND", "O_APPEND"])
def test_only_a_hidden_append_of_an_unidentified_caller_fills_a_hole(
        cluster: Cluster, open_flags: int, call_flags: int, expected_content: bytes) -> None:
    path = cluster.mount(launcher=NEW_PID_NAMESPACE).path / "file"
    other_path = cluster.mount().path / "file"
    with open_descriptor(path, os.O_RDWR | os.O_CREAT | open_flags) as descriptor:
        os.truncate(other_path, 10)
        os.pwritev(descriptor, [b"record"], 0, call_flags)
    assert other_path.read_bytes() == expected_content


def test_lock_on_a_directory_excludes_only_its_own_machine(cluster: Cluster) -> None:
    first, second = cluster.mount().path, cluster.mount().path
    with (open_descriptor(first, os.O_RDONLY) as holder,
          open_descriptor(first, os.O_RDONLY) as local_rival,
          open_descriptor(second, os.O_RDONLY) as remote_rival):
        fcntl.flock(holder, fcntl.LOCK_EX)
        with expect_error(errno.EWOULDBLOCK):
            fcntl.flock(local_rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(remote_rival, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_working_directory_follows_a_move_once_its_new_path_is_used(cluster: Cluster) -> None:
    path, other_path = cluster.mount().path, cluster.mount().path
    (path / "old/job").mkdir(parents=True)
    with start_interpreter(path / "file", cwd=path / "old/job") as process:
        execute_successfully(process, "pass")
        (other_path / "old/job").rename(other_path / "job")
        execute_successfully(process, f"assert os.getcwd() == '{path}/old/job'",
                             "os.mkdir('created')")
        assert (other_path / "job/created").is_dir()
        (path / "job").stat()
        execute_successfully(process, f"assert os.getcwd() == '{path}/job'")


def test_lost_lock_stops_no_process_of_another_machine(start_cluster: StartCluster) -> None:
    cluster = start_cluster(lease="3s")
    leader_mount, rank_path, next_path = cluster.mount(), cluster.mount().path, cluster.mount().path
    with (start_interpreter(leader_mount.path / "lock") as leader,
          start_interpreter(rank_path / "data") as rank):
        execute_successfully(leader, "fcntl.flock(descriptor, fcntl.LOCK_EX)")
        execute_successfully(rank, "pass")
        with pause_process(leader_mount.process.pid), open_descriptor(next_path / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            (next_path / "data").write_bytes(b"first")
            execute_successfully(rank, "os.pwrite(descriptor, b'later', 0); os.fsync(descriptor)")
    assert (next_path / "data").read_bytes() == b"later"


def test_deadlock_of_record_locks_lasts_until_a_signal(cluster: Cluster) -> None:
    paths = mount_twice(cluster)
    with start_interpreter(paths[0]) as first, start_interpreter(paths[1]) as second:
        for offset, process in enumerate((first, second)):
            execute_successfully(process, f"fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, {offset})")
        for offset, process in enumerate((second, first)):
            send_line(process, f"fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, {offset})")
        time.sleep(3 * CALL_START_DELAY)
        first.terminate()
        assert (read_result(first), read_result(second)) == ("", "ok")


def expect_no_exit_after_kill(interpreter: subprocess.Popen[str], line: str) -> None:
    send_line(interpreter, line)
    time.sleep(CALL_START_DELAY)
    interpreter.kill()
    with pytest.raises(subprocess.TimeoutExpired):
        interpreter.wait(EXIT_TIMEOUT)


def test_wait_for_the_inode_lock_ends_only_with_its_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(lease="60s")
    path = cluster.mount().path / "file"
    with start_interpreter(path) as holder, start_interpreter(path) as waiter:
        execute_successfully(waiter, "pass")
        execute_successfully(holder, "os.write(descriptor, b'data')")
        with pause_servers(cluster, "mds", "ds"):
            send_line(holder, "os.fsync(descriptor)")
            time.sleep(CALL_START_DELAY)
            expect_no_exit_after_kill(waiter, "os.pwrite(descriptor, b'more', 4)")
        assert (read_result(holder), waiter.wait(60)) == ("ok", -signal.SIGKILL)


@needs_shared_mappings
def test_killed_program_waits_until_its_write_back_is_saved(start_cluster: StartCluster) -> None:
    cluster = start_cluster(lease="60s")
    path, other_path = mount_twice(cluster)
    path.write_bytes(b"old")
    with start_interpreter(path) as writer:
        execute_successfully(writer, "import mmap; mapping = mmap.mmap(descriptor, 0)",
                             "mapping[:] = b'new'")
        with pause_servers(cluster, "mds", "ds"):
            expect_no_exit_after_kill(writer, "mapping.flush()")
        assert writer.wait(60) == -signal.SIGKILL
    assert other_path.read_bytes() == b"new"


def test_copy_from_a_writable_descriptor_of_an_empty_incomplete_file_copies_nothing(
        start_cluster: StartCluster) -> None:
    machines = Machines(start_cluster(lease="3s"), 2)
    root = machines.paths[1]
    (root / "new").touch()
    lose_write(machines, "new", 0, "LOST")
    with (open_descriptor(root / "new", os.O_RDWR) as source,
          open_descriptor(root / "copy", os.O_WRONLY | os.O_CREAT) as target):
        assert os.copy_file_range(source, target, 4096) == 0
        with expect_error(errno.EIO):
            os.read(source, 4096)
