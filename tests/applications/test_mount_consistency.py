"""Mappings, sizes and executables on a mount that is evicted, paused or short of resources."""

import errno
import fcntl
import mmap
import os
import shutil
import signal
import subprocess
import time

import pytest

from applications.marks import needs_shared_mappings
from applications.scenarios.mappings import expect_lost_stores
from applications.system_calls import expect_error, open_descriptor
from support.processes import pause_process

LEASE_SECONDS = 3


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(lease=f"{LEASE_SECONDS}s")


def expire_lease(mount):
    """Runs no command: a child would close its descriptors and so wait for the paused mount."""
    with pause_process(mount.process.pid):
        time.sleep(LEASE_SECONDS + 1.5)


@needs_shared_mappings
def test_store_from_before_a_lost_lease_does_not_replace_a_commit(cluster):
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    other_path.write_bytes(b"...")
    descriptor = os.open(mount.path / "file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 3)
    mapping[:] = b"old"
    expire_lease(mount)
    with open_descriptor(other_path) as writer:
        os.write(writer, b"NEW")
    expect_lost_stores(descriptor, mapping)
    with open_descriptor(other_path, os.O_RDONLY) as reader:
        assert os.read(reader, 100) == b"NEW"
        with expect_error(errno.EIO):  # The refused write reaches past the end.
            os.read(reader, 100)


@needs_shared_mappings
@pytest.mark.parametrize("lost_state", ["lock", "write"])
def test_stores_beside_a_failed_descriptor_fail_visibly(cluster, lost_state):
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    other_path.write_bytes(b"...")
    failed_descriptor = os.open(mount.path / "file", os.O_RDWR)
    failed_mapping = mmap.mmap(failed_descriptor, 3)
    if lost_state == "lock":
        fcntl.flock(failed_descriptor, fcntl.LOCK_EX)
    else:
        os.write(failed_descriptor, b"abc")
    expire_lease(mount)
    descriptor = os.open(mount.path / "file", os.O_RDWR)
    if lost_state == "write":  # The overwritten bytes are unreadable until they are written again.
        other_path.write_bytes(b"...")
    mapping = mmap.mmap(descriptor, 3)
    mapping[0:1] = b"x"
    failed_mapping[1:2] = b"y"
    # This close consumes the error that the kernel has recorded for the write-back.
    with expect_error(errno.EIO):
        os.close(failed_descriptor)
    expect_lost_stores(descriptor, mapping)
    failed_mapping.close()
    cluster.run_command("accept-loss", "/file")
    assert other_path.read_bytes() == b"..."


@needs_shared_mappings
def test_mappings_need_no_temporary_directory(cluster):
    path = cluster.mount(launcher=("env", "TMPDIR=/nonexistent")).path / "file"
    data = os.urandom(8 << 20)
    path.write_bytes(data)
    # In a child, because a failed page fault is fatal.
    subprocess.run(["python3", "-c", "import mmap, sys\n"
                    "file = open(sys.argv[1], 'r+b')\n"
                    "mapping = mmap.mmap(file.fileno(), 0)\n"
                    "mapping[:] = mapping[::-1]\n"
                    "mapping.flush()", path], check=True)
    is_reversed = path.read_bytes() == data[::-1]
    assert is_reversed


def test_reported_size_survives_a_lost_lease(cluster):
    mount, size = cluster.mount(), 100_000
    queries = {"stat": lambda path, _: path.stat().st_size,
               "fstat": lambda _, reader: os.fstat(reader).st_size,
               "seek": lambda _, reader: os.lseek(reader, 0, os.SEEK_END)}
    files = {}
    for name, get_size in queries.items():
        path = mount.path / name
        files[name] = os.open(path, os.O_WRONLY | os.O_CREAT), os.open(path, os.O_RDONLY)
        os.write(files[name][0], b"x" * size)
        assert get_size(path, files[name][1]) == size
    expire_lease(mount)
    for name, (writer, reader) in files.items():
        assert queries[name](mount.path / name, reader) == size
        os.close(writer)
        os.close(reader)


def start_program(path):
    """Returns a copy of cat that has started and waits for its input."""
    shutil.copy("/bin/cat", path)
    process = subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    process.stdin.write(b"started\n")
    assert process.stdout.readline() == b"started\n"
    return process


def test_running_program_cannot_be_overwritten(cluster):
    path, other_path = [cluster.mount().path / "program" for _ in range(2)]
    with start_program(path) as process:
        with expect_error(errno.ETXTBSY):
            shutil.copy("/bin/echo", other_path)
        cluster.kill_nodes(cluster.get_active_metadata_server())
        with expect_error(errno.ETXTBSY):
            os.truncate(other_path, 0)
        assert process.communicate(b"input")[0] == b"input" and process.returncode == 0
    # Neither call waits for the other machine's release of the file.
    for _ in range(5):
        shutil.copy("/bin/echo", other_path)
        assert subprocess.check_output([path, "text"]) == b"text\n"
    with open_descriptor(other_path), expect_error(errno.ETXTBSY):
        subprocess.run([path])


def test_program_that_lost_its_lease_never_runs_new_code(cluster):
    mount, other_path = cluster.mount(), cluster.mount().path / "program"
    with start_program(mount.path / "program") as process:
        expire_lease(mount)
        shutil.copy("/bin/echo", other_path)
        with open_descriptor(mount.path / "program", os.O_RDONLY):  # Drops the cached pages.
            process.stdin.close()
            assert process.wait() == -signal.SIGBUS
    shutil.copy("/bin/echo", other_path)
    assert subprocess.check_output([mount.path / "program", "text"]) == b"text\n"


def test_program_that_lost_its_lease_detects_a_write_with_the_old_time(cluster):
    mount, other_path = cluster.mount(), cluster.mount().path / "program"
    with start_program(mount.path / "program") as process:
        status = other_path.stat()
        expire_lease(mount)
        shutil.copy("/bin/cat", other_path)  # Other bytes could crash it without the check.
        os.utime(other_path, ns=(status.st_atime_ns, status.st_mtime_ns))
        with open_descriptor(mount.path / "program", os.O_RDONLY):  # Drops the cached pages.
            process.stdin.close()
            assert process.wait() == -signal.SIGBUS


@pytest.mark.parametrize("is_evicted", [False, True])
def test_program_survives_touch_and_chmod(cluster, is_evicted):
    mount, other_path = cluster.mount(), cluster.mount().path / "program"
    with start_program(mount.path / "program") as process:
        if is_evicted:
            expire_lease(mount)
        os.utime(other_path)
        other_path.chmod(0o700)
        with open_descriptor(mount.path / "program", os.O_RDONLY):  # Drops the cached pages.
            assert process.communicate(b"input")[0] == b"input" and process.returncode == 0
