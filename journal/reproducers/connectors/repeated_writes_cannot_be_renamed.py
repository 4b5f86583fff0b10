"""Promise: docs/library.md, Errors: "Open the file again and repeat the writes since the last
successful commit."
Trigger: a client commits the first half of a file, writes the second and is evicted. Its close
fails, and it follows that instruction.
The control also repeats the committed half.
Expected: the complete file replaces the old checkpoint, or leasefs_is_incomplete returns 1.
Got: the rename fails with EIO and leasefs_is_incomplete returns 0.
"""
import errno

from client_support import IS_CONTROL, run_reproducer, start_cluster
from harness import Library


def check_promise(stack, directory):
    cluster = start_cluster(stack, directory)
    library = Library(cluster.config)
    library.close_file(library.open_file("/state"))
    handle = library.open_file("/state.tmp")
    library.write_bytes(handle, b"head", 0)
    library.sync_file(handle)
    library.write_bytes(handle, b"tail", 4)
    assert (
        cluster.run_cli("evict", library.library.leasefs_get_client_id(library.client)).returncode
        == 0
    )
    assert library.library.leasefs_close(handle) == -errno.EIO
    handle = library.open_file("/state.tmp")
    if IS_CONTROL:
        library.write_bytes(handle, b"head", 0)
    library.write_bytes(handle, b"tail", 4)
    assert library.read_bytes(handle, 100, 0) == b"headtail"
    library.close_file(handle)
    is_incomplete = library.call_function("is_incomplete", library.client, b"/state.tmp")
    result = library.library.leasefs_rename(library.client, b"/state.tmp", b"/state")
    return (
        result == 0 or is_incomplete == 1,
        "rename result 0",
        f"{result}, and {is_incomplete} from leasefs_is_incomplete",
    )


run_reproducer(check_promise)
