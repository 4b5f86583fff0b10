"""`drain --wait` neither ends nor names a reason while a target of its copies is in maintenance.
--rebalance runs `rebalance --wait` onto a new server, with an old one in maintenance.
With --control, the server in maintenance keeps running."""
import os
import sys
import time

from harness import MIB, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def check_drain(cluster):
    for index in range(6):
        cluster.put_file(f"/f{index}", os.urandom(8 * MIB))
    for name in "ds2", "ds3":
        cluster.start_nodes(name)
    assert wait_until(lambda: len(cluster.get_status()["data_servers"]) == 4, 20) is not None
    assert cluster.wait_until_redundant()
    command, name = (["rebalance"], "ds1") if "--rebalance" in sys.argv else (["drain", "ds0"],
                                                                              "ds3")
    process = cluster.spawn_cli(*command, "--wait", "--rate", "4M")
    time.sleep(1)
    require_success(cluster.run_cli("maintenance", name, "--duration", "1h"))
    if not IS_CONTROL:
        cluster.stop_nodes(name)
    seconds = wait_until(lambda: process.poll() is not None, 60)
    process.kill()
    return (seconds is not None, "an end or an error within 60 s",
            f"an end after {seconds} s; {process.communicate()[0][-120:]!r}; "
            f"{cluster.format_status()}")


run_reproducer(check_drain, "--data-servers", 2, "--metadata-servers", 1)
