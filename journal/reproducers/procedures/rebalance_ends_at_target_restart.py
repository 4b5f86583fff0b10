"""`rebalance --wait` succeeds, and the rebalance ends for good, if the new server reboots.
With --control, the new server keeps running."""
import os
import signal
import time

from harness import MIB, log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer


def check_rebalance(cluster):
    contents = {f"/f{index}": cluster.put_file(f"/f{index}", os.urandom(8 * MIB))
                for index in range(16)}
    cluster.start_nodes("ds4")
    assert wait_until(lambda: len(cluster.get_status()["data_servers"]) == 5, 20) is not None
    assert cluster.wait_until_redundant()
    process = cluster.spawn_cli("rebalance", "--wait", "--json", "--rate", "8M")
    time.sleep(1)
    assert process.poll() is None
    if not IS_CONTROL:
        cluster.kill_node("ds4", signal.SIGKILL)
        time.sleep(int(os.environ.get("OUTAGE_SECONDS", 45)))
        log_line("exit status before the restart:", process.poll())
        cluster.start_nodes("ds4")
    log_line(process.communicate(timeout=90)[0][-200:])
    assert cluster.wait_until_redundant()
    time.sleep(10)
    assert not any(cluster.compare_file(*item) for item in contents.items())
    status = cluster.get_status()
    sizes = [server["logical_bytes"] // MIB for server in status["data_servers"]]
    return (process.returncode != 0 or min(sizes) > max(sizes) / 2, "even usage or an error",
            f"exit status {process.returncode}, {sizes} MiB, "
            f"is_rebalancing {status['is_rebalancing']}")


run_reproducer(check_rebalance, "--data-servers", 4)
