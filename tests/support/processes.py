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


def is_process_running(pid):
    """A zombie counts as running until its last thread has released its files."""
    status = read_process_status(pid)
    return bool(status) and (status["State"][0] not in "ZX" or int(status["Threads"]) > 1)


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


@contextlib.contextmanager
def pause_process(pid, waits_for_stop=True):
    os.kill(pid, signal.SIGSTOP)
    try:
        if waits_for_stop:
            wait_until(lambda: is_process_stopped(pid), f"process {pid} stops")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def kill_processes(pids):
    """Sends SIGKILL to all of `pids` at once, and waits for their exit."""
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)), f"processes {pids} exit")
