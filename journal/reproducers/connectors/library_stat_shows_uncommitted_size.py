"""Promises: B3 and P3, only a truncate lowers the size; B4 and P4, no other handle sees uncommitted
writes.
Trigger: a handle extends a file without a commit, the client asks for the size by path and through
a read-only handle, and is then evicted.
The control commits before it asks.
Expected: no size that was reported is taken back.
Got: leasefs_stat and the other handle's leasefs_fstat report 4100 bytes, and then 4.
"""
import ctypes
import os

from client_support import IS_CONTROL, run_reproducer, start_cluster
from harness import Library, format_result


def check_promise(stack, directory):
    cluster = start_cluster(stack, directory)
    library = Library(cluster.config)
    writer = library.open_file("/file")
    library.write_bytes(writer, b"head", 0)
    library.sync_file(writer)
    library.write_bytes(writer, b"x" * 4096, 4)
    if IS_CONTROL:
        library.sync_file(writer)
    reader = library.open_file("/file", os.O_RDONLY)

    def get_size(function, *arguments):
        attributes = (ctypes.c_uint64 * 8)()
        library.call_function(function, *arguments, attributes)
        return attributes[1]

    def get_sizes():
        return get_size("stat", library.client, b"/file"), get_size("fstat", reader)

    sizes = get_sizes()
    result = cluster.run_cli("evict", library.library.leasefs_get_client_id(library.client))
    assert result.returncode == 0, format_result(result)
    return get_sizes() == sizes, f"the earlier sizes {sizes}", get_sizes()


run_reproducer(check_promise)
