"""Signals end calls that wait for stopped servers, and disturb no other call."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from applications.interpreter import (execute_successfully, read_result, send_line,
                                      start_interpreter)
from applications.system_calls import fork_function, open_descriptor
from support.processes import is_process_stopped, pause_process, wait_until

EXIT_TIMEOUT = 15
# Longer than the time after which the mount ends an interrupted call.
OBSERVATION_DURATION = 1.5
CATCH_SIGINT = "signal.signal(signal.SIGINT, lambda *_: None)"


@contextlib.contextmanager
def pause_servers(cluster, *kinds):
    """Signals all before it waits for any, because a mount commits idle writes after 0.6 s."""
    pids = [cluster.get_pid(node) for kind in kinds for node in cluster.list_nodes(kind)]
    with contextlib.ExitStack() as pauses:
        for pid in pids:
            pauses.enter_context(pause_process(pid, waits_for_stop=False))
        wait_until(lambda: all(map(is_process_stopped, pids)), f"processes {pids} stop")
        yield


def wait_until_blocked(process):
    """Waits until the mount has left one request of `process` unanswered for 0.2 s."""
    def is_blocked():
        directory = Path(f"/proc/{process.pid}")
        status = (directory / "status").read_text()  # Counts the context switches.
        time.sleep(0.2)
        return (status == (directory / "status").read_text()
                and any(name in (directory / "wchan").read_text() for name in ["request", "fuse"]))

    wait_until(is_blocked, f"{process.args[-1]} waits for the mount")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(lease="60s")  # Outlasts the pauses.


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT, signal.SIGQUIT],
                         ids=lambda number: number.name)
@pytest.mark.parametrize("kind", ["mds", "ds"])
def test_signal_ends_blocked_commands(cluster, work_directory, kind, signal_number):
    """dd catches SIGINT, closes its output and raises the signal again."""
    path = cluster.mount().path
    (path / "input").write_bytes(os.urandom(8 << 20))
    commands = [["cat", path / "input"],
                ["dd", "if=/dev/urandom", "bs=1M", "count=2", "conv=fsync", f"of={path}/small"],
                ["dd", "if=/dev/urandom", "bs=1M", "count=1024", f"of={path}/large"]]
    if kind == "mds":
        commands += [["ls", path], ["df", path], ["mkdir", path / "directory"]]
    with pause_servers(cluster, kind):
        for command in commands:
            process = subprocess.Popen(
                ["env", "--default-signal", "prlimit", "--core=0", *command], cwd=work_directory,
                stdout=subprocess.DEVNULL)
            wait_until_blocked(process)
            process.send_signal(signal_number)
            assert process.wait(EXIT_TIMEOUT) in (-signal_number, 1), command
    assert len((path / "input").read_bytes()) == 8 << 20


@pytest.mark.parametrize("call", ["os.fsync(descriptor)", "os.close(descriptor)",
                                  "fcntl.flock(descriptor, fcntl.LOCK_UN)"])
def test_killed_process_keeps_its_writes_and_releases_its_locks(cluster, call):
    path, other_path = [cluster.mount().path for _ in range(2)]
    with start_interpreter(path / "file") as interpreter:
        execute_successfully(
            interpreter, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
            "others = [os.open(f'{sys.argv[1]}{index}', os.O_WRONLY | os.O_CREAT) "
            "for index in range(50)]",
            "for number in [descriptor, *others]: os.write(number, b'acknowledged')")
        with pause_servers(cluster, "mds", "ds"):
            send_line(interpreter, call)
            wait_until_blocked(interpreter)
            interpreter.kill()
            assert interpreter.wait(EXIT_TIMEOUT) == -signal.SIGKILL
    with open_descriptor(other_path / "file") as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    for name in ["file", *(f"file{index}" for index in range(50))]:
        with open_descriptor(other_path / name) as descriptor:
            assert os.read(descriptor, 100) == b"acknowledged"


@pytest.mark.parametrize("call, expected_error", [
    ("call_libc('fsync', descriptor)", "EINTR"),
    # Programs take EINTR from close() for success.
    ("call_libc('close', descriptor)", "ETIMEDOUT"),
    ("call_libc('access', sys.argv[1].encode(), 0)", "EINTR"),
    ("call_libc('rename', sys.argv[1].encode(), sys.argv[1].encode() + b'2')", "EINTR"),
    ("call_libc('fcntl', descriptor, fcntl.F_SETLKW, bytes(32))", "ETIMEDOUT"),
], ids=["fsync", "close", "lookup", "rename", "lock"])
def test_caught_signal_gives_an_error_and_loses_no_write(cluster, call, expected_error):
    path, other_path = [cluster.mount().path / "file" for _ in range(2)]
    with start_interpreter(path) as interpreter:
        execute_successfully(interpreter, CATCH_SIGINT, "os.write(descriptor, b'acknowledged')")
        with pause_servers(cluster, "mds", "ds"):
            send_line(interpreter, call)
            wait_until_blocked(interpreter)
            interpreter.send_signal(signal.SIGINT)
            assert read_result(interpreter) == expected_error
    with open_descriptor(other_path, os.O_RDWR) as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        assert os.read(descriptor, 100) == b"acknowledged"


def test_exit_after_an_interrupted_call_does_not_wait(cluster):
    path = cluster.mount().path / "file"
    with start_interpreter(path) as interpreter:
        execute_successfully(interpreter, "signal.signal(signal.SIGTERM, lambda *_: os._exit(3))",
                             "os.write(descriptor, b'acknowledged')")
        with pause_servers(cluster, "mds", "ds"):
            send_line(interpreter, "os.fsync(descriptor)")
            wait_until_blocked(interpreter)
            interpreter.terminate()
            assert interpreter.wait(EXIT_TIMEOUT) == 3
    assert path.read_bytes() == b"acknowledged"


def test_ranks_that_wait_for_the_lock_of_one_inode_can_be_killed(cluster):
    path, rank_count = cluster.mount().path / "file", 64

    def sync_file(descriptor):
        os.fsync(descriptor)
        signal.pause()

    with open_descriptor(path) as descriptor:
        os.write(descriptor, b"acknowledged")
        with pause_servers(cluster, "mds", "ds"):
            process_ids = [fork_function(sync_file, descriptor) for _ in range(rank_count)]
            time.sleep(OBSERVATION_DURATION)
            for process_id in reversed(process_ids):
                os.kill(process_id, signal.SIGKILL)
            deadline = time.monotonic() + EXIT_TIMEOUT
            for process_id in process_ids:
                assert os.waitpid(process_id, 0)[1] == signal.SIGKILL
            assert time.monotonic() < deadline, "the ranks outlived EXIT_TIMEOUT"
    assert path.read_bytes() == b"acknowledged"


def test_change_that_was_sent_does_not_report_eintr(cluster):
    path = cluster.mount().path / "file"
    with start_interpreter(path) as interpreter:
        execute_successfully(interpreter, CATCH_SIGINT)
        with pause_servers(cluster, "mds"):
            send_line(interpreter, "call_libc('ftruncate', descriptor, ctypes.c_long(7))")
            wait_until_blocked(interpreter)
            interpreter.send_signal(signal.SIGINT)
            assert read_result(interpreter) == "ETIMEDOUT"
        wait_until(lambda: path.stat().st_size == 7, "the truncate takes effect")


def test_interrupted_write_does_not_take_effect_later(cluster):
    mount, other_mount = cluster.mount(), cluster.mount()
    with (open_descriptor(mount.path / "file", os.O_RDONLY | os.O_CREAT) as reader,
          start_interpreter(mount.path / "file") as interpreter,
          open_descriptor(other_mount.path / "file", os.O_WRONLY | os.O_APPEND) as appender):
        execute_successfully(interpreter, CATCH_SIGINT)
        os.write(appender, b"saved")  # Takes the exclusive layout.
        with pause_process(other_mount.process.pid):
            send_line(interpreter, "call_libc('pwrite', descriptor, b'stale', 5, ctypes.c_long(0))")
            wait_until_blocked(interpreter)
            interpreter.send_signal(signal.SIGINT)
            assert read_result(interpreter) == "EINTR"
        # A change of attributes waits until the handler of the interrupted write has ended.
        execute_successfully(interpreter, "os.utime(descriptor)", "os.close(descriptor)")
        assert os.read(reader, 10) == b"saved"


def test_timers_and_notifications_do_not_end_a_blocked_call(cluster):
    path = cluster.mount().path / "file"
    with start_interpreter(path) as interpreter:
        execute_successfully(
            interpreter, "os.write(descriptor, b'data')",
            "for name in ['ALRM', 'CHLD', 'USR1']: "
            "signal.signal(getattr(signal, 'SIG' + name), lambda *_: None)",
            "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])")
        for ending in ["resume", "kill"]:
            with pause_servers(cluster, "mds", "ds"):
                send_line(interpreter, "call_libc('fsync', descriptor)")
                wait_until_blocked(interpreter)
                for name in ["ALRM", "CHLD", "USR1", "TERM", "WINCH", "TSTP", "CONT"]:
                    interpreter.send_signal(getattr(signal, f"SIG{name}"))
                time.sleep(OBSERVATION_DURATION)
                if ending == "kill":  # The kernel reports only the first signal of a call.
                    interpreter.kill()
                    assert interpreter.wait(EXIT_TIMEOUT) == -signal.SIGKILL
            if ending == "resume":
                assert read_result(interpreter) == "ok"
                execute_successfully(interpreter, "os.write(descriptor, b'more')")


def test_frequent_signals_cause_no_error(cluster):
    path = cluster.mount().path / "file"
    with start_interpreter(path) as interpreter:
        execute_successfully(
            interpreter, "signal.signal(signal.SIGALRM, lambda *_: None)",
            "signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)",
            "name = sys.argv[1].encode(); data = b'a' * (1 << 20)",
            "for _ in range(50): call_libc('write', descriptor, data, len(data)); "
            "call_libc('fsync', descriptor); call_libc('mkdir', name + b'.d', 0o755); "
            "call_libc('rmdir', name + b'.d')",
            "call_libc('close', descriptor)", "signal.setitimer(signal.ITIMER_REAL, 0)")
    assert path.read_bytes() == b"a" * (50 << 20)


def test_normal_exit_waits_for_the_commit(cluster):
    path, other_path = [cluster.mount().path / "file" for _ in range(2)]
    with start_interpreter(path) as interpreter:
        execute_successfully(interpreter, "os.write(descriptor, b'data')")
        with pause_servers(cluster, "mds"):
            send_line(interpreter, "os._exit(0)")
            with pytest.raises(subprocess.TimeoutExpired):
                interpreter.wait(OBSERVATION_DURATION)
    assert other_path.read_bytes() == b"data"


def save_open_files(interpreter: subprocess.Popen) -> None:
    """Leaves the descriptors of /file0 to /file19 in the interpreter's variable `numbers`."""
    execute_successfully(
        interpreter, "numbers = [os.open(f'{sys.argv[1]}{index}', os.O_WRONLY | os.O_CREAT) "
        "for index in range(20)]", "for number in numbers: os.write(number, b'saved')",
        "for number in numbers: os.fsync(number)")


