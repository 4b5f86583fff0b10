"""`status` permits the next disk's replacement while returned writes have only one copy.
Four files of 4,096 stripes are open. Each server in turn loses one of its two disks, as in
"Remove a disk" of docs/disks.md. --control uses 64 stripes."""
import os
import time

from harness import MIB, Library, log_line
from operator_support import IS_CONTROL, run_reproducer


def restart_servers(cluster, directories):
    for name in cluster.list_nodes("ds"):
        cluster.stop_nodes(name)
        cluster.write_option(name, "data_dir", directories)
        cluster.start_nodes(name)
        time.sleep(2)
        assert cluster.wait_until_redundant(120)
        log_line(name, "is up, and degraded_stripe_count is 0")


def check_status(cluster):
    cluster.set_operation_timeout("30s")
    restart_servers(cluster, ["data", "second"])
    library, content, handles = Library(cluster.config), os.urandom(64 * MIB), {}
    for path in (f"/f{index}" for index in range(4)):
        cluster.put_file(path, b"", "--stripe-count", 64 if IS_CONTROL else 4096)
        handles[path] = library.open_file(path)
        library.write_bytes(handles[path], content, 0)
    time.sleep(3)
    restart_servers(cluster, ["data"])
    errors = []
    for path, handle in handles.items():
        try:
            library.close_file(handle)
            assert cluster.compare_file(path, content) is None
        except OSError as error:
            errors.append(f"{path}: {error}")
    return not errors, "no error", errors


run_reproducer(check_status, "--data-servers", 2, "--metadata-servers", 1)
