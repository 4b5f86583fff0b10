"""OP16, OP6: a data server with the name of a running one exits.
Trigger: the machine of ds0 fails and is replaced by one with the same name and an empty directory.
The old machine is repaired, and its service is refused and restarted, as by the shipped unit. The
metadata server restarts, up to ten times. The operator then turns the old machine off.
In the control the metadata server does not restart.
Expected: the old machine is refused each time, and the running server has every file.
Got: the old machine takes the name. The replacement later resumes it without the newer files."""
import os
import time

from harness import MIB, log_line
from operator_support import IS_CONTROL, run_reproducer


def check_name(cluster):
    old_address = cluster.read_option("ds0", "listen_address")
    host = old_address.split(":")[0]
    cluster.kill_node("ds0")
    command = ["data-server", "--config", cluster.get_config_path("ds0")]
    cluster.spawn_server(
        "replacement", *command, "--data-dir", f"{cluster.directory}/replacement",
        "--listen-address", f"{host}:19001", "--metrics-address", f"{host}:19002")
    time.sleep(3)
    assert cluster.wait_until_redundant() and cluster.get_server("ds0")["address"] != old_address
    assert cluster.spawn_server("old", *command).wait(20) != 0
    for attempt in range(1, 11):
        if not IS_CONTROL:
            cluster.stop_nodes("mds0")
        process = cluster.spawn_server("old", *command)
        time.sleep(0.1 * attempt)
        cluster.start_nodes("mds0")
        assert cluster.wait_until_redundant()
        time.sleep(2)
        if cluster.get_server("ds0")["address"] == old_address:
            break
        assert process.wait(20) != 0
    else:
        return True, "a refusal each time", "that"
    cluster.put_file("/file", os.urandom(8 * MIB))
    time.sleep(3)  # Until the metadata server has dropped the commit records.
    process.terminate()
    time.sleep(12)
    log_line(cluster.format_status())
    return (False, "a refusal each time",
            f"the name at restart {attempt}; afterwards is_redundant is {cluster.is_redundant()} "
            f"and the exit status of fsck is {cluster.run_cli('fsck').returncode}")


run_reproducer(check_name, "--data-servers", 3, "--metadata-servers", 1)
