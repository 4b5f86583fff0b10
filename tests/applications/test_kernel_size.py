"""The kernel's cached size never goes back, and is current after open, stat, SEEK_END and locks."""

import ctypes
import errno
import fcntl
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from applications.contention import (mount_with_delay, repeat_for, repeat_in_children,
                                     repeat_on_busy_processor)
from applications.interpreter import read_result, send_line, start_interpreter
from applications.scenarios.sizes import get_cached_size
from applications.system_calls import open_descriptor
from applications.test_signals import pause_servers, wait_until_blocked
from support.cluster import Cluster
from support.mount import NEW_PID_NAMESPACE, needs_root

RACE_DURATION = 8
APPEND_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC


def mount_twice(cluster: Cluster, name: str = "file") -> tuple[Path, Path]:
    return cluster.mount().path / name, cluster.mount().path / name


@pytest.mark.parametrize("call", ["stat", "chmod", "link"])
def test_late_reply_does_not_lower_the_size(cluster: Cluster, call: str) -> None:
    path, other_path = mount_twice(cluster, "project/run/output/file")
    other_path.parent.mkdir(parents=True)
    with open_descriptor(other_path) as writer, open_descriptor(path) as descriptor:
        def link_and_unlink() -> None:
            os.link(path, f"{path}{os.getpid()}")
            os.unlink(f"{path}{os.getpid()}")

        functions = {"stat": path.stat, "chmod": lambda: os.chmod(descriptor, 0o644),
                     "link": link_and_unlink}
        with repeat_on_busy_processor(functions[call]):
            for size in repeat_for(RACE_DURATION):
                os.ftruncate(writer, size)
                assert os.fstat(descriptor).st_size == size
                for _ in repeat_for(0.02):
                    assert get_cached_size(descriptor) == size


def test_shared_lookup_of_a_creating_open_does_not_lower_the_size(cluster: Cluster) -> None:
    path, other_path = mount_twice(cluster)
    with (open_descriptor(other_path) as other, open_descriptor(path) as descriptor,
          repeat_on_busy_processor(lambda: os.close(os.open(path, os.O_WRONLY | os.O_CREAT)))):
        for size in repeat_for(RACE_DURATION / 2):
            if size % 3 != 0:
                os.pwrite(other, b"x", size)
                os.fsync(other)
                assert os.fstat(descriptor).st_size == size + 1
            else:
                os.pwrite(descriptor, b"x", size)
            for _ in repeat_for(0.01):
                assert get_cached_size(descriptor) == size + 1


@pytest.mark.parametrize("launcher", [
    pytest.param((), id="traced"),
    pytest.param(NEW_PID_NAMESPACE, id="unidentified", marks=needs_root)])
def test_seek_to_the_end_beside_late_replies(cluster: Cluster, launcher: tuple[str, ...]) -> None:
    path, other_path = cluster.mount(launcher=launcher).path / "file", cluster.mount().path / "file"
    with (open_descriptor(other_path) as writer, open_descriptor(path) as descriptor,
          repeat_on_busy_processor(lambda: os.fstat(descriptor))):
        for index in repeat_for(RACE_DURATION):
            size = index * 7 % 100  # It grows and shrinks.
            os.ftruncate(writer, size)
            assert os.lseek(descriptor, 0, os.SEEK_END) == size


def test_seek_to_the_end_does_not_wait_for_the_root_directory(cluster: Cluster) -> None:
    """A rename locks the directory and then waits for the inode lock, which SEEK_END holds."""
    path, other_path = mount_twice(cluster)
    with open_descriptor(other_path) as writer, open_descriptor(path) as descriptor:
        def rename_twice() -> None:
            path.rename(path.with_name("rotated")).rename(path)

        with repeat_in_children(rename_twice):
            for size in range(100):
                os.ftruncate(writer, size)
                assert os.lseek(descriptor, 0, os.SEEK_END) == size


@pytest.mark.parametrize("call", ["open", "fstat"])
def test_local_writer_does_not_hide_a_commit(cluster: Cluster, call: str) -> None:
    """The kernel discards each attribute reply that overlaps the end of a write."""
    path, other_path = mount_twice(cluster)
    with (open_descriptor(other_path) as writer, open_descriptor(path) as descriptor,
          repeat_in_children(*[lambda: os.pwrite(descriptor, b"local", 0)] * 2)):
        for size in range(10, 40):
            os.pwrite(writer, b"x", size - 1)
            os.fsync(writer)
            if call == "fstat":
                assert os.fstat(descriptor).st_size == get_cached_size(descriptor) == size
                continue
            with open_descriptor(path, os.O_RDONLY) as reader:
                assert get_cached_size(reader) == size


def test_stat_sees_a_commit_during_the_first_resize(cluster: Cluster) -> None:
    """During a resize, the kernel can give stat() its cached size instead of the reply."""
    path, other_path = mount_twice(cluster)
    with ThreadPoolExecutor(1) as executor:
        for index in range(150):
            name = f"file{index}"
            with (open_descriptor(path.with_name(name)) as descriptor,
                  open_descriptor(other_path.with_name(name)) as writer):
                os.ftruncate(writer, 1000)
                resize = executor.submit(lambda: (time.sleep(index % 10 * 5e-5),
                                                  os.posix_fallocate(descriptor, 0, 10)))
                assert os.fstat(descriptor).st_size == 1000
                resize.result()


