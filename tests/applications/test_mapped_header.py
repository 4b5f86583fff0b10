"""One process stores into the header of a file through a mapping, while others append records."""

import mmap
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.contention import mount_with_delay, repeat_in_children
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import fork_function, open_descriptor
from cluster.test_user_keys import USER, write_user_config
from support.cluster import Cluster
from support.processes import stop_process, wait_until
from support.users import needs_root

pytestmark = needs_shared_mappings

HEADER_SIZE = 100
RECORD = b"0123456789abcde\n"
REPLY_DELAY = 0.005


def run_processes(*functions: Callable[[], None]) -> list[int]:
    """Returns their wait statuses. A page fault would block the other threads of one process."""
    return [os.waitpid(process_id, 0)[1] for process_id in list(map(fork_function, functions))]


def store_counters(path: Path, delays: list[float]) -> None:
    with open_descriptor(path) as descriptor, mmap.mmap(descriptor, 8) as header:
        for counter, delay in enumerate(delays, 1):
            time.sleep(delay)
            header[:] = counter.to_bytes(8, "little")
            time.sleep(0.003)
            header.flush()


def append_records(path: Path, delays: list[float]) -> None:
    for delay in delays:
        time.sleep(delay)
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            os.write(descriptor, RECORD)


def make_content(counter: int, record_count: int) -> bytes:
    return counter.to_bytes(HEADER_SIZE, "little") + RECORD * record_count


def test_header_is_saved_beside_a_local_appender(cluster: Cluster) -> None:
    root = Machines(cluster, 1).paths[0]
    for index in range(5):
        path = root / str(index)
        path.write_bytes(bytes(HEADER_SIZE))
        assert run_processes(lambda: store_counters(path, [0] * 30),
                             lambda: append_records(path, [0.005] * 20)) == [0, 0]
        assert path.read_bytes() == make_content(30, 20)


@needs_root
@pytest.mark.parametrize("call", ["utime", "chmod"])
def test_change_of_attributes_beside_a_store_keeps_the_records_of_another_machine(
        start_cluster: Callable[..., Cluster], call: str) -> None:
    cluster = start_cluster(metadata_servers=1, is_partitionable=True)
    other_root = cluster.mount().path

    def check_file(root: Path, index: int) -> None:
        path, other_path = root / str(index), other_root / str(index)
        generator = random.Random(f"{call}/{index}")
        other_path.write_bytes(bytes(HEADER_SIZE))
        with (open_descriptor(path) as descriptor, mmap.mmap(descriptor, 8) as header,
              open_descriptor(other_path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC) as appender):
            store_delay, change_delay = [generator.uniform(0, 6 * REPLY_DELAY) for _ in range(2)]

            def store_counter() -> None:
                time.sleep(store_delay)
                header[:] = (1).to_bytes(8, "little")
                header.flush()

            def change_attributes() -> None:
                time.sleep(change_delay)
                for _ in range(3):
                    os.utime(descriptor) if call == "utime" else os.chmod(descriptor, 0o600)

            def write_records() -> None:
                for _ in range(5):
                    os.write(appender, RECORD)
                    time.sleep(REPLY_DELAY)

            assert run_processes(store_counter, change_attributes, write_records) == [0] * 3
        assert other_path.read_bytes() == make_content(1, 5)

    with mount_with_delay(cluster, REPLY_DELAY) as mount:
        for index in range(10):
            check_file(mount.path, index)


@needs_root
def test_mount_with_a_per_user_key_saves_stores_and_follows_extensions(
        cluster: Cluster, tmp_path_factory: pytest.TempPathFactory,
        request: pytest.FixtureRequest) -> None:
    other_path = cluster.mount().path / "file"
    other_path.write_bytes(bytes(HEADER_SIZE))
    os.chown(other_path, USER.pw_uid, USER.pw_gid)
    # Cluster.mount() would access this mount as root, which the key does not allow.
    root, path = tmp_path_factory.mktemp("user"), Path("file")
    cluster.start_command("mount", "--foreground", "--config",
                          write_user_config(cluster, USER.pw_uid), root)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", root], check=True))
    wait_until(lambda: str(root) in Path("/proc/mounts").read_text(), "it is mounted")

    def use_file() -> None:
        root_descriptor = os.open(other_path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        directory = os.open(root, os.O_PATH)
        os.setgid(USER.pw_gid)
        os.setuid(USER.pw_uid)
        os.fchdir(directory)
        with open_descriptor(path) as descriptor:
            os.write(root_descriptor, RECORD)
            assert os.lseek(descriptor, 0, os.SEEK_END) == HEADER_SIZE + len(RECORD)
            store_counters(path, [0])

    assert run_processes(use_file) == [0]
    assert other_path.read_bytes() == make_content(1, 1)


def test_stat_of_a_mapped_file_evicts_no_paused_writer(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(lease="3s", eviction_timeout="600s")
    path, other_mount = cluster.mount().path / "file", cluster.mount()
    path.write_bytes(bytes(HEADER_SIZE))
    with (open_descriptor(path) as descriptor, mmap.mmap(descriptor, 8) as header,
          open_descriptor(other_mount.path / "file", os.O_WRONLY) as writer):
        assert header[0] == 0
        os.pwritev(writer, [RECORD], HEADER_SIZE, os.RWF_DSYNC)
        os.pwrite(writer, RECORD, HEADER_SIZE + len(RECORD))
        stop_process(other_mount.process.pid)
        try:
            assert path.stat().st_size >= HEADER_SIZE + len(RECORD)
            time.sleep(4)  # Longer than the deadline of a recall.
        finally:
            other_mount.process.send_signal(signal.SIGCONT)
        os.fsync(writer)
    assert path.read_bytes() == make_content(0, 2)


def test_header_is_saved_beside_a_steady_appender(cluster: Cluster) -> None:
    path, other_path = [root / "file" for root in Machines(cluster, 2).paths]
    path.write_bytes(bytes(HEADER_SIZE))
    with open_descriptor(other_path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC) as appender:
        with repeat_in_children(lambda: os.write(appender, RECORD)):
            wait_until(lambda: path.stat().st_size > HEADER_SIZE, "the appender writes")
            assert run_processes(lambda: store_counters(path, [0] * 3)) == [0]
    content = path.read_bytes()
    assert content == make_content(3, (len(content) - HEADER_SIZE) // len(RECORD))
