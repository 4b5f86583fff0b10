"""Promise: docs/posix.md, Unreported losses: "A rename first has the file's writers on all machines
commit".
Trigger: a library client writes a file, renames it over the good one while it is open, and is
evicted. In the control another client renames it.
Expected: the old or the new bytes. Got: an empty file.
"""
import os

from client_support import IS_CONTROL, run_reproducer, start_cluster
from harness import Library


def check_promise(stack, directory):
    cluster = start_cluster(stack, directory)
    writer, other = Library(cluster.config), Library(cluster.config)
    handle = writer.open_file("/state")
    writer.write_bytes(handle, b"old", 0)
    writer.close_file(handle)
    writer.write_bytes(writer.open_file("/state.tmp"), b"new", 0)
    renamer = other if IS_CONTROL else writer
    renamer.call_function("rename", renamer.client, b"/state.tmp", b"/state")
    assert (
        cluster.run_cli("evict", writer.library.leasefs_get_client_id(writer.client)).returncode
        == 0
    )
    data = other.read_bytes(other.open_file("/state", os.O_RDONLY), 100, 0)
    return data in (b"old", b"new"), "the old or the new bytes", data


run_reproducer(check_promise)
