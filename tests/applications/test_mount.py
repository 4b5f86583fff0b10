"""The life cycle of a mount, and its handles and locks under faults."""

import errno
import fcntl
import mmap
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from applications.system_calls import expect_error, open_descriptor
from support.kernel import READ_MAPPING_FLAGS
from support.mount import NEW_PID_NAMESPACE, needs_root
from support.processes import pause_process, wait_until

TRY_EXCLUSIVE = fcntl.LOCK_EX | fcntl.LOCK_NB


def test_daemon_returns_when_mounted(cluster, work_directory):
    (work_directory / "mount").mkdir()
    cluster.run_command("mount", "mount", cwd=work_directory)
    try:
        (work_directory / "mount/file").write_bytes(b"data")
    finally:
        subprocess.run(["fusermount3", "-u", work_directory / "mount"], check=True)
    cluster.wait_for_status(lambda status: status["client_count"] == 0, "the daemon disconnects")
    assert (cluster.mount().path / "file").read_bytes() == b"data"


def test_errors_name_the_cause(cluster, work_directory):
    for arguments in [[work_directory / "missing"], [cluster.config_path],
                      [work_directory, "--config", work_directory / "missing.toml"]]:
        result = cluster.run_command("mount", *arguments, check=False)
        assert result.returncode != 0 and str(arguments[-1]) in result.stderr


def test_termination_commits_open_files(cluster):
    mount = cluster.mount()
    descriptor = os.open(mount.path / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"data")
    mount.process.terminate()
    assert mount.process.wait(120) == 0
    with expect_error(errno.ENOTCONN):
        os.close(descriptor)
    assert not os.path.ismount(mount.path)
    assert (cluster.mount().path / "file").read_bytes() == b"data"


def test_open_succeeds_while_other_machines_replace_the_name(cluster):
    reader, *writers = [cluster.mount().path for _ in range(5)]
    (reader / "latest").write_bytes(b"content")
    sources = {writer: [writer / f"{writer_index}-{index}" for index in range(200)]
               for writer_index, writer in enumerate(writers)}

    def create_sources(writer):
        for source in sources[writer]:
            source.write_bytes(b"content")

    def rename_sources(writer):
        for source in sources[writer]:
            source.rename(writer / "latest")

    inode_numbers = set()
    with ThreadPoolExecutor(len(writers)) as executor:
        list(executor.map(create_sources, writers))
        renames = [executor.submit(rename_sources, writer) for writer in writers]
        while not all(rename.done() for rename in renames):
            assert (reader / "latest").read_bytes() == b"content"
            inode_numbers.add((reader / "latest").stat().st_ino)
        for rename in renames:
            rename.result()
    assert len(inode_numbers) > 1


@needs_root
@pytest.mark.parametrize("buffer_size, buffer_count", [(3_000_001, 1), (3, 1000)])
def test_split_appends_of_unidentified_callers_stay_contiguous(cluster, buffer_size, buffer_count):
    paths = [cluster.mount(launcher=NEW_PID_NAMESPACE).path / "log" for _ in range(2)]
    record_size, record_count = buffer_size * buffer_count, 10

    def append_records(rank):
        with open_descriptor(paths[rank], os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
            for value in range(rank * record_count, (rank + 1) * record_count):
                buffers = [bytes([value]) * buffer_size] * buffer_count
                assert os.writev(descriptor, buffers) == record_size

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_records, range(2)))
    content = paths[0].read_bytes()
    values = content[::record_size]
    assert sorted(values) == list(range(2 * record_count))
    is_contiguous = content == b"".join(bytes([value]) * record_size for value in values)
    assert is_contiguous


@pytest.mark.parametrize("launcher", [(), pytest.param(NEW_PID_NAMESPACE, marks=needs_root)],
                         ids=["identified", "unidentified"])
@pytest.mark.parametrize("other_record, head_buffers",
                         [(b"other", [b"h" * (2 << 20)]), (b"", [b"h" * (2 << 20)]),
                          (b"other", [b"h"] * 256)],
                         ids=["appender", "idle_writer", "short_buffers"])
