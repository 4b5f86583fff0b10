"""Calls that follow a write on another machine."""

import ctypes
import os
import time

from applications.system_calls import open_descriptor

LIBC = ctypes.CDLL(None)  # The os module would repeat a write that fails with EINTR.


def test_modification_time_outlasts_the_commit_of_an_earlier_write(cluster):
    path, other_path = cluster.mount().path / "file", cluster.mount().path / "file"
    path.touch()
    for time_ns in range(10**18, 10**18 + 5):
        with open_descriptor(other_path) as writer:
            os.write(writer, b"chunk")
            os.utime(path, ns=(time_ns, time_ns))
        assert path.stat().st_mtime_ns == time_ns


def test_append_of_a_new_descriptor_continues_no_earlier_call(cluster):
    """The kernel's size is outdated, so an append begins where the previous one has ended."""
    path, other_path = cluster.mount().path / "log", cluster.mount().path / "log"
    line, round_count = b"x" * 300, 200
    path.touch()
    with open_descriptor(path, os.O_RDONLY):
        for _ in range(round_count):
            with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as log:
                os.write(log, line)
            time.sleep(0.005)  # The next handle may get the address of the released one.
            with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as log:
                with open_descriptor(other_path, os.O_WRONLY | os.O_APPEND) as other_log:
                    os.write(other_log, line)
                assert LIBC.write(log, line, len(line)) == len(line)
    assert path.stat().st_size == 3 * round_count * len(line)
