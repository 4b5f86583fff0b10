"""A restore does not wait for servers that were drained in the backup and undrained later.
While two of them have yet to start, `fsck` passes and a saved file reads zeros.
--control takes the backup after the undrain."""
import os
import time

from harness import MIB, log_line
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def check_restore(cluster):
    cluster.set_operation_timeout("15s")
    head = cluster.put_file("/file", os.urandom(MIB), "--stripe-count", 2)
    stripes = cluster.get_layout("/file")["stripes"]
    late_names = stripes[1]["servers"]
    assert not set(late_names) & set(stripes[0]["servers"])
    for name in late_names:
        require_success(cluster.run_cli("drain", name, "--wait"))
    backup_path = cluster.take_backup()
    for name in late_names:
        require_success(cluster.run_cli("undrain", name))
    if IS_CONTROL:
        backup_path = cluster.take_backup()
    content = head + cluster.write_range("/file", MIB, os.urandom(2 * MIB))
    time.sleep(2)
    cluster.restore_backup(backup_path)
    cluster.start_nodes("mds0", *stripes[0]["servers"])
    has_passed = cluster.wait_for_fsck(15)
    log_line(cluster.format_status())
    difference = cluster.compare_file("/file", content) or "the bytes"
    return (not difference.startswith("wrong data"), "the bytes or an error",
            f"{difference}; fsck {'passes' if has_passed else 'fails'}")


run_reproducer(check_restore, "--data-servers", 4, "--metadata-servers", 1)
