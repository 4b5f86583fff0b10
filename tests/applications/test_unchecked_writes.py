"""Programs that never sync, ignore the result of close, or are killed."""

import errno
import mmap
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from applications.conftest import MOUNT_COUNT
from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.mpi_jobs import CHECKPOINT_NAME, make_mpi_command, verify_checkpoint
from applications.system_calls import expect_error, open_descriptor, start_script
from cluster.test_operations import fetch_metrics
from support.build import BINARY, LIBRARY_BUILD_DIRECTORY
from support.kernel import READ_MAPPING_FLAGS
from support.mount import NEW_PID_NAMESPACE, needs_root
from support.processes import pause_process, wait_until

FAULT_INJECTOR = BINARY.parent.parent / "lib" / "libmpi_fault_injector.so"
ATTRIBUTE_NAME = "user.leasefs.incomplete"
SHAPE = (1, 23, 37, 211)
JOB_TIMEOUT_SECONDS = 120


@pytest.fixture
def machines(start_cluster):
    return Machines(start_cluster(lease="3s"), MOUNT_COUNT)


def get_attributes(machines, name):
    return machines.cluster.run_json_command("stat", f"/{name}")


def wait_for_lost_transaction(machines, name):
    def has_lost_transaction():
        return (name in os.listdir(machines.paths[-1])
                and get_attributes(machines, name)["lost_transaction_count"] > 0)

    wait_until(has_lost_transaction, f"the lease of a writer of {name} has expired")


