"""Checks key policies and a hard quota through a failover, an upgrade, interrupted backups and
restores, and a new `server.key`. Needs LEASEFS_PREVIOUS_BUILD. --control leaves out the kills."""
import os
import shutil
import signal
import time

from harness import BINARY, MIB, format_result, log_line, wait_until
from restore_support import IS_CONTROL, require_success, run_reproducer

violations, contents = [], {}


def check_state(cluster, step, is_revoked):
    result = cluster.run_cli("ls", "--config", f"{cluster.directory}/user.toml", "/")
    is_correct = "revoked" in result.stderr if is_revoked else result.returncode == 0
    excess = cluster.run_cli("put", "-", "/project/excess", input="x" * 3 * MIB)
    differences = list(filter(None, (cluster.compare_file(*item) for item in contents.items())))
    log_line(step, format_result(result, 60), format_result(excess, 100), differences)
    if not is_correct or "quota" not in excess.stderr or differences:
        violations.append(step)


def run_with_failover(cluster, *arguments):
    name = cluster.get_status()["active_metadata_server"]
    process = cluster.spawn_cli(*arguments)
    if not IS_CONTROL:
        time.sleep(0.04)
        cluster.kill_node(name)
        cluster.start_nodes(name)
    assert process.wait(60) == 0, process.communicate()


def check_policies(cluster):
    require_success(cluster.run_cli("mkdir", "/project"))
    for path in "/project/a", "/project/b":
        contents[path] = cluster.put_file(path, os.urandom(4 * MIB))
    run_with_failover(cluster, "quota", "set", "--directory", "/project", "--bytes", "10M")
    run_with_failover(cluster, "key", "revoke", "client")
    backup_path = cluster.take_backup()
    cluster.binary = BINARY
    active_name = cluster.get_status()["active_metadata_server"]
    servers = sorted(cluster.list_nodes("mds"), key=active_name.__eq__) + cluster.list_nodes("ds")
    for name in cluster.list_nodes("etcd") + servers:
        cluster.stop_nodes(name)
        require_success(cluster.start_node(name))
        assert wait_until(cluster.is_healthy, 30) is not None
    check_state(cluster, "upgrade", True)
    for number, delay in enumerate([0.02, 0.04, 0.06, 0.08, 0.11, 0.15], start=1):
        is_revoked = number % 2 == 0
        run_with_failover(cluster, "key", "revoke" if is_revoked else "unrevoke", "client")
        cluster.stop_nodes(*servers, signal_number=signal.SIGKILL)
        for arguments, seconds in ((["backup", f"{cluster.directory}/later"], delay),
                                   (["restore", "--force", backup_path], 2 + delay)):
            process = cluster.spawn_cli("metadata", *arguments, "--config",
                                        f"{cluster.directory}/mds0/config.toml")
            time.sleep(seconds)
            if not IS_CONTROL:
                process.kill()
            log_line(arguments[0], process.wait())
        require_success(cluster.run_metadata_command("restore", "--force", "--number", number,
                                                     backup_path))
        cluster.start_nodes(*servers)
        assert cluster.wait_for_fsck()
        check_state(cluster, f"restore {number}", is_revoked)
    cluster.stop_cluster()
    require_success(cluster.run_cli("keygen", "--dir", f"{cluster.directory}/new-keys"))
    shutil.copytree(f"{cluster.directory}/new-keys", cluster.directory, dirs_exist_ok=True)
    require_success(cluster.start_cluster())
    check_state(cluster, "new server.key", True)  # Policies are by name.
    return not violations, "no violation", violations


run_reproducer(check_policies, "--data-servers", 3, "--metadata-servers", 2, previous_release=True)
