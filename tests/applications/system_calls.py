"""Utilities for scenarios."""

import contextlib
import ctypes
import os
import platform
import struct
import subprocess
import sys
import textwrap
import traceback


@contextlib.contextmanager
def open_descriptor(path, flags=os.O_RDWR | os.O_CREAT):
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def expect_error(*error_numbers):
    try:
        yield
    except OSError as error:
        assert error.errno in error_numbers, f"expected errno in {error_numbers}, got {error}"
    else:
        raise AssertionError(f"expected errno in {error_numbers}, got success")


def submit_aio_writes(descriptor, writes):
    """Passes (data, offset, RWF flags) tuples to one io_submit(), and returns their results.

    `data` is bytes or a ctypes array.
    """
    setup, destroy, submit, get_events = {
        "x86_64": (206, 207, 209, 208), "aarch64": (0, 1, 2, 4)}[platform.machine()]
    libc, context, count = ctypes.CDLL(None), ctypes.c_ulong(), ctypes.c_long(len(writes))
    buffers = [ctypes.create_string_buffer(data) if isinstance(data, bytes) else data
               for data, _, _ in writes]
    write_opcode = 1
    blocks = [ctypes.create_string_buffer(struct.pack(
        "QIIHhIQQq16x", 0, 0, flags, write_opcode, 0, descriptor, ctypes.addressof(buffer),
        len(data), offset)) for buffer, (data, offset, flags) in zip(buffers, writes)]
    addresses = (ctypes.c_void_p * len(writes))(*map(ctypes.addressof, blocks))
    events = (ctypes.c_int64 * (4 * len(writes)))()
    assert libc.syscall(setup, count, ctypes.byref(context)) == 0
    assert libc.syscall(submit, context, count, addresses) == len(writes)
    assert libc.syscall(get_events, context, count, count, events, None) == len(writes)
    libc.syscall(destroy, context)
    return events[2::4]


def fork_function(function, *arguments):
    """Runs `function` in a child, which ends with _exit(). Returns its process id."""
    if process_id := os.fork():
        return process_id
    try:
        function(*arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def wait_for_children(*process_ids):
    statuses = [os.waitpid(process_id, 0)[1] for process_id in process_ids]
    assert not any(statuses), f"wait statuses of the children: {statuses}"


def start_script(source, *arguments, **options):
    """Runs `source` in a new interpreter, with `arguments` in sys.argv."""
    prologue = "import ctypes, fcntl, os, signal, sys\n"
    return subprocess.Popen([sys.executable, "-c", prologue + textwrap.dedent(source),
                             *map(str, arguments)], **options)


def wait_for_scripts(*processes):
    statuses = [process.wait() for process in processes]
    assert not any(statuses), f"exit statuses of the scripts: {statuses}"
