"""Step 5 of the restore removes intact files: `fsck` lists them exactly as it lists deleted ones.
After the backup, ds0 and ds1 are each drained and undrained, as for a change of their disks.
After the restore, the replicas are copied back to them, which must take over 3 s; raise
FILE_COUNT for faster disks. --control leaves out the drains."""
import json
import os
import time

from harness import MIB, log_line, wait_until
from operator_support import IS_CONTROL, run_reproducer
from restore_support import require_success

FILE_COUNT = int(os.environ.get("FILE_COUNT", 96))


def are_all_servers_up(cluster):
    return [server["state"] for server in cluster.get_status()["data_servers"]] == ["up"] * 4


def check_restore(cluster):
    content = os.urandom(32 * MIB)
    paths = [f"/f{index}" for index in range(FILE_COUNT)]
    for path in paths + ["/deleted"]:
        cluster.put_file(path, path.encode() + content)
    cluster.start_nodes("ds2")
    cluster.start_nodes("ds3")
    assert wait_until(lambda: are_all_servers_up(cluster), 30) is not None
    time.sleep(2)
    backup_path = cluster.take_backup()
    require_success(cluster.run_cli("rm", "/deleted"))
    if not IS_CONTROL:
        for name in "ds0", "ds1":
            require_success(cluster.run_cli("drain", name, "--wait"))
        for name in "ds0", "ds1":
            require_success(cluster.run_cli("undrain", name))
    time.sleep(3)
    require_success(cluster.run_cli("fsck"))

    cluster.restore_backup(backup_path)
    cluster.start_nodes(*cluster.list_nodes("ds"), *cluster.list_nodes("mds"))
    assert wait_until(lambda: are_all_servers_up(cluster), 60) is not None
    problems = json.loads(cluster.run_cli("fsck", "--json").stdout)["problems"]
    lost = {item["subject"]: item for item in problems
            if "no data server has its data" in item["description"]
            or "0 of 2 replicas" in item["description"]}
    log_line("deleted file:", lost.pop("/deleted"))
    log_line("intact files:", list(lost.values())[:2])
    assert not any(cluster.compare_file(path, path.encode() + content) for path in paths)
    return (not lost, "only /deleted without replicas",
            f"also {len(lost)} of {FILE_COUNT} files whose bytes are all readable")


run_reproducer(check_restore, "--data-servers", 2, "--metadata-servers", 1)
