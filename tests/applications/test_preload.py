"""What is particular to libleasefs_preload.so."""

import contextlib
import errno
import fcntl
import os
import re
import signal
import subprocess
import time

import pytest

from applications.system_calls import expect_error, start_script, wait_for_scripts
from support.build import BINARY, PRELOAD_LIBRARY, REPOSITORY
from support.processes import pause_process

# Executes each input line, and answers with "ok" or the name of the errno.
INTERPRETER = """
import errno
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
libc = ctypes.CDLL(None, use_errno=True)
def write_with_stdio(descriptor, text):
    if libc.dprintf(descriptor, b"%s", text) < 0:
        raise OSError(ctypes.get_errno(), "dprintf")
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


def make_environment(**variables):
    return {**os.environ, "LD_PRELOAD": str(PRELOAD_LIBRARY), **variables}


def start_interpreter(path, inherited_descriptors=(), **variables):
    return start_script(INTERPRETER, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                        pass_fds=inherited_descriptors, env=make_environment(**variables))


def execute_line(interpreter, line):
    print(line, file=interpreter.stdin, flush=True)
    return interpreter.stdout.readline().strip()


def test_exports_only_libc_functions():
    def list_symbols(path):
        output = subprocess.check_output(["nm", "--dynamic", "--defined-only", path], text=True)
        return {line.split()[-1].split("@")[0] for line in output.splitlines()}

    libc_path = subprocess.check_output(["cc", "-print-file-name=libc.so.6"], text=True).strip()
    symbols = list_symbols(PRELOAD_LIBRARY)
    assert symbols <= list_symbols(libc_path)
    export_list = (REPOSITORY / "src/preload/exports.map").read_text()
    assert symbols == set(re.findall(r"(\w+);", export_list))


def test_busy_file_bypasses_the_mount(cluster):
    mount = cluster.mount()
    with start_interpreter(mount.path / "file") as interpreter:
        assert execute_line(interpreter, "os.write(descriptor, b'small')") == "ok"
        assert cluster.get_status()["client_count"] == 1
        assert execute_line(interpreter, "os.write(descriptor, bytes(4 << 20))") == "ok"
        assert cluster.get_status()["client_count"] == 2
        for call in ["other = os.open(sys.argv[1] + '2', os.O_WRONLY | os.O_CREAT)",
                     "os.write(other, bytes(256 << 10))"]:
            assert execute_line(interpreter, call) == "ok"
        with pause_process(mount.process.pid):
            for call in ["os.write(other, b'x')", "os.write(descriptor, b'dir')",
                         "os.pwritev(descriptor, [b'ect'], -1)",
                         "assert os.preadv(descriptor, [bytearray(9)], 0) == 9"]:
                assert execute_line(interpreter, call) == "ok"
    assert cluster.get_status()["client_count"] == 1
    assert (mount.path / "file").read_bytes() == b"small" + bytes(4 << 20) + b"direct"


def test_bypassed_writes_are_not_visible_before_earlier_ones(cluster):
    mount = cluster.mount()
    other_path = cluster.mount().path / "file"
    other_path.write_bytes(bytes(16 << 20))
    with open(other_path, "r+b"), start_interpreter(mount.path / "file") as interpreter:
        for call in ["os.pwrite(descriptor, b'first', 5 << 20)",
                     "os.pwrite(descriptor, b'a' * (4 << 20), 0)", "os.fstat(descriptor)",
                     "os.pwrite(descriptor, b'last', 8 << 20)",
                     "os.pread(descriptor, 4, 8 << 20)"]:  # Commits what it overlaps.
            assert execute_line(interpreter, call) == "ok"
        with pause_process(mount.process.pid):
            assert execute_line(interpreter, "os.pwrite(descriptor, b'direct', 0)") == "ok"
        content = other_path.read_bytes()
        assert content[8 << 20:].startswith(b"last")
        assert content[5 << 20:].startswith(b"first")
        assert content.count(b"a", 6, 4 << 20) == (4 << 20) - 6  # It reached the threshold.


# Each list writes "abc" to the open file description of `descriptor`, by more than one path.
MIXED_WRITES = {
    "stdio_last": ["os.write(descriptor, b'ab')", "write_with_stdio(descriptor, b'c')"],
    "stdio_between": ["os.write(descriptor, b'a')", "write_with_stdio(descriptor, b'b')",
                      "os.write(descriptor, b'c')"],
    "other_description": ["other = os.open(sys.argv[1], os.O_RDWR); os.pwrite(other, b'.', 3)",
                          "write_with_stdio(descriptor, b'ab')", "os.write(descriptor, b'c')"],
    "duplicate": ["os.write(descriptor, b'a')", "os.write(os.dup(descriptor), b'b')",
                  "write_with_stdio(descriptor, b'c')"],
}


@pytest.mark.parametrize("calls", MIXED_WRITES.values(), ids=MIXED_WRITES)
@pytest.mark.parametrize("killed_client", ["process", "mount"])
def test_crash_loses_only_a_suffix_of_mixed_writes(start_cluster, calls, killed_client):
    cluster = start_cluster(lease="3s")
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    other_path.write_bytes(b"....")
    with start_interpreter(mount.path / "file", LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        for call in calls:
            assert execute_line(interpreter, call) == "ok"
        victim = interpreter if killed_client == "process" else mount.process
        victim.kill()
        victim.wait()
    # The other client has committed its writes at the exit of the process.
    assert other_path.read_bytes() in [b"....", b"a...", b"ab..", b"abc."]


@pytest.mark.parametrize("first_call", ["pass", "os.write(descriptor, b'first')"],
                         ids=["unused", "delegated"])
@pytest.mark.parametrize("lock_function", ["lockf", "flock"])
def test_process_that_lost_its_lock_cannot_overwrite(start_cluster, first_call, lock_function):
    cluster = start_cluster(lease="3s")
    mount, other_path = cluster.mount(), cluster.mount().path / "file"
    with start_interpreter(mount.path / "file", LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        for call in [first_call, f"fcntl.{lock_function}(descriptor, fcntl.LOCK_EX)"]:
            assert execute_line(interpreter, call) == "ok"
        with pause_process(mount.process.pid), open(other_path, "r+b") as other:
            getattr(fcntl, lock_function)(other, fcntl.LOCK_EX)
            other.write(b"saved")
        calls = ["os.pwrite(descriptor, b'stale', 0)", "os.fsync(descriptor)"] * 2
        results = [execute_line(interpreter, call) for call in calls]
    assert other_path.read_bytes() == b"saved"
    # The mount may buffer the first write before it learns that its lease has ended.
    assert results[1:] == ["EIO"] * 3


def test_descriptor_with_repeated_stdio_writes_stays_on_fuse(cluster):
    path, other_path = [cluster.mount().path / "file" for _ in range(2)]
    mixed_write = "os.write(descriptor, b'a'); write_with_stdio(descriptor, b'b')"
    with start_interpreter(path, LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        assert execute_line(interpreter, f"for _ in range(100): {mixed_write}") == "ok"
        committed = other_path.read_bytes()
        assert (b"ab" * 3).startswith(committed)
    assert other_path.read_bytes() == b"ab" * 100


def test_concurrent_threads_mix_stdio_and_bypassed_writes(cluster):
    directory = cluster.mount().path
    script = start_script("""
        from concurrent.futures import ThreadPoolExecutor
        dprintf = ctypes.CDLL(None).dprintf
        def write_repeatedly(write, text):
            for _ in range(100):
                assert write(descriptor, text) == 1
        for index in range(30):
            descriptor = os.open(f"{sys.argv[1]}/{index}", os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, b".")
            with ThreadPoolExecutor(3) as executor:
                list(executor.map(write_repeatedly, [os.write, os.write, dprintf],
                                  [b"a", b"b", b"c"]))
            os.close(descriptor)
        """, directory, env=make_environment(LEASEFS_PRELOAD_THRESHOLD="0"))
    wait_for_scripts(script)
    for path in directory.iterdir():
        assert bytes(sorted(path.read_bytes())) == b"." + b"a" * 100 + b"b" * 100 + b"c" * 100


def test_often_synchronized_file_bypasses_the_mount(cluster):
    path = cluster.mount().path / "file"
    with start_interpreter(path) as interpreter:
        for client_count in [1] * 8 + [2]:
            line = "os.write(descriptor, b'x'); os.fsync(descriptor)"
            assert execute_line(interpreter, line) == "ok"
            assert cluster.get_status()["client_count"] == client_count
    assert path.read_bytes() == b"x" * 9


def test_signal_handler_may_use_a_delegated_descriptor(cluster):
    path = cluster.mount().path / "file"
    script = start_script("""
        # The handler is fsync(), whose argument is the signal number.
        descriptor = os.dup2(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), signal.SIGALRM)
        libc = ctypes.CDLL(None)
        libc.signal(signal.SIGALRM, libc.fsync)
        data = b"a" * (1 << 20)
        for _ in range(20):
            signal.setitimer(signal.ITIMER_REAL, 50e-6)
            os.write(descriptor, data)
        os.close(descriptor)
        """, path, env=make_environment(LEASEFS_PRELOAD_THRESHOLD="0"))
    wait_for_scripts(script)
    assert path.read_bytes() == b"a" * (20 << 20)


@pytest.mark.parametrize("setup, is_fatal", [
    ("pass", True),
    ("signal.signal(signal.SIGTERM, lambda *_: None)", False),
    ("signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])", False),
], ids=["default", "handled", "blocked"])
def test_only_a_fatal_signal_ends_a_stalled_call(cluster, setup, is_fatal):
    path = cluster.mount().path / "file"
    with start_interpreter(path, LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        for line in [setup, "os.write(descriptor, b'saved')", "os.fsync(descriptor)"]:
            assert execute_line(interpreter, line) == "ok"
        with contextlib.ExitStack() as pauses:
            for pid_path in cluster.directory.glob("ds*/pid"):
                pauses.enter_context(pause_process(int(pid_path.read_text())))
            line = "print('started', flush=True); os.pread(descriptor, 5, 0)"
            assert execute_line(interpreter, line) == "started"
            time.sleep(0.2)
            interpreter.terminate()
            if is_fatal:
                assert interpreter.wait(30) == -signal.SIGTERM
                return
            time.sleep(0.5)
        assert interpreter.stdout.readline() == "ok\n"


def test_personal_configuration_must_name_the_same_cluster(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    path = cluster.mount().path / "file"
    (other_cluster.mount().path / "file").write_bytes(b"other")
    personal_path = cluster.config_path.with_name("personal.toml")
    for config_path, client_count in [(other_cluster.config_path, 1), (personal_path, 2)]:
        with start_interpreter(path, LEASEFS_PRELOAD_THRESHOLD="0",
                               LEASEFS_CONFIG=str(config_path)) as interpreter:
            cluster.config_path.rename(personal_path)
            assert execute_line(interpreter, f"os.write(descriptor, b'{client_count}')") == "ok"
            personal_path.rename(cluster.config_path)
            assert cluster.get_status()["client_count"] == client_count
            assert other_cluster.get_status()["client_count"] == 1
        assert path.read_text() == str(client_count)


def test_leasefs_program_runs_preloaded(cluster):
    mount = cluster.mount()
    data = os.urandom(5 << 20)
    (mount.path / "source").write_bytes(data)
    subprocess.run([BINARY, "put", mount.path / "source", "/copy"], check=True,
                   env={**cluster.environment, "LD_PRELOAD": str(PRELOAD_LIBRARY)})
    assert (mount.path / "copy").read_bytes() == data


@pytest.mark.parametrize("first_call", [
    "os.fsync(descriptor)", "os.close(os.dup(descriptor))", "os.ftruncate(descriptor, 9)",
    "write_with_stdio(descriptor, b'more')"])
def test_expired_process_gets_errors_and_continues(start_cluster, first_call):
    cluster = start_cluster(lease="3s")
    path = cluster.mount().path / "file"
    with start_interpreter(path, LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        assert execute_line(interpreter, "os.write(descriptor, b'a'); os.fsync(descriptor)") == "ok"
        assert execute_line(interpreter, "os.write(descriptor, b'lost')") == "ok"
        with pause_process(interpreter.pid):
            cluster.wait_for_status(lambda status: status["client_count"] == 1, "the lease expires")
        for call in [first_call, "os.write(descriptor, b'more')",
                     "fcntl.lockf(descriptor, fcntl.LOCK_UN)", "os.close(descriptor)"]:
            assert execute_line(interpreter, call) == "EIO", call
        assert path.read_bytes() == b"a"
        assert execute_line(interpreter, "open(sys.argv[1], 'w').write('new lease')") == "ok"
    assert path.read_bytes() == b"new lease"


def test_stopped_process_delays_reads_only_until_its_lease_expires(start_cluster):
    path = start_cluster(lease="3s").mount().path / "file"
    with start_interpreter(path, LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        assert execute_line(interpreter, "os.write(descriptor, b'a'); os.fsync(descriptor)") == "ok"
        with pause_process(interpreter.pid):
            assert subprocess.check_output(["cat", *[path] * 30], timeout=60) == b"a" * 30
        # It had nothing to lose.
        assert execute_line(interpreter, "os.write(descriptor, b'b'); os.close(descriptor)") == "ok"
    assert path.read_bytes() == b"ab"


def test_read_waits_for_the_writes_of_a_briefly_stopped_process(cluster):
    path = cluster.mount().path / "file"
    with start_interpreter(path, LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        assert execute_line(interpreter, "os.write(descriptor, b'data')") == "ok"
        with pause_process(interpreter.pid):
            reader = subprocess.Popen(["cat", path], stdout=subprocess.PIPE)
            with pytest.raises(subprocess.TimeoutExpired):
                reader.wait(2)
        assert reader.communicate()[0] == b"data"


def test_killed_process_fails_the_shared_descriptor(start_cluster):
    path = start_cluster(lease="3s").mount().path / "file"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    with start_interpreter(path, [descriptor], LEASEFS_PRELOAD_THRESHOLD="0") as interpreter:
        for line in [f"os.write({descriptor}, b'a')", f"os.fsync({descriptor})",
                     f"os.write({descriptor}, b'lost')"]:
            assert execute_line(interpreter, line) == "ok"
        interpreter.kill()
    with expect_error(errno.EIO):
        os.close(descriptor)
    assert path.read_bytes() == b"a"
    path.write_bytes(b"next")
    assert path.read_bytes() == b"next"
