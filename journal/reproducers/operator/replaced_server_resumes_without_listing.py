"""OP6, OP16, CO30: `status` is exact, and a server with an old disk catches up before it answers.
Trigger: the machine of ds0 hangs (SIGSTOP) and is replaced by one with the same name and an empty
directory. The old process resumes and is refused, but keeps running. The replacement then fails.
In the control, the old process is restarted instead of resumed.
Expected: files survive the replacement of ds1's disk once `degraded_stripe_count` is 0.
Got: the old process counts as a mirror of the files that it never stored, and they are lost."""
import os
import shutil
import signal
import time

from harness import MIB, log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer


def check_files(cluster):
    cluster.set_operation_timeout("8s")
    old_address = cluster.read_option("ds0", "listen_address")
    host = old_address.split(":")[0]
    cluster.kill_node("ds0", signal.SIGSTOP)
    assert wait_until(lambda: cluster.get_server("ds0")["state"] == "down", 20) is not None
    replacement = cluster.spawn_server(
        "replacement", "data-server", "--config", cluster.get_config_path("ds0"),
        "--data-dir", f"{cluster.directory}/replacement", "--listen-address", f"{host}:19001",
        "--metrics-address", f"{host}:19002")
    assert cluster.wait_until_redundant()
    if IS_CONTROL:
        cluster.kill_node("ds0")
    else:
        cluster.kill_node("ds0", signal.SIGCONT)
    files = {f"/file{i}": cluster.put_file(f"/file{i}", os.urandom(4 * MIB)) for i in range(4)}
    time.sleep(3)
    assert cluster.get_server("ds0")["address"] != old_address
    assert cluster.wait_for_fsck()

    replacement.kill()
    replacement.wait()
    if IS_CONTROL:
        cluster.start_nodes("ds0")
    time.sleep(25)  # Two periods of the background listing.
    assert cluster.wait_until_redundant()
    log_line(cluster.format_status())
    log_line("fsck exit status:", cluster.run_cli("fsck").returncode,
             "scrub exit status:", cluster.run_cli("scrub", "--wait").returncode)

    cluster.stop_nodes("ds1")
    shutil.rmtree(f"{cluster.directory}/ds1/data")
    cluster.start_nodes("ds1")
    cluster.wait_until_redundant(15)
    errors = [error for path in files if (error := cluster.compare_file(path, files[path]))]
    return not errors, "4 readable files", f"{len(errors)} unreadable {errors[:1]}"


run_reproducer(check_files, "--data-servers", 3, "--metadata-servers", 1)