@pytest.mark.parametrize("kinds", [["ds"], ["ds", "mds"]], ids="-".join)
def test_successful_exit_waits_until_its_writes_are_saved(cluster, kinds):
    path = cluster.mount(config_path=cluster.write_client_config(operation_timeout="3s")).path
    with start_interpreter(path / "file") as interpreter:
        save_open_files(interpreter)
        with pause_servers(cluster, "ds"):
            execute_successfully(interpreter, "for number in numbers: os.write(number, b' too')")
            with pause_servers(cluster, *kinds[1:]):
                send_line(interpreter, "os._exit(0)")
                time.sleep(12)
                assert interpreter.poll() is None
        assert interpreter.wait(60) == 0
    client = cluster.start_client()
    assert [client.read_file(f"/file{index}") for index in range(20)] == [b"saved too"] * 20


def test_failing_exit_during_a_long_outage_ends_before_the_commit(cluster):
    config_path = cluster.write_client_config(operation_timeout="24s")
    path = cluster.mount(config_path=config_path).path
    with start_interpreter(path / "file") as interpreter:
        execute_successfully(
            interpreter, "for index in range(20): os.write(os.open(f'{sys.argv[1]}{index}', "
            "os.O_WRONLY | os.O_CREAT), b'acknowledged')")
        with pause_servers(cluster, "mds", "ds"):
            send_line(interpreter, "os.write(4, b'!'); os._exit(3)")
            assert interpreter.wait(20) == 3
    assert [(path / f"file{index}").read_bytes() for index in range(20)] == [
        b"acknowledged!", *[b"acknowledged"] * 19]
