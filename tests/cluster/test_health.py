"""The verdict of `leasefs status`, its exit status and the gauges, through real faults."""

import re

from support.cluster import parse_json_output
from support.metrics import fetch_metrics_page
from support.processes import wait_until

EXIT_STATUSES = {"ok": 0, "warning": 1, "error": 2}
# These depend on the disk and the load of the machine that runs the test.
MACHINE_KINDS = {"data_server_nearly_full", "data_server_impaired"}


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
