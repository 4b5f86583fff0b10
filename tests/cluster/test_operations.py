"""Drain, rebalance, restarts and inspection."""

import random
import re
import signal
import time

from cluster.restores import finish_restore, recover_known_files
from cluster.workloads import MIB, Checkpoint, ExpectedFiles
from support.cluster import get_server_status
from support.metrics import fetch_metrics
from support.processes import wait_until


def assert_drained(files, node):
    """The server's disk is no longer needed, even after the loss of another one."""
    assert get_server_status(files.cluster.get_status(), node)["state"] == "drained"
    files.cluster.wipe_disk(node)
    # The status would also count the stripes of a disk that is too busy to be verified in 0.5 s.
    for path in files.contents:
        for stripe in files.cluster.run_json_command("layout", path)["stripes"]:
            assert node not in stripe["servers"] and stripe["states"].count("in_sync") >= 2
    files.verify_without_each_server()


def test_drain_during_a_checkpoint(start_cluster):
    cluster = start_cluster(move_delay="1s")
    files = ExpectedFiles(cluster).write_files()
    with Checkpoint(files):
        cluster.run_command("drain", "ds1", "--wait")
    wait_until(lambda: cluster.get_disk_usage("ds1") < MIB, "the drained disk is empty")
    assert_drained(files, "ds1")


def test_overwrites_during_a_migration_are_kept(cluster):
    files = ExpectedFiles(cluster).write_files(count=2, size=24 * MIB)
    drain = cluster.start_command("drain", "ds1", "--wait", "--rate=2M")
    overwrite_count = 0
    while drain.poll() is None:
        files.write_range(f"/file{overwrite_count % 2}", random.randrange(24 * MIB), 20000)
        overwrite_count += 1
    assert drain.returncode == 0 and overwrite_count >= 3
    assert_drained(files, "ds1")


def test_operator_commands_that_start_during_an_outage_wait_for_the_takeover(cluster):
    """The outage outlasts the 10 s after which `status` fails."""
    nodes = cluster.list_nodes("mds")
    cluster.kill_nodes(*nodes)
    commands = [cluster.start_command(*arguments) for arguments in (
        ["rebalance", "--wait"], ["scrub", "--wait"], ["undrain", "ds0"],
        ["maintenance", "ds1", "--duration", "0s"])]
    assert "no active metadata server" in cluster.run_command("status", check=False).stderr
    time.sleep(2)
    cluster.start_nodes(nodes)
    assert [command.wait(60) for command in commands] == [0] * len(commands)


def test_drain_resumes_after_a_failover(cluster):
    files = ExpectedFiles(cluster).write_files()
    cluster.run_command("drain", "ds1", "--rate=1M")
    assert get_server_status(cluster.get_status(), "ds1")["state"] == "draining"
    cluster.kill_nodes(cluster.get_active_metadata_server())
    cluster.wait_for_server_state("ds1", "drained")
    assert_drained(files, "ds1")


def test_drain_without_room_says_so_and_never_reports_done(start_cluster):
    cluster = start_cluster(data_servers=2)
    files = ExpectedFiles(cluster).write_files(count=2)
    cluster.run_command("drain", "ds1", check=False)
    cluster.wait_for_status(lambda status: get_server_status(status, "ds1")["problem"],
                            "the status names the problem")
    time.sleep(2)
    assert get_server_status(cluster.get_status(), "ds1")["state"] == "draining"
    files.verify_files()
    cluster.start_node("ds2")
    cluster.wait_for_server_state("ds1", "drained")
    assert_drained(files, "ds1")


def test_undrained_server_receives_new_files(cluster):
    cluster.run_command("drain", "ds1", "--wait")
    files = ExpectedFiles(cluster).write_files(count=1)
    assert cluster.get_disk_usage("ds1") < MIB
    cluster.run_command("undrain", "ds1")
    files.write_range("/new", 0, 16 * MIB)
    assert cluster.get_disk_usage("ds1") > MIB
    files.verify_files()


def test_rebalance_fills_added_servers(cluster):
    files = ExpectedFiles(cluster).write_files(count=12)
    cluster.start_nodes(["ds4", "ds5"])
    cluster.wait_until_healthy()
    with Checkpoint(files):
        cluster.run_command("rebalance", "--wait")

    def is_balanced(status):
        sizes = [server["used_bytes"] for server in status["data_servers"]]
        return min(sizes) > 0.4 * max(sizes)

    cluster.wait_for_status(is_balanced, "the usage is even")
    files.verify_without_each_server()


def test_waiting_drain_ends_if_its_limit_is_lifted_and_the_server_removed(start_cluster):
    cluster = start_cluster(data_servers=3, metadata_servers=1)
    ExpectedFiles(cluster).write_files(count=2, size=8 * MIB)
    drain = cluster.start_command("drain", "ds0", "--rate", "1K", "--wait")
    cluster.wait_for_server_state("ds0", "draining")
    drain.send_signal(signal.SIGSTOP)
    cluster.run_command("drain", "ds0", "--rate", "0", "--wait", timeout=60)
    cluster.stop_node("ds0")
    cluster.run_command("remove", "ds0")
    drain.send_signal(signal.SIGCONT)
    assert drain.wait(60) == 0


