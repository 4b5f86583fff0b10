"""Polling and process utilities."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

CORE_COUNT = len(os.sched_getaffinity(0))


class WaitTimeoutError(Exception):
    """Is no AssertionError, so that an expected failure does not accept a timeout of its setup."""


def wait_until(get_value, description, timeout=120):
    """Returns the first true result of get_value(). Raises after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise WaitTimeoutError(f"timeout of {timeout} s while waiting until {description}")
        time.sleep(0.05)
    return value


def read_process_status(pid):
    """Returns the fields of /proc/PID/status; none if the process does not exist."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return {}
    return {name: value.strip() for name, value in (line.split(":", 1) for line in lines)}


def identify_process(pid):
    """Returns `pid` and the start time of its process, or None if that is not running.

    A pid alone does not suffice: concurrent tests use all 32,768 ids within 15 s. A zombie counts
    as running until its last thread has released its files.
    """
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    state, thread_count, start_time = fields[0], int(fields[17]), int(fields[19])
    return (pid, start_time) if state not in b"ZX" or thread_count > 1 else None


def is_process_running(identity):
    """`identity` is an earlier result of identify_process()."""
    return identity is not None and identify_process(identity[0]) == identity


def is_process_stopped(pid):
    """SIGSTOP is asynchronous. A thread in state D stops before it leaves the kernel."""
    states = {read_process_status(thread.name).get("State", "X")[0]
              for thread in Path(f"/proc/{pid}/task").glob("*")}
    return not states & {"R", "S"}


def get_resident_bytes(pid):
    return int(read_process_status(pid)["VmRSS"].split()[0]) * 1024


def list_child_processes(pid):
    return [int(child) for child in subprocess.run(
        ["pgrep", "--parent", str(pid)], capture_output=True).stdout.split()]


def stop_process(pid):
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: is_process_stopped(pid), f"process {pid} stops")


@contextlib.contextmanager
def pause_process(pid, waits_for_stop=True):
    try:
        if waits_for_stop:
            stop_process(pid)
        else:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def kill_processes(pids, signal_number=signal.SIGKILL):
    """Sends `signal_number` to all of `pids` at once, and waits for their exit."""
    identities = [identify_process(pid) for pid in pids]
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
    wait_until(lambda: not any(map(is_process_running, identities)),
               f"processes {pids} exit after {signal_number.name}")