def test_lock_updates_the_size_on_a_read_only_mount(cluster: Cluster) -> None:
    path, other_path = cluster.mount("-o", "ro").path / "file", cluster.mount().path / "file"
    with open_descriptor(other_path) as writer, open_descriptor(path, os.O_RDONLY) as reader:
        for size in [10, 20, 5, 30]:
            os.ftruncate(writer, size)
            fcntl.flock(reader, fcntl.LOCK_SH)
            assert get_cached_size(reader) == size
            fcntl.flock(reader, fcntl.LOCK_UN)


def test_permission_check_under_the_inode_lock_returns(cluster: Cluster) -> None:
    path, other_path = mount_twice(cluster)
    with open_descriptor(other_path) as writer, open_descriptor(path) as descriptor:
        for size in range(1, 5):
            with ThreadPoolExecutor(1) as executor:
                executor.submit(os.chmod, descriptor, 0o644).result()
            os.ftruncate(writer, size)
            os.setxattr(descriptor, "user.name", b"value")
            assert os.fstat(descriptor).st_size == get_cached_size(descriptor) == size


def test_lookup_of_an_earlier_call_does_not_answer_fstat(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    other_path, checked_count = cluster.mount().path / "file", 0
    with (mount_with_delay(cluster, 0.05) as mount, open_descriptor(other_path) as writer,
          open_descriptor(mount.path / "file", os.O_RDONLY) as reader):
        path = mount.path / "file"
        for size in range(1, 200):
            resize = threading.Timer(0.005 * (size % 8), os.ftruncate, (writer, size))
            resize.start()
            # The readlink() ends with the lookup.
            ctypes.CDLL(None).readlink(bytes(path), ctypes.create_string_buffer(8), 8)
            if not resize.is_alive():
                checked_count += 1
                assert os.fstat(reader).st_size == size
            resize.join()
            if checked_count == 5:
                break
    assert checked_count > 0


def test_size_in_stat_survives_a_crash_after_the_first_write(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(lease="60s")
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    with (start_interpreter(mount.path / "file") as writer,
          start_interpreter(os.devnull) as observer):
        send_line(writer, "pass")
        assert read_result(writer) == "ok"
        send_line(observer, f"descriptor = os.open('{mount.path}/file', os.O_RDONLY)")
        assert read_result(observer) == "ok"
        with pause_servers(cluster, "mds"):
            send_line(observer, "print(os.fstat(descriptor).st_size, flush=True)")
            wait_until_blocked(observer)
            send_line(writer, "os.write(descriptor, bytes(1000))")
            time.sleep(0.1)
        shown_size = int(read_result(observer))
        mount.process.send_signal(signal.SIGKILL)
        mount.process.wait()
        assert other_path.stat().st_size >= shown_size


def test_create_follows_a_symbolic_link_that_appears_meanwhile(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(is_partitionable=True)
    other_directory = cluster.mount().path
    (other_directory / "target").write_bytes(b"content")
    creators = [lambda path: os.symlink("target", path), os.mkfifo]

    def create_name(index: int) -> None:
        try:
            creators[index % 2](other_directory / str(index))
        except OSError as error:
            assert error.errno == errno.EEXIST

    with mount_with_delay(cluster, 0.05) as mount, ThreadPoolExecutor(1) as executor:
        for index in range(16):
            creation = executor.submit(lambda: (time.sleep(0.006 * index), create_name(index)))
            os.close(os.open(mount.path / str(index), os.O_RDWR | os.O_CREAT))
            creation.result()


def mount_with_timeout(cluster: Cluster, *arguments: str) -> Path:
    """A deadlocked call on the returned file fails after 30 s."""
    config_path = cluster.write_client_config(operation_timeout="30s")
    return cluster.mount(*arguments, config_path=config_path).path / "file"


@pytest.mark.parametrize("call", ["stat", "setxattr"])
def test_call_beside_the_last_close_returns(cluster: Cluster, call: str) -> None:
    path = mount_with_timeout(cluster, *(["-o", "ro"] if call == "stat" else []))
    functions = {"stat": path.stat, "setxattr": lambda: os.setxattr(path, "user.tag", b"1")}

    def open_and_close() -> None:
        with open_descriptor(path, os.O_RDONLY) as reader:
            os.read(reader, 1)
        time.sleep(0.002)

    with (open_descriptor(cluster.mount().path / "file", APPEND_FLAGS) as writer,
          repeat_in_children(lambda: os.write(writer, b"record"), open_and_close)):
        for _ in repeat_for(RACE_DURATION):
            functions[call]()


@pytest.mark.skipif(os.geteuid() != 0, reason="a remount needs root")
def test_seek_beside_a_rename_returns_after_a_reclaim(cluster: Cluster) -> None:
    """A remount drops the unused directory entries, as memory pressure does."""
    path, other_path = mount_with_timeout(cluster), cluster.mount().path / "file"
    remount_flags = 0x20 | 0x400 | 0x2 | 0x4  # MS_REMOUNT | MS_NOATIME | MS_NOSUID | MS_NODEV.

    def rename_and_restore() -> None:
        path.rename(path.with_name("renamed"))
        path.with_name("renamed").rename(path)

    def reclaim_entries() -> None:
        assert ctypes.CDLL(None).mount(None, bytes(path.parent), None, remount_flags, None) == 0
        time.sleep(0.1)

    with (open_descriptor(other_path, APPEND_FLAGS) as writer,
          open_descriptor(path, os.O_RDONLY) as reader,
          repeat_in_children(lambda: os.write(writer, b"record"), rename_and_restore,
                             reclaim_entries)):
        for _ in repeat_for(RACE_DURATION):
            committed_size = os.fstat(writer).st_size
            assert os.lseek(reader, 0, os.SEEK_END) >= committed_size
