"""Promise: Unchecked writes, "If a writer crashes or stops, its file replaces no other file";
docs/posix.md applies it to library clients.
Trigger: the data servers are paused for longer than operation_timeout after rank 0 has written its
part through the library.
They resume, rank 1 saves its part, and rank 0 is killed with the file open. No call has returned an
error.
Expected: the rename over the good checkpoint fails with EIO, as it does in the control, which has
no pause.
Got: it succeeds, and the first half of the checkpoint reads as zeros.
--timeout=120 uses the default operation_timeout. --close lets rank 0 close the file, which fails,
before it is killed.
"""
import errno
import os
import signal
import subprocess
import sys
import time

from client_support import IS_CONTROL, get_option, run_reproducer, start_cluster
from harness import MIB, Library, wait_until

PART_SIZE = MIB
WRITER = f"""
import sys
from harness import Library
library = Library(sys.argv[1])
handle = library.open_file("/state.tmp")
print(library.write_bytes(handle, b"N" * {PART_SIZE}, 0), flush=True)
input()
print(library.library.leasefs_close(handle), flush=True)
input()
"""


def check_promise(stack, directory):
    cluster, timeout = start_cluster(stack, directory), get_option("timeout", 5)
    config_path = f"{cluster.directory}/writer.toml"
    with open(config_path, "w") as file:
        file.write(open(cluster.config).read() + f'\noperation_timeout = "{timeout}s"\n')
    library = Library(cluster.config)

    def save_bytes(path, data, offset):
        handle = library.open_file(path)
        library.write_bytes(handle, data, offset)
        library.close_file(handle)

    save_bytes("/state", b"O" * 2 * PART_SIZE, 0)
    library.close_file(library.open_file("/state.tmp"))
    nodes = [] if IS_CONTROL else cluster.list_nodes("ds")
    try:
        for node in nodes:
            cluster.kill_node(node, signal.SIGSTOP)
        writer = subprocess.Popen(
            [sys.executable, "-c", WRITER, config_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        stack.callback(writer.kill)
        assert int(writer.stdout.readline()) == PART_SIZE
        time.sleep(timeout + 35 if nodes else 1)
    finally:
        for node in nodes:
            cluster.kill_node(node, signal.SIGCONT)
    save_bytes("/state.tmp", b"N" * PART_SIZE, PART_SIZE)
    if "--close" in sys.argv:
        print(file=writer.stdin, flush=True)
        print("close returned", writer.stdout.readline())
    writer.kill()
    assert (
        wait_until(
            lambda: '"open_transaction_count":0'
            in cluster.run_cli("stat", "--json", "/state.tmp").stdout.replace(" ", ""),
            60,
        )
        is not None
    )
    print(" ".join(cluster.run_cli("stat", "--json", "/state.tmp").stdout.split()))
    result = library.library.leasefs_rename(library.client, b"/state.tmp", b"/state")
    assert result in (0, -errno.EIO), result
    zero_count = library.read_bytes(
        library.open_file("/state", os.O_RDONLY), 2 * PART_SIZE, 0
    ).count(0)
    return (
        zero_count == 0,
        "a complete old or new checkpoint",
        f"rename result {result} and {zero_count} zero bytes",
    )


run_reproducer(check_promise)
