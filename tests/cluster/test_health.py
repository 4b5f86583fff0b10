"""The verdict of `leasefs status`, its exit status and the gauges, through real faults."""

import re
import struct

import pytest

from applications.evictions import resume_mount, stop_and_evict_mount
from applications.interpreter import execute_line, execute_successfully, start_interpreter
from cluster.test_data_server_failures import corrupt_bytes
from cluster.workloads import MIB, generate_bytes
from support.cluster import parse_json_output
from support.loop_disk import LoopDisk, has_loop_devices
from support.metrics import fetch_metrics_page
from support.processes import wait_until

EXIT_STATUSES = {"ok": 0, "warning": 1, "error": 2}
# These depend on the disk and the load of the machine that runs the test.
MACHINE_KINDS = {"data_server_nearly_full", "data_server_impaired"}
FLAGS_OFFSET = 140
LOST_BYTES_FLAG = 2


def wait_for_problems(cluster, *expected_kinds):
    """Returns the status once it and the gauges show exactly `expected_kinds`."""
    def get_matching_status():
        result = cluster.run_command("status", "--check", "--json", check=False)
        status = parse_json_output(result.stdout)
        severities = [EXIT_STATUSES[problem["severity"]] for problem in status["problems"]]
        assert result.returncode == EXIT_STATUSES[status["health"]] == max(severities, default=0)
        kinds = {problem["kind"] for problem in status["problems"]}
        if kinds - MACHINE_KINDS != set(expected_kinds):
            return None
        page = fetch_metrics_page(cluster, status["active_metadata_server"])
        gauge_kinds = re.findall(r'(?m)^leasefs_metadata_problems{kind="(\w+)".* 1$', page)
        has_health = f"\nleasefs_metadata_health {result.returncode}\n" in page
        return set(gauge_kinds) == kinds and has_health and status

    return wait_until(get_matching_status, f"the problems are {expected_kinds}")


def list_states(rows):
    return sorted(row["state"] for row in rows)


def test_health_follows_standbys_and_etcd_members(cluster):
    cluster.wait_for_status(lambda status: len(status["metadata_servers"]) == 3,
                            "each metadata server has reported")
    status = wait_for_problems(cluster)
    assert list_states(status["metadata_servers"]) == ["active", "standby", "standby"]
    version = cluster.run_command("--version").stdout.split()[1]
    servers = status["metadata_servers"] + status["data_servers"]
    assert {row["version"] for row in servers} == {version}
    assert status["capacity_bytes"] == sum(row["capacity_bytes"] for row in status["data_servers"])
    assert cluster.run_command("status").stdout.startswith("health: ")

    standbys = [row["name"] for row in status["metadata_servers"] if row["state"] == "standby"]
    cluster.kill_nodes(*standbys)
    wait_for_problems(cluster, "no_standby", "metadata_server_down")
    cluster.start_node(standbys[0])
    wait_for_problems(cluster, "metadata_server_down")
    config = ("--config", cluster.directory / "mds0/config.toml")
    cluster.run_command("metadata", "forget", standbys[1], *config)
    wait_for_problems(cluster)
    result = cluster.run_command("metadata", "forget", "mds9", *config, check=False)
    assert "no metadata server is named mds9" in result.stderr

    cluster.kill_nodes("etcd0")
    wait_until(
        lambda: list_states(wait_for_problems(cluster, "etcd_member_impaired")["etcd_members"])
        == ["down", "follower", "leader"], "the other members have a leader")


def list_problem_kinds(cluster):
    return {problem["kind"] for problem in cluster.get_status()["problems"]} - MACHINE_KINDS


def wait_for_log_headers(cluster, flags):
    """Waits until each replica of /damaged is sealed with `flags`; see docs/design/formats.md."""
    file_id = cluster.run_json_command("layout", "/damaged")["file_id"]

    def is_sealed(node):
        header = (cluster.get_disk_path(node) / f"{file_id}-0.log").read_bytes()
        stored_flags, stored_bytes = struct.unpack_from("<IQ", header, FLAGS_OFFSET)
        return stored_flags == flags and stored_bytes >= MIB

    wait_until(lambda: all(map(is_sealed, cluster.list_nodes("ds"))), f"the flags are {flags}")


def find_etcd_follower(status):
    return f"etcd{[member['state'] for member in status['etcd_members']].index('follower')}"


def test_first_status_after_an_exit_shows_it(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=2)
    status = wait_for_problems(cluster)
    cluster.kill_nodes(status["metadata_servers"][1]["name"])
    assert list_problem_kinds(cluster) == {"no_standby", "metadata_server_down"}
    cluster.kill_nodes(find_etcd_follower(status))
    assert "etcd_member_impaired" in list_problem_kinds(cluster)


