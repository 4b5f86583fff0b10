"""`drain --wait` of a server with a failed disk fails after 5 s, if it only waits for `move_delay`.
With --control, both disks work."""
import os
import shutil
import time

from harness import MIB, Library, format_result
from operator_support import IS_CONTROL, run_reproducer


def check_drain(cluster):
    cluster.stop_nodes("ds0")
    cluster.write_option("ds0", "data_dir", ["data", "second"])
    cluster.start_nodes("ds0")
    assert cluster.wait_until_redundant()
    cluster.put_file("/file", os.urandom(12 * MIB), "--stripe-count", 12)
    if not IS_CONTROL:
        shutil.move(f"{cluster.directory}/ds0/second/identity", cluster.directory)
        time.sleep(4)
    assert cluster.wait_until_redundant()
    library = Library(cluster.config)
    library.write_bytes(library.open_file("/file"), b"record", 0)
    result = cluster.run_cli("drain", "ds0", "--wait")
    return result.returncode == 0, "success after move_delay", format_result(result, 130)


run_reproducer(check_drain, "--data-servers", 3, "--metadata-servers", 1, "--move-delay", "15s")