def lose_write(machines, name, offset, data, *further_writes):
    """The write's descriptor belongs to a child, because each fork would flush it."""
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        for offset, data in zip(sys.argv[3::2], sys.argv[4::2]):
            os.pwrite(descriptor, data.encode(), int(offset))
        os.kill(int(sys.argv[2]), signal.SIGSTOP)
        # Until one of the mount's threads has run to take the signal, the others can commit.
        while open(f"/proc/{sys.argv[2]}/stat").read().split()[2] != "T":
            os.sched_yield()
        os.close(descriptor)
    """
    mount_pid = machines.mounts[0].process.pid
    writer = start_script(source, machines.paths[0] / name, mount_pid, offset, data,
                          *sum(further_writes, ()), stderr=subprocess.PIPE, text=True)
    try:
        wait_for_lost_transaction(machines, name)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    assert os.strerror(errno.EIO) in writer.communicate(timeout=JOB_TIMEOUT_SECONDS)[1]


def start_unsynced_job(machines, command, stopping_rank, signal_number):
    environment = {**machines.environment, "LD_PRELOAD": str(FAULT_INJECTOR),
                   "STOPPING_RANK": str(stopping_rank), "STOPPING_SIGNAL": str(int(signal_number)),
                   "STOPPED_MOUNT_PID": str(machines.mounts[stopping_rank].process.pid)}
    return machines.cluster.start_process(command, "mpirun", env=environment)


def test_incomplete_file_is_reported_and_never_reads_as_zeros(machines):
    cluster = machines.cluster
    path = machines.paths[1] / "file"
    with open_descriptor(path) as descriptor:
        os.pwrite(descriptor, b"head", 0)
        os.pwrite(descriptor, b"tail", 8)
    lose_write(machines, "file", 4, "LOST", (12, "LOST"))

    assert get_attributes(machines, "file")["is_incomplete"]
    assert os.listxattr(path) == [ATTRIBUTE_NAME]
    assert os.getxattr(path, ATTRIBUTE_NAME) == b"16"
    with expect_error(errno.EPERM):
        os.removexattr(path, ATTRIBUTE_NAME)
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        for offset, expected in [(0, b"head"), (8, b"tail")]:
            assert os.pread(descriptor, 99, offset) == expected
        for offset in (4, 12, 13):
            with expect_error(errno.EIO):
                os.pread(descriptor, 99, offset)
        with tempfile.TemporaryFile() as sink:
            # Depending on the kernel, it stops at the first lost byte or fails for the whole page.
            with expect_error(errno.EIO):
                byte_count = os.sendfile(sink.fileno(), descriptor, 0, 12)
                os.sendfile(sink.fileno(), descriptor, byte_count, 12 - byte_count)
            assert os.pread(sink.fileno(), 99, 0) in (b"", b"head")
    source = ("import mmap, os; "
              f"mmap.mmap(os.open('file', 0), 0, {READ_MAPPING_FLAGS}, {mmap.PROT_READ})[5]")
    mapper = machines.run_command(sys.executable, "-c", source, mount_index=2, check=False)
    assert mapper.returncode == -signal.SIGBUS
    assert machines.run_command("cp", "file", "copy", mount_index=2, check=False).returncode != 0
    with expect_error(errno.EIO):
        path.rename(path.with_name("renamed"))
    for arguments in [("get", "/file", "-"), ("mv", "/file", "/renamed"), ("fsck",)]:
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode != 0 and "incomplete" in result.stderr
    assert cluster.run_json_command("fsck", check=False)["incomplete_paths"] == ["/file"]
    assert "accept-loss" in cluster.get_client_log_path("mount0").read_text()

    cluster.kill_nodes(cluster.get_active_metadata_server())
    assert get_attributes(machines, "file")["is_incomplete"]
    server = cluster.get_active_metadata_server()
    wait_until(lambda: fetch_metrics(cluster, server)["leasefs_metadata_incomplete_files"] == 1,
               "the metric counts the file")

    assert cluster.run_json_command("accept-loss", "/file")["was_incomplete"]
    assert path.read_bytes() == b"head\0\0\0\0tail" and os.listxattr(path) == []
    path.rename(path.with_name("renamed"))
    cluster.run_command("fsck")


@pytest.mark.parametrize("flags", [0, os.O_TRUNC], ids=["in_place", "truncated"])
def test_writing_the_file_again_clears_the_mark(machines, flags):
    lose_write(machines, "file", 0, "LOSTLOST")
    assert get_attributes(machines, "file")["is_incomplete"]
    with open_descriptor(machines.paths[0] / "file", os.O_WRONLY | flags) as descriptor:
        os.write(descriptor, b"new" if flags else b"new bytes")
    assert not get_attributes(machines, "file")["is_incomplete"]


@pytest.mark.parametrize("file_format,access,stopping_rank", [
    ("mpiio", "independent", 1), ("pnetcdf", "independent", 1), ("hdf5", "independent", 1),
    ("mpiio", "collective", 0), ("pnetcdf", "collective", 0), ("hdf5", "collective", 0)])
def test_unsynced_mpi_job_with_a_stopped_mount_leaves_no_wrong_checkpoint(
        machines, file_format, access, stopping_rank):
    options = {"file_format": file_format, "access": access}
    command = make_mpi_command(machines, "write", MOUNT_COUNT, SHAPE, **options)
    machines.run_command(*command)

    temporary_name = f"{CHECKPOINT_NAME}.tmp"
    mount_pid = machines.mounts[stopping_rank].process.pid
    job = start_unsynced_job(machines, command, stopping_rank, signal.SIGSTOP)
    try:
        wait_for_lost_transaction(machines, temporary_name)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    assert job.wait(JOB_TIMEOUT_SECONDS) != 0
    assert get_attributes(machines, temporary_name)["is_incomplete"]
    verify_checkpoint(machines, SHAPE, **options)  # The rotation has kept the previous one.

    command = make_mpi_command(machines, "restart", MOUNT_COUNT, SHAPE, **options)
    restart = machines.run_command(
        *[temporary_name if word == CHECKPOINT_NAME else word for word in command], check=False)
    assert restart.returncode != 0 and "wrong value" not in restart.stderr, restart.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["crash", "stop"])
def test_mpi_job_fails_if_a_mount_ends_under_it(machines, signal_number):
    command = make_mpi_command(machines, "write", MOUNT_COUNT, SHAPE, access="independent")
    mount = machines.mounts[1]
    source = """
        os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"log")
        print(flush=True)
        sys.stdin.read()
    """
    rank, other_writer = [
        start_script(source, mount.path / "log", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                     env={**os.environ, **variables}) for variables in ({"PMIX_RANK": "0"}, {})]
    assert rank.stdout.readline() and other_writer.stdout.readline()
    if signal_number == signal.SIGKILL:
        job = start_unsynced_job(machines, command, 1, signal_number)
        assert job.wait(JOB_TIMEOUT_SECONDS) == 128 + signal.SIGKILL
    else:
        mount.process.send_signal(signal_number)
    mount.process.wait(JOB_TIMEOUT_SECONDS)
    assert rank.wait(JOB_TIMEOUT_SECONDS) == -signal.SIGKILL
    other_writer.communicate()
    assert other_writer.returncode == 0


def test_programs_that_hide_short_reads_get_no_lost_bytes(machines):
    values = ", ".join(["7"] * 1000)
    (machines.paths[1] / "text").write_text(
        f"netcdf file {{ dimensions: x = 1000; variables: int v(x); data: v = {values}; }}")
    machines.run_command("ncgen", "-3", "-o", "file", "text", mount_index=1)
    path = machines.paths[1] / "file"
    os.truncate(path, 2000)
    lose_write(machines, "file", 2000, "LOST" * 100)

    dump = machines.run_command("ncdump", "file", mount_index=1, check=False)
    assert dump.returncode != 0 and dump.stdout == ""
    for offset, length, expected_status in [(0, 2000, 0), (0, 2400, -signal.SIGBUS),
                                            (2004, 8, -signal.SIGBUS)]:
        rank = start_script(f"""
            import resource
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            os.pread(os.open(sys.argv[1], os.O_RDWR), {length}, {offset})
        """, path, env={**os.environ, "PMIX_RANK": "0"})
        assert rank.wait(JOB_TIMEOUT_SECONDS) == expected_status

    with start_interpreter(os.devnull, env=machines.environment) as program:
        execute_successfully(
            program, f"library = ctypes.CDLL('{LIBRARY_BUILD_DIRECTORY}/lib/libleasefs.so')",
            "client = ctypes.c_void_p()",
            "assert library.leasefs_connect(None, ctypes.byref(client)) == 0",
            *[f"assert library.leasefs_is_incomplete(client, b'{name}') == {expected}"
              for name, expected in [("file", 1), ("text", 0), ("missing", -errno.ENOENT)]])

    with open_descriptor(path) as descriptor:
        os.posix_fallocate(descriptor, 0, 2000)
        assert os.getxattr(path, ATTRIBUTE_NAME) == b"2400"
        os.ftruncate(descriptor, 2100)
        assert os.getxattr(path, ATTRIBUTE_NAME) == b"2100"


def test_library_accepts_a_loss(machines):
    lose_write(machines, "file", 0, "LOST")
    with start_interpreter(os.devnull, env=machines.environment) as program:
        execute_successfully(
            program, f"library = ctypes.CDLL('{LIBRARY_BUILD_DIRECTORY}/lib/libleasefs.so')",
            "client = ctypes.c_void_p()",
            "assert library.leasefs_connect(None, ctypes.byref(client)) == 0",
            "assert library.leasefs_accept_loss(client, b'file') == 0",
            "assert library.leasefs_is_incomplete(client, b'file') == 0")


# The second loss lies in the second request of netCDF's first read.
@pytest.mark.parametrize("saved_size", [20_000, 1_500_000])
def test_netcdf_gets_no_lost_bytes_if_the_mount_cannot_recognize_it(machines, tmp_path, saved_size):
    (machines.paths[1] / "text").write_text(
        "netcdf file { dimensions: x = 400000; variables: int v(x); data: v = 7; }")
    machines.run_command("ncgen", "-3", "-o", "file", "text", mount_index=1)
    path = machines.paths[1] / "file"
    content = path.read_bytes()
    os.truncate(path, saved_size)
    lose_write(machines, "file", saved_size, "LOST" * 100)

    # The copy takes the place of the shared library, as in a statically linked program.
    libraries = machines.run_command("ldd", shutil.which("ncdump")).stdout
    shutil.copy(re.search(r"libnetcdf\S* => (\S+)", libraries)[1], tmp_path / "private.so")
    dump = machines.run_command("env", f"LD_PRELOAD={tmp_path}/private.so", "ncdump", "file",
                                mount_index=1, check=False)
    assert dump.returncode != 0 and os.strerror(errno.EIO) in dump.stderr
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        is_saved = all(os.pread(descriptor, 500, offset) == content[offset:offset + 500]
                       for offset in range(0, saved_size, 500))
    assert is_saved


def test_directory_with_an_incomplete_file_at_any_depth_cannot_be_renamed(machines):
    root = machines.paths[1]
    for name in ["new/step/ranks", "other", "linked/inner"]:
        (root / name).mkdir(parents=True)
    (root / "file").touch()
    for name in ["new/step/ranks/file", "linked/inner/file"]:
        os.link(root / "file", root / name)
    lose_write(machines, "file", 0, "lost")
    with expect_error(errno.EIO):
        os.link(root / "file", root / "other/file")
    (root / "file").unlink()
    for name in ["new", "new/step", "new/step/ranks", "linked", "linked/inner"]:
        with expect_error(errno.EIO):
            (root / name).rename(root / "latest")
    (root / "other").rename(root / "previous")
    (root / "new/step/ranks/file").unlink()
    (root / "new").rename(root / "latest")


@needs_root
def test_unidentified_process_cannot_read_an_incomplete_file(machines):
    (machines.paths[1] / "file").write_bytes(b"saved")
    lose_write(machines, "file", 5, "lost")
    path = machines.cluster.mount(launcher=NEW_PID_NAMESPACE).path / "file"
    for flags in [os.O_RDONLY, os.O_RDWR]:
        with expect_error(errno.EIO):
            os.open(path, flags)
    machines.cluster.run_command("accept-loss", "/file")
    assert path.read_bytes() == b"saved"


@pytest.mark.parametrize("source_name", ["directory/file", "directory"])
def test_rename_commits_the_writes_of_its_own_mount(machines, source_name):
    mount = machines.mounts[0]
    (mount.path / "directory").mkdir()
    start_script("""
        os.chdir(sys.argv[1])
        os.write(os.open("directory/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND), bytes(999))
        os.rename(sys.argv[2], "renamed")
        os.kill(int(sys.argv[3]), signal.SIGKILL)
    """, mount.path, source_name, mount.process.pid).wait(JOB_TIMEOUT_SECONDS)
    name = "renamed/file" if source_name == "directory" else "renamed"
    assert get_attributes(machines, name)["size"] == 999


def test_open_fortran_log_and_netcdf_file_are_visible_and_survive_the_mount(machines, tmp_path):
    flags = machines.run_command("nf-config", "--fflags", "--flibs").stdout.split()
    subprocess.run(["gfortran", Path(__file__).with_name("open_log.f90"), "-o", "open_log",
                    *[flag for flag in flags if flag.startswith(("-I", "-L", "-lnetcdf"))]],
                   cwd=tmp_path, check=True)
    job = machines.cluster.start_process([tmp_path / "open_log"], "open_log", text=True,
                                         cwd=machines.paths[0], stdin=subprocess.PIPE)

    def has_steps(steps):
        log = machines.run_command("cat", "job.log", mount_index=1, check=False).stdout
        dump = machines.run_command("ncdump", "history.nc", mount_index=1, check=False).stdout
        return (log == "".join(f"step {step}\n" for step in steps)
                and f"step = {', '.join(map(str, steps))} ;" in dump)

    for step in (1, 2, 3):
        print(step, file=job.stdin, flush=True)
        wait_until(lambda: has_steps(range(1, step + 1)), f"another mount reads step {step}", 60)
    assert job.poll() is None
    machines.mounts[0].process.kill()
    wait_for_lost_transaction(machines, "job.log")
    assert has_steps((1, 2, 3)) and not get_attributes(machines, "job.log")["is_incomplete"]


def test_rename_fails_while_a_stopped_mount_may_hold_writes(machines):
    source = """
        log = open(sys.argv[1], "wb", buffering=0)
        print(flush=True)
        sys.stdin.read()
    """
    writer = start_script(source, machines.paths[0] / "new", stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE)
    writer.stdout.readline()
    with pause_process(machines.mounts[0].process.pid), expect_error(errno.EIO):
        os.rename(machines.paths[1] / "new", machines.paths[1] / "checkpoint")
    writer.communicate()


@pytest.mark.parametrize("ending,expected_count", [
    ("os.kill(os.getpid(), signal.SIGKILL)", 1),
    ("ctypes.string_at(0)", 1),
    ("os._exit(0)", 0),
    ("os.execvp('true', ['true'])", 0),
    ("os.wait() if os.fork() else os.kill(os.getpid(), signal.SIGKILL); os._exit(0)", 0),
], ids=["killed", "crashed", "exited", "replaced", "killed_child"])
def test_killed_writer_keeps_its_writes_and_is_counted(cluster, ending, expected_count):
    path = cluster.mount().path / "file"
    start_script(f"""
        import resource, threading
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"half")
        threading.Thread(target=signal.pause, daemon=True).start()
        {ending}
    """, path).wait(JOB_TIMEOUT_SECONDS)
    wait_until(lambda: cluster.run_json_command("stat", "/file")["open_transaction_count"] == 0,
               "the handle is closed")
    assert cluster.run_json_command("stat", "/file")["lost_transaction_count"] == expected_count
    assert path.read_bytes() == b"half"