def test_standby_with_another_encryption_is_down(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=2, encryption="tls")
    standby = wait_for_problems(cluster)["metadata_servers"][1]["name"]
    cluster.reconfigure_node(standby, encryption="none")
    cluster.wait_for_status(lambda status: "encryption" in str(status["problems"]),
                            "a problem names the cause", timeout=30)
    assert list_problem_kinds(cluster) == {"no_standby", "metadata_server_down"}


@pytest.mark.skipif(not has_loop_devices(), reason="needs root and loop devices")
@pytest.mark.etcd_disk
def test_etcd_member_with_a_hung_disk_is_impaired(start_cluster, work_directory, request):
    cluster = start_cluster(data_servers=2)
    node = find_etcd_follower(wait_for_problems(cluster))
    cluster.wipe_disk(node)
    disk = LoopDisk(work_directory / "image", cluster.get_disk_path(node), 600 * MIB)
    request.addfinalizer(disk.remove)
    cluster.start_node(node)
    cluster.wait_until_etcd_is_healthy()
    wait_for_problems(cluster)
    with disk.freeze():
        cluster.run_command("mkdir", "/directory")
        status = wait_for_problems(cluster, "etcd_member_impaired")
        assert status["etcd_members"][int(node.removeprefix("etcd"))]["state"] == "down"
    wait_for_problems(cluster)


def test_status_counts_only_the_incomplete_files_that_fsck_lists(start_cluster):
    cluster = start_cluster(data_servers=2)
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    cluster.run_command("put", "-", "/state.tmp", input="saved")
    mount = cluster.mount()
    with start_interpreter(mount.path / "state.tmp") as writer:
        execute_successfully(writer, "os.pwrite(descriptor, b'lost', 0)")
        stop_and_evict_mount(cluster, mount)
        resume_mount(mount)
        assert execute_line(writer, "os.fsync(descriptor)") == "EIO"
    wait_for_problems(cluster, "incomplete_files")
    assert "/state.tmp" in cluster.run_command("fsck", check=False).stdout
    cluster.run_command("rm", "/state.tmp")
    assert list_problem_kinds(cluster) == set()
    cluster.run_command("fsck")
    cluster.run_command("undelete", "/state.tmp")
    assert list_problem_kinds(cluster) == {"incomplete_files"}


def test_lost_bytes_are_reported_until_they_are_overwritten(start_cluster):
    cluster = start_cluster(data_servers=2)
    client, data, nodes = cluster.start_client(), generate_bytes(MIB), cluster.list_nodes("ds")
    for path, content in (("/damaged", data), ("/intact", b"intact")):
        client.write_file(path, content, striping={"stripe_count": 1})
    wait_for_log_headers(cluster, flags=0)
    corrupt_bytes(cluster, nodes, data[5000:5032])
    cluster.run_command("scrub")
    for _ in range(2):
        assert wait_for_problems(cluster, "lost_bytes")["health"] == "error"
        result = cluster.run_command("fsck", "--json", check=False)
        problems = parse_json_output(result.stdout)["problems"]
        assert result.returncode == 1 and {row["subject"] for row in problems} == {"/damaged"}
        wait_for_log_headers(cluster, LOST_BYTES_FLAG)
        cluster.kill_nodes(*nodes)
        cluster.start_nodes(nodes)
    client.write_file("/damaged", data)
    wait_for_problems(cluster)
    cluster.run_command("fsck")


def test_health_follows_data_servers_and_backups(start_cluster, work_directory):
    cluster = start_cluster(data_servers=2)
    (work_directory / "file").write_text("content")
    cluster.run_command("put", work_directory / "file", "/file")
    assert wait_for_problems(cluster)["backup_age_s"] is None
    cluster.run_command("metadata", "backup", work_directory / "backup", "--config",
                        cluster.directory / "mds0/config.toml")
    cluster.wait_for_status(lambda status: status["backup_age_s"] is not None, "a backup is known")

    cluster.kill_nodes("ds0")
    assert wait_for_problems(cluster, "data_server_down", "degraded_stripes")["health"] == "warning"
    cluster.kill_nodes("ds1")
    status = wait_for_problems(cluster, "data_server_down", "degraded_stripes", "no_data_server",
                               "unreadable_stripes")
    assert status["health"] == "error"


def test_check_reports_an_error_if_it_gets_no_status(cluster, work_directory):
    result = cluster.run_command("status", "--check", "--config", work_directory / "missing.toml",
                                 check=False)
    assert result.returncode == 2
    assert result.stdout.startswith("health: error\n") and "missing.toml" in result.stdout