def test_append_that_outlasts_half_a_lease_stays_contiguous(start_cluster, other_record,
                                                            head_buffers, launcher):
    cluster = start_cluster(lease="3s")
    path, other_path = [cluster.mount(launcher=launcher).path / "log" for _ in range(2)]
    source_mount = cluster.mount()
    head, tail = b"".join(head_buffers), b"t" * 4096
    path.touch()
    (source_mount.path / "tail").write_bytes(tail)
    with (open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor,
          open_descriptor(source_mount.path / "tail", os.O_RDONLY) as source,
          mmap.mmap(source, 0, READ_MAPPING_FLAGS, prot=mmap.PROT_READ) as mapped_tail,
          ThreadPoolExecutor(1) as executor):
        # The call blocks between two requests, in the page fault of its second buffer.
        with pause_process(source_mount.process.pid):
            append = executor.submit(os.writev, descriptor, [*head_buffers, mapped_tail])
            wait_until(lambda: path.stat().st_size > 0, "the first request is appended")
            with open(other_path, "ab") as other_file:
                other_file.write(other_record)
        byte_count = append.result()
        assert os.write(descriptor, b"next") == 4
    assert other_record or byte_count == len(head + tail)
    is_contiguous = other_path.read_bytes() == (head + tail)[:byte_count] + other_record + b"next"
    assert is_contiguous


def test_append_of_the_only_writer_stays_contiguous_when_a_second_one_opens(cluster):
    path, other_path = [cluster.mount().path / "log" for _ in range(2)]
    source_mount = cluster.mount()
    (source_mount.path / "tail").write_bytes(b"t" * 4096)
    with (open_descriptor(path) as descriptor,
          open_descriptor(source_mount.path / "tail", os.O_RDONLY) as source,
          mmap.mmap(source, 0, READ_MAPPING_FLAGS, prot=mmap.PROT_READ) as mapped_tail,
          ThreadPoolExecutor(1) as executor):
        with pause_process(source_mount.process.pid):
            append = executor.submit(os.pwritev, descriptor, [b"h"] * 256 + [mapped_tail], 0,
                                     os.RWF_APPEND)
            wait_until(lambda: other_path.stat().st_size > 0, "the first request is committed")
            with open(other_path, "ab") as other_file:
                other_file.write(b"other")
        assert append.result() == 256
    assert other_path.read_bytes() == b"h" * 256 + b"other"


def test_locks_survive_failover(cluster):
    first, second = cluster.mount().path, cluster.mount().path
    active_server = cluster.get_active_metadata_server()
    with open_descriptor(first / "file") as holder, open_descriptor(second / "file") as contender:
        for set_lock in [fcntl.lockf, fcntl.flock]:
            set_lock(holder, TRY_EXCLUSIVE)
        cluster.kill_nodes(active_server)
        for set_lock in [fcntl.lockf, fcntl.flock]:
            with expect_error(errno.EAGAIN):
                set_lock(contender, TRY_EXCLUSIVE)
            set_lock(holder, fcntl.LOCK_UN)
            set_lock(contender, TRY_EXCLUSIVE)


@pytest.mark.parametrize("set_lock", [fcntl.lockf, fcntl.flock])
def test_expired_mount_fails_its_handles_and_continues(start_cluster, set_lock):
    cluster = start_cluster(lease="3s")
    mount, other_path = cluster.mount(), cluster.mount().path
    (mount.path / "other").write_bytes(b"other")
    reader = os.open(mount.path / "other", os.O_RDONLY)
    writer = os.open(mount.path / "file", os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"saved")
    os.fsync(writer)
    set_lock(writer, TRY_EXCLUSIVE)
    os.write(writer, b" lost")
    with pause_process(mount.process.pid), open_descriptor(other_path / "file") as contender:
        set_lock(contender, fcntl.LOCK_EX)
    for function, arguments in [(os.fsync, ()), (os.write, (b"more",)), (os.close, ())]:
        with expect_error(errno.EIO):
            function(writer, *arguments)
    assert os.read(reader, 10) == b"other"
    os.close(reader)
    with open_descriptor(mount.path / "file", os.O_RDONLY) as descriptor:
        assert os.read(descriptor, 99) == b"saved"
        with expect_error(errno.EIO):
            os.read(descriptor, 99)
    (mount.path / "file").write_bytes(b"new lease")
    assert (other_path / "file").read_bytes() == b"new lease"
