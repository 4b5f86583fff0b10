"""B1, CO32, OP19: a metadata server from before a restore must not serve its old state.
Trigger: the machine of a standby hangs (SIGSTOP), so step 1 of the restore cannot stop it. After
the restore a file is saved. The standby resumes once the new journal is longer than the old one,
and later takes over. In the control it is restarted instead of resumed. With --running it keeps
running throughout.
Expected: the file that was saved after the restore.
Got: the standby appends the new journal's tail to its old state; the file's data is deleted."""
import glob
import os
import signal
import sys
import time

from harness import MIB, log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def get_journal_index(cluster):
    return cluster.get_json("metadata", "backup", f"{cluster.directory}/scratch.backup",
                            "--config", cluster.get_config_path("mds0"))["index"]


def check_file(cluster):
    cluster.set_operation_timeout("10s")
    active = cluster.get_status()["active_metadata_server"]
    standby = next(name for name in cluster.list_nodes("mds") if name != active)
    backup_path = cluster.take_backup()
    for index in range(20):
        require_success(cluster.run_cli("mkdir", f"/directory{index}"))
    is_running = "--running" in sys.argv
    if not is_running:
        cluster.kill_node(standby, signal.SIGSTOP)
    old_index = get_journal_index(cluster)
    cluster.restore_backup(backup_path, unreachable_nodes=[standby])
    cluster.start_nodes(active, *cluster.list_nodes("ds"))
    assert cluster.wait_for_fsck()
    content = cluster.put_file("/file", os.urandom(MIB))
    file_id = cluster.get_layout("/file")["file_id"]
    time.sleep(3)
    log_line("journal index", get_journal_index(cluster), "and before the restore", old_index)
    assert wait_until(lambda: get_journal_index(cluster) > old_index + 20, 120, 1) is not None
    if IS_CONTROL:
        cluster.kill_node(standby)
        cluster.start_nodes(standby)
    elif not is_running:
        cluster.kill_node(standby, signal.SIGCONT)
    # Stores the settings, as the active server does by itself every five minutes.
    cluster.run_cli("scrub")
    time.sleep(3)

    cluster.kill_node(active)
    time.sleep(8)
    log_line(cluster.format_status())
    difference = cluster.compare_file("/file", content)
    replica_count = len(glob.glob(f"{cluster.directory}/ds*/data/{file_id}-*.log"))
    return (difference is None, "the file that was saved after the restore",
            f"{difference or 'it'}, with {replica_count} replicas on the disks")


run_reproducer(check_file, "--data-servers", 2, "--metadata-servers", 2)
