"""OP10, OP13: after `drain --wait` and a stop, `remove` forgets the server.
Trigger: a job opens an existing empty file for writing right after the drained server has stopped.
In the control it opens the file 2 s later.
Expected: `remove` succeeds.
Got: "data server ds0 is not drained"."""
import time

from harness import Library, format_result
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def check_removal(cluster):
    cluster.put_file("/file", b"")
    library = Library(cluster.config)
    require_success(cluster.run_cli("drain", "ds0", "--wait"))
    cluster.kill_node("ds0")
    time.sleep(2 if IS_CONTROL else 0.02)
    library.open_file("/file")
    result = cluster.run_cli("remove", "ds0")
    return result.returncode == 0, "exit status 0", format_result(result)


run_reproducer(check_removal, "--data-servers", 4, "--metadata-servers", 1, "--lease", "2s")
