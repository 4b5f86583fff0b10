"""libleasefs_intercept.so changes no result, and a process cannot harm its mount through it."""

import errno
import os
import random
import select
import signal
import subprocess
from pathlib import Path

import pytest

from applications.interpreter import (execute_line, execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.machines import Machines
from applications.mpi_jobs import make_mpi_command, verify_checkpoint
from applications.record_writer import (MAX_SERIES_LENGTH, RECORD_SIZE, count_valid_records,
                                        make_record)
from applications.scenarios import interception, processes, sizes
from applications.system_calls import expect_error, open_descriptor
from applications.test_request_counts import count_requests
from support.build import BINARY, LIBRARY_BUILD_DIRECTORY, REPOSITORY
from support.interception import (LIBRARY, add_interception, count_write_calls, list_shared_ranges,
                                  remove_interception)
from support.processes import wait_until


def start_writer(path: Path, **variables: str) -> subprocess.Popen:
    """The interpreter's `writer` is a RecordWriter, which has a region."""
    environment = {**add_interception(os.environ), "PYTHONPATH": str(REPOSITORY / "tests"),
                   **variables}
    interpreter = start_interpreter(path, env=environment)
    execute_successfully(interpreter, "from applications.record_writer import *",
                         "writer = RecordWriter(descriptor); writer.write_series()")
    return interpreter


@pytest.fixture
def machines(start_cluster):
    return Machines(start_cluster(metadata_servers=1), 3)


def test_scenarios_describe_the_system_calls(machines):
    machines.environment = remove_interception(machines.environment)
    machines.run_scenarios(interception)


@pytest.mark.parametrize("module", [interception, sizes, processes],
                         ids=lambda module: module.__name__.split(".")[-1])
def test_scenarios_with_interception(machines, module):
    machines.environment = add_interception(machines.environment)
    machines.run_scenarios(module)


@pytest.mark.parametrize("library", ["ompio", "romio321"])
def test_independent_mpi_writes(machines, library):
    shape = (2, 23, 37, 211)
    for file_format in "mpiio", "pnetcdf", "hdf5":
        options = {"file_format": file_format, "library": library}
        command = make_mpi_command(machines, "write", 8, shape, access="independent", **options)
        machines.run_command(LIBRARY_BUILD_DIRECTORY / "bin/leasefs", "run", "--", *command)
        verify_checkpoint(machines, shape, **options)


def test_signal_handlers_write_and_threads_are_cancelled(machines):
    machines.environment = add_interception(machines.environment)
    machines.run_command(BINARY.parent / "interrupted_writer", "file")


def test_stopped_writer_blocks_nobody(machines):
    """The writer spends most of its time in the library, so some stops fall within a call."""
    first, second = (path / "file" for path in machines.paths[:2])
    with start_writer(first) as writer:
        execute_successfully(writer, "import signal; is_stopped = []",
                             "signal.signal(signal.SIGUSR1, lambda *_: is_stopped.append(True))",
                             "data = os.urandom(60000)")
        send_line(writer, "while not is_stopped: os.pwrite(descriptor, data, 1 << 20)")
        try:
            for size in range(2 << 20, (2 << 20) + 20):
                writer.send_signal(signal.SIGSTOP)
                for path in first, second:
                    os.truncate(path, size)  # It recalls the writer's range.
                    assert len(path.read_bytes()) == size
                writer.send_signal(signal.SIGCONT)
        finally:
            writer.send_signal(signal.SIGCONT)
            writer.send_signal(signal.SIGUSR1)
        assert read_result(writer) == "ok"
        execute_successfully(writer, "os.pwrite(descriptor, data, 1 << 20)",
                             "assert os.pread(descriptor, 60000, 1 << 20) == data")


def test_idle_writer_is_committed_and_keeps_no_memory_of_the_mount(machines):
    daemon_id = machines.mounts[0].process.pid
    remote_path = machines.paths[1] / "file"
    with start_writer(machines.paths[0] / "file") as writer:
        assert list_shared_ranges(writer.pid)
        wait_until(lambda: not list_shared_ranges(daemon_id), "the region is unmapped")
        record_count = wait_until(lambda: count_valid_records(remote_path), "a commit by age")
        execute_successfully(writer, f"assert writer.record_count == {record_count}",
                             "writer.write_series()")
    wait_until(lambda: not list_shared_ranges(daemon_id), "the new region is unmapped")
    assert count_valid_records(remote_path) > record_count


def test_read_of_a_staged_extension_takes_no_request(machines):
    with start_writer(machines.paths[0] / "file") as writer:
        line = ("writer.write_series(); index = writer.record_count - 1; "
                "assert os.pread(descriptor, 2000, index * RECORD_SIZE) == make_record(index)")
        assert count_requests(machines.cluster, execute_successfully, writer, line) == 0


def test_fsync_commits_the_staged_writes_of_another_process(machines):
    path = machines.paths[0] / "file"
    with start_writer(path) as syncing_writer, start_writer(path) as writer:
        execute_successfully(writer, "os.pwrite(descriptor, b'last', 100 << 20)")
        execute_successfully(syncing_writer, "writer.write_series()", "os.fsync(descriptor)")
        assert (machines.paths[1] / "file").stat().st_size == (100 << 20) + 4


def test_idle_regions_of_open_descriptors_are_replaced(machines):
    """A process has 32 regions."""
    with start_writer(machines.paths[0] / "file") as writer:
        for index in range(40):
            path = machines.paths[0] / str(index)
            execute_successfully(
                writer, f"writer = RecordWriter(os.open('{path}', os.O_WRONLY | os.O_CREAT))",
                "__import__('time').sleep(0.01); writer.write_series()")
    assert count_valid_records(machines.paths[1] / "0") > 0


def test_process_that_overwrites_its_memory_loses_no_write_of_another(machines):
    """The faulty writer's own records may get any content, so the other's lie beyond them."""
    first_index = 2 * MAX_SERIES_LENGTH
    expected = b"".join(map(make_record, range(first_index, first_index + 6000)))
    for byte in None, 0, 0x7f, 0xff:
        path = machines.paths[0] / str(byte)
        with start_writer(path) as faulty_writer, start_writer(path) as writer:
            execute_successfully(writer, f"writer.record_count = {first_index}")
            send_line(writer, "for _ in range(5000): writer.write_record()")
            execute_successfully(faulty_writer, f"writer.overwrite_shared_memory({byte})")
            assert read_result(writer) == "ok"
            execute_successfully(writer, "for _ in range(1000): writer.write_record()",
                                 "os.close(descriptor)")
            with open_descriptor(machines.paths[1] / path.name, os.O_RDONLY) as descriptor:
                assert os.pread(descriptor, len(expected), first_index * RECORD_SIZE) == expected


def test_stray_store_does_not_reorder_the_writes_of_another_process(machines):
    path = machines.paths[0] / "file"
    with start_writer(path) as faulty_writer, start_writer(path) as writer:
        execute_successfully(faulty_writer, "os.close(descriptor)")
        for offset in range(0, 800, 8):
            execute_successfully(writer, f"os.pwrite(descriptor, b'previous', {offset})")
            execute_successfully(faulty_writer, "writer.overwrite_credits()")
            execute_successfully(writer, f"os.pwrite(descriptor, b'expected', {offset})")
    assert (machines.paths[1] / "file").read_bytes()[:800] == b"expected" * 100


def test_later_staged_write_of_another_process_wins(machines):
    path = machines.paths[0] / "file"
    with start_writer(path) as first_writer, start_writer(path) as second_writer:
        for index in range(400):
            execute_successfully(random.choice([first_writer, second_writer]),
                                 f"os.pwrite(descriptor, b'%8d' % {index} * 4, {8 * index})")
    assert (machines.paths[1] / "file").read_bytes()[:3200] == b"".join(
        b"%8d" % index for index in range(400))


def test_crash_does_not_take_back_the_result_of_seek_end(machines):
    with start_writer(machines.paths[0] / "file") as writer, \
            start_writer(machines.paths[0] / "file") as seeker:
        send_line(writer, "for _ in range(200000): writer.write_record()")
        execute_successfully(seeker, "size = os.lseek(descriptor, 0, os.SEEK_END)",
                             "size = os.lseek(descriptor, 0, os.SEEK_END); "
                             f"os.kill({machines.mounts[0].process.pid}, 9)")
        saved_size = (machines.paths[1] / "file").stat().st_size
        execute_successfully(seeker, f"assert size <= {saved_size}, size")


@pytest.mark.parametrize("call", ["os.copy_file_range(descriptor, target, 100, 0, 0)",
                                  "os.pwritev(descriptor, [b'end'], 0, os.RWF_APPEND)"],
                         ids=["copy", "append"])
def test_sigint_ends_the_wait_for_the_size(machines, call):
    with start_writer(machines.paths[0] / "file") as writer:
        execute_successfully(
            writer, "import signal; target = os.open(sys.argv[1] + '2', os.O_WRONLY | os.O_CREAT)",
            "def handle_signal(*_): raise OSError(errno.ECANCELED, 'SIGINT')",
            "signal.signal(signal.SIGINT, handle_signal); writer.write_series()")
        machines.cluster.pause_node("mds0")
        try:
            send_line(writer, call)
            wait_until(lambda: "request_wait" in Path(f"/proc/{writer.pid}/wchan").read_text(),
                       "the call waits for the mount")
            writer.send_signal(signal.SIGINT)
            assert select.select([writer.stdout], [], [], 30)[0]
            assert read_result(writer) == "ECANCELED"
        finally:
            os.kill(machines.cluster.get_pid("mds0"), signal.SIGCONT)


def test_rate_limit_ends_staging_beside_another_job(machines):
    path = machines.paths[0] / "file"
    with start_writer(path, SLURM_JOB_ID="1") as limited_writer, \
            start_writer(path, SLURM_JOB_ID="2") as writer:
        execute_successfully(writer, "import select")
        send_line(writer, "while not select.select([sys.stdin], [], [], 0.0001)[0]: "
                          "os.pwrite(descriptor, b'data', 0)")
        execute_successfully(limited_writer, "from support.interception import is_write_staged",
                             "import time; deadline = time.monotonic() + 30")
        send_line(limited_writer,
                  "while any([is_write_staged(descriptor, b'data', 4) for _ in range(2000)]): "
                  "assert time.monotonic() < deadline")
        machines.cluster.run_command("qos", "set", "--job", 1, "--max-rate", "1M")
        assert read_result(limited_writer) == "ok"
        assert execute_line(writer, "pass") == "ok"


def test_malformed_record_fails_its_descriptor_and_marks_the_file(machines):
    path = machines.paths[0] / "file"
    (machines.paths[0] / "checkpoint").write_bytes(b"good")
    with start_writer(path) as writer:
        line = "writer.corrupt_head(); os.fsync(descriptor)"
        wait_until(lambda: execute_line(writer, line) == "EIO", "fsync fails")
        assert execute_line(writer, "writer.write_record()") == "EIO"
        assert execute_line(writer, "os.close(descriptor)") == "EIO"
    with expect_error(errno.EIO):
        os.rename(path, machines.paths[0] / "checkpoint")


def test_writes_fail_after_the_crash_of_the_mount(machines):
    with start_writer(machines.paths[0] / "file") as writer:
        machines.mounts[0].process.kill()
        machines.mounts[0].process.wait()
        error_name = execute_line(writer, "while True: os.pwrite(descriptor, b'data', 0)")
        assert error_name in ("ENOTCONN", "ECONNABORTED")
        assert execute_line(writer, "os.close(descriptor)") == "ENOTCONN"


def test_quota_refuses_a_write_and_saves_the_earlier_ones(machines):
    machines.cluster.run_command("quota", "set", "--directory", "/", "--bytes", "3M")
    with start_writer(machines.paths[0] / "file") as writer:
        assert execute_line(writer, "while True: writer.write_record()") == "EDQUOT"
        execute_successfully(writer, "os.close(descriptor)")
        record_count = count_valid_records(machines.paths[1] / "file")
        execute_successfully(writer, f"assert writer.record_count == {record_count}")
        assert 3000 < record_count <= (3 << 20) / RECORD_SIZE
        assert count_write_calls(writer.pid) < record_count / 2


def test_run_changes_only_the_preloaded_libraries():
    script = "grep -e SigIgn -e SigBlk /proc/self/status; ulimit -Sn; echo $0 $1; exit 7"
    command = ["sh", "-c", script, "--json", "--"]
    launcher = ["prlimit", "--nofile=500:"]
    program = LIBRARY_BUILD_DIRECTORY / "bin/leasefs"
    expected = subprocess.run([*launcher, *command], capture_output=True)
    result = subprocess.run([*launcher, program, "run", "--", *command], capture_output=True)
    assert (result.returncode, result.stdout, result.stderr) == (7, expected.stdout, b"")
    nested = subprocess.check_output([program, "run", "--", program, "run", "--", "printenv",
                                      "LD_PRELOAD"], env={**os.environ, "LD_PRELOAD": "libm.so.6"})
    assert nested.decode() == f"libm.so.6:{LIBRARY}\n"
    missing = subprocess.run([program, "run", "--", "/missing"], capture_output=True, text=True)
    assert missing.returncode != 0 and "cannot run /missing" in missing.stderr


def test_library_depends_only_on_the_c_library():
    headers = subprocess.check_output(["objdump", "--private-headers", LIBRARY], text=True)
    assert [line.split()[1] for line in headers.splitlines() if "NEEDED" in line] == ["libc.so.6"]
