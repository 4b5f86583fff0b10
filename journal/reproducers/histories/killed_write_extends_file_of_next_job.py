"""The rest of a killed process's write lands in the file after the next job has saved it.

Default settings. A mount is partitioned from the data servers for a few seconds, so that dd blocks
in a write; dd is killed and reaped. The next job then rewrites the file on another mount, with
O_TRUNC. --control ends the partition before that job starts. --same-mount runs both jobs on one
mount, and --pause stops the data servers in place of the partition. --one-server partitions it
from only one server.
"""
import contextlib
import os
import signal
import sys
import time

from histories_support import IS_CONTROL, run_check, start_cluster
from support.processes import wait_until

SAVED_CONTENT = b"result of the next job\n"


@contextlib.contextmanager
def pause_data_servers(cluster):
    for node in cluster.list_nodes("ds"):
        cluster.pause_node(node)
    try:
        yield
    finally:
        for node in cluster.list_nodes("ds"):
            os.kill(cluster.get_pid(node), signal.SIGCONT)


def run_jobs(cluster, index):
    """Returns the final content of a file that a killed job and then the next job have written."""
    name = f"file{index}"
    first_path = cluster.mount(name=f"killed{index}").path / name
    path = first_path if "--same-mount" in sys.argv else cluster.mount().path / name
    command = ["sh", "-c", 'printf %s "$1" > "$0" && sync "$0"', path, SAVED_CONTENT.decode()]
    prefix = "ds0" if "--one-server" in sys.argv else "ds"
    with (pause_data_servers(cluster) if "--pause" in sys.argv
          else cluster.partition_from_group(f"killed{index}", prefix)):
        writer = cluster.start_process(
            ["dd", "if=/dev/urandom", f"of={first_path}", "bs=1000000", "count=300"], "job")
        time.sleep(0.7)
        writer.kill()
        assert writer.wait(10) == -signal.SIGKILL, "dd was not blocked"
        if not IS_CONTROL:
            next_job = cluster.start_process(command, "job")
        time.sleep(0.5)
    if IS_CONTROL:
        wait_for_release(cluster, name)
        next_job = cluster.start_process(command, "job")
    assert next_job.wait(60) == 0, "the next job failed"
    wait_for_release(cluster, name)
    return cluster.start_client().read_file(f"/{name}")


def wait_for_release(cluster, name):
    wait_until(lambda: cluster.run_json_command("stat", f"/{name}")["open_transaction_count"] == 0,
               f"{name} has no writer")


def find_violations():
    with start_cluster(metadata_servers=1) as cluster:
        contents = [run_jobs(cluster, index) for index in range(5)]
    return [f"expected {len(SAVED_CONTENT)} bytes, got {len(content)}: {content[:23]}, zeros and "
            f"{len(content[23:].lstrip(bytes(1)))} bytes of the killed job"
            for content in contents if content != SAVED_CONTENT]


if __name__ == "__main__":
    run_check(find_violations)
