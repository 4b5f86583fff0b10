"""Shared code of the scripts on lost checkpoints."""
import contextlib
import json
import os
import signal
import socket
import time

import mount_support
from harness import wait_until

OLD_CONTENT = b"old checkpoint"


def get_attributes(testbed, name):
    return json.loads(testbed.cluster.run_cli("stat", "--json", f"/{name}").stdout)


def signal_mount(testbed, mount, signal_number):
    os.kill(testbed.daemons[mount].pid, signal_number)


def wait_for_abort(testbed, name, abort_count=1):
    assert wait_until(
        lambda: get_attributes(testbed, name)["lost_transaction_count"] >= abort_count, 30
    ) is not None, f"{name} has fewer than {abort_count} lost transactions"


def get_outcome(function, *arguments):
    """Returns "ok", or the text of the OSError."""
    try:
        function(*arguments)
    except OSError as error:
        return error.strerror
    return "ok"


def start_writer(testbed, path, function):
    """Calls function(descriptor) in a child, which then stops. Returns its process id."""
    def run_writer():
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
        resources = function(descriptor)
        os.kill(os.getpid(), signal.SIGSTOP)
        del resources
        get_outcome(os.close, descriptor)

    process_id = testbed.fork_function(run_writer)
    assert os.WIFSTOPPED(os.waitpid(process_id, os.WUNTRACED)[1])
    return process_id


def finish_writer(testbed, process_id):
    os.kill(process_id, signal.SIGCONT)
    assert testbed.wait_for_child(process_id) == 0


def interrupt_writer(testbed, mount, name, offset, data, signal_number):
    """Signals `mount` after an uncommitted write, and waits for the end of its lease."""
    abort_count = 1
    if os.path.exists(f"{mount}/{name}"):
        abort_count += get_attributes(testbed, name)["lost_transaction_count"]

    def write_bytes(descriptor):
        os.pwrite(descriptor, data, offset)
        signal_mount(testbed, mount, signal_number)

    process_id = start_writer(testbed, f"{mount}/{name}", write_bytes)
    wait_for_abort(testbed, name, abort_count)
    return process_id


class HoldingProxy(mount_support.DelayProxy):
    """Holds requests or replies back, as TCP does during a partition."""
    holds_requests = holds_replies = closes_held_connections = False
    request_delay = 0

    def send_chunks(self, destination, chunks):
        is_reply = destination.getsockname()[1] == self.port
        with contextlib.suppress(OSError):
            for due_time, data in iter(chunks.get, None):
                due_time += 0 if is_reply else self.request_delay
                time.sleep(max(0, due_time - time.monotonic()))
                was_held = False
                while self.holds_replies if is_reply else self.holds_requests:
                    was_held = True
                    time.sleep(0.005)
                if was_held and self.closes_held_connections:
                    break
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)


def add_partitionable_mount(testbed):
    """Returns the path of a new mount, and its HoldingProxy to the metadata server."""
    mount_support.DelayProxy = HoldingProxy
    return testbed.add_proxied_mount()