def test_mirrors_are_in_different_failure_domains(cluster):
    for node in ("ds0", "ds1"):
        cluster.reconfigure_node(node, failure_domain="rack0")
    files = ExpectedFiles(cluster).write_files()
    cluster.run_command("drain", "ds2", "--wait")
    cluster.kill_nodes("ds0", "ds1", "ds2")
    files.verify_files()


def test_fsck_reports_mirrors_in_one_failure_domain(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.reconfigure_node("ds0", failure_domain="rack0")
    ExpectedFiles(cluster).write_files(count=1, size=MIB)
    cluster.stop_node("ds1")
    config_path = cluster.directory / "ds1/config.toml"
    config_path.write_text(config_path.read_text().replace('domain = "ds1"', 'domain = "rack0"'))
    cluster.start_node("ds1")
    cluster.wait_for_server_state("ds1", "up")
    (problem,) = cluster.run_json_command("fsck", check=False)["problems"]
    assert "1 of 2 failure domains" in str(problem)


def test_rolling_restart_under_load(cluster):
    files = ExpectedFiles(cluster).write_files(count=2)
    with Checkpoint(files, sync_interval=20) as checkpoint:
        for node in cluster.list_nodes():
            cluster.stop_node(node)
            cluster.start_node(node)
            cluster.wait_until_etcd_is_healthy()
            cluster.wait_until_healthy()
            checkpoint.wait_for_progress(5)
    files.verify_without_each_server()


def test_metrics_count_writes_and_recalls(cluster):
    with Checkpoint(ExpectedFiles(cluster)):
        cluster.run_command("recall", "/checkpoint")
    for node, patterns in ((cluster.get_active_metadata_server(), ["recall"]),
                           ("ds0", ["writ.*bytes", "seconds_bucket"])):
        metrics = fetch_metrics(cluster, node)
        for pattern in patterns:
            assert any(value > 0 for name, value in metrics.items()
                       if name.startswith("leasefs") and re.search(pattern, name)), pattern
    names = " ".join(name for node in cluster.list_nodes("ds") + cluster.list_nodes("mds")
                     for name in fetch_metrics(cluster, node))
    for topic in ("layouts", "fenced", "grace", "degraded"):
        assert topic in names


def test_fsck_detects_a_missing_replica(start_cluster):
    cluster = start_cluster(data_servers=2)
    ExpectedFiles(cluster).write_files(count=2)
    cluster.run_command("fsck")
    for node in ("ds0", "ds1"):
        cluster.wipe_disk(node)
    cluster.start_nodes(["ds0", "ds1"])
    result = cluster.run_command("fsck", check=False)
    assert result.returncode != 0 and "file1" in result.stdout + result.stderr


def test_du_sums_a_directory_tree(cluster):
    client = cluster.start_client()
    for directory in ("/a", "/a/b"):
        client.make_directory(directory)
    for path, size in (("/a/one", 1000), ("/a/b/two", 234), ("/outside", 50000)):
        client.write_file(path, bytes(size))
    assert re.search(r"\b1234\b", cluster.run_command("du", "/a", "--json").stdout)


def test_mirrors_converge_after_a_restore_and_accept_writes(start_cluster, work_directory):
    """At the restore, ds1 is ahead of the backup and ds0 is not."""
    cluster = start_cluster(data_servers=2)
    files = ExpectedFiles(cluster).write_files(count=1, size=3 * MIB)
    arguments = "--config", cluster.directory / "mds0/config.toml", work_directory / "backup"
    cluster.run_command("metadata", "backup", *arguments)
    cluster.copy_disk("ds0")
    cluster.start_node("ds0")
    for _ in range(3):
        files.write_files(count=1, size=3 * MIB)
    cluster.run_command("fsck")  # Waits until every replica has applied the commits.
    cluster.stop_node("ds1")

    cluster.kill_nodes(*cluster.list_nodes())
    cluster.restore_disk("ds0")
    for node in cluster.list_nodes("etcd"):
        cluster.wipe_disk(node)
        cluster.run_command("etcd", "init", "--config", cluster.directory / node / "config.toml")
    cluster.start_nodes(cluster.list_nodes("etcd"))
    cluster.run_command("metadata", "restore", *arguments)
    cluster.start_all_nodes()
    finish_restore(cluster)
    assert recover_known_files(cluster) == ["/file0"]
    files.verify_files()
    wait_until(lambda: cluster.run_command("fsck", check=False).returncode == 0, "fsck passes")

    files.write_range("/file0", 200, MIB)
    files.write_range("/new", MIB, MIB)
    files.verify_without_each_server()
    cluster.run_command("fsck")
