"""With a trash, `fsck` does not pass after step 5 of the restore, and stripes stay degraded.
One trash entry expires between the backup and the restore. --control turns the trash off."""
import json
import os
import re
import time

from harness import MIB, format_result, log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success


def check_restore(cluster):
    require_success(cluster.run_cli("mkdir", "/run"))
    if not IS_CONTROL:
        require_success(cluster.run_cli("trash", "set", "/run", "--retention", "3s"))
    for path in "/run/checkpoint", "/run/checkpoint", "/run/output":
        cluster.put_file(path, os.urandom(MIB))
    backup_path = cluster.take_backup()
    require_success(cluster.run_cli("rm", "/run/output"))
    assert wait_until(lambda: not cluster.get_json("trash", "list", "/")["entries"], 30) is not None
    time.sleep(2)
    cluster.restore_backup(backup_path)
    cluster.start_nodes(*cluster.list_nodes("ds"), *cluster.list_nodes("mds"))
    assert wait_until(lambda: all(server["state"] == "up" for server
                                  in cluster.get_status()["data_servers"]), 30) is not None
    for _ in range(2):  # `rm` moves a file to the trash.
        for problem in json.loads(cluster.run_cli("fsck", "--json").stdout)["problems"]:
            entry = re.fullmatch(r"(.*) \(trash entry (\d+)\)", problem["subject"])
            command = (("trash", "purge", "--id", entry[2], entry[1]) if entry
                       else ("rm", problem["subject"]))
            log_line(problem, format_result(cluster.run_cli(*command)))
    result = cluster.run_cli("fsck", "--json")
    return (result.returncode == 0, "fsck passes",
            f"{json.loads(result.stdout)['problems']}; "
            f"degraded_stripe_count {cluster.get_status()['degraded_stripe_count']}")


run_reproducer(check_restore, "--data-servers", 3, "--metadata-servers", 1)
