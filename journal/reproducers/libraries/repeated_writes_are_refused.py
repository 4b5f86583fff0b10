"""A rank repeats its writes after EIO, as docs/library.md says, and must then be able to replace
the checkpoint. The control has no `stat`, which commits a part of those writes."""
import contextlib
import sys

from library_support import (IS_CONTROL, call_library, connect_client, get_size, open_file,
                             start_cluster, use_file, write_bytes)

ROW_COUNT, FIELD_SIZE = 300, 1000


def write_column(file, index):
    for row in range(ROW_COUNT):
        write_bytes(file, b"N" * FIELD_SIZE, (3 * row + index) * FIELD_SIZE)


with start_cluster() as cluster:
    observer = cluster.start_client()
    observer.write_file("/state", b"old")
    client, other_client = connect_client(cluster.config_path), connect_client(cluster.config_path)
    with use_file(other_client, "/state.tmp") as other_file:
        write_column(file := open_file(client, "/state.tmp"), 0)
        if not IS_CONTROL:
            get_size("stat", client, "/state.tmp")
        write_column(file, 1)
        cluster.run_command("evict", call_library("get_client_id", client))
        with contextlib.suppress(OSError):
            call_library("close", file)
            sys.exit(2)
        write_column(other_file, 2)
    for _ in range(2):
        with use_file(client, "/state.tmp") as file:
            write_column(file, 0)
            write_column(file, 1)
    assert observer.read_file("/state.tmp") == b"N" * 3 * ROW_COUNT * FIELD_SIZE
    try:
        call_library("rename", client, "/state.tmp", "/state")
    except OSError as error:
        sys.exit(str(error))
