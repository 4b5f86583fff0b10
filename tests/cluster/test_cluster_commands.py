"""`leasefs cluster` and `leasefs keygen`."""

import os
import subprocess

import pytest

from support.cluster import Cluster
from support.processes import identify_process, is_process_running, wait_until


def identify_nodes(cluster):
    return {node: identify_process(cluster.get_pid(node)) for node in cluster.list_nodes()}


def test_up_starts_only_the_nodes_that_are_not_running(cluster):
    old_identities = identify_nodes(cluster)
    cluster.kill_nodes("ds1", "mds2", "etcd0")
    cluster.start_all_nodes()
    restarted_nodes = {node for node, identity in identify_nodes(cluster).items()
                       if identity != old_identities[node]}
    assert restarted_nodes == {"ds1", "mds2", "etcd0"}


def test_down_ends_paused_nodes_and_spares_a_reused_pid(cluster):
    cluster.kill_nodes("ds0")
    identities = identify_nodes(cluster).values()
    for node in ("ds1", "mds0", "etcd0"):
        cluster.pause_node(node)
    unrelated_process = cluster.start_process(["sleep", "600"], "unrelated")
    (cluster.directory / "ds0/pid").write_text(f"{unrelated_process.pid}\n")

    cluster.run_command("cluster", "down", "--dir", cluster.directory)
    assert not any(map(is_process_running, identities))
    assert unrelated_process.poll() is None
    cluster.start_all_nodes()


def test_failed_start_names_the_line_and_leaves_no_node_running(cluster):
    cluster.kill_nodes(*cluster.list_nodes())
    config_path = cluster.directory / "ds2/config.toml"
    config_path.write_text('capacity = "plenty"\n' + config_path.read_text())
    result = cluster.run_command("cluster", "up", "--dir", cluster.directory, check=False)
    assert result.returncode != 0
    assert "ds2/config.toml: line 1" in result.stderr
    assert not any(map(cluster.find_process, cluster.list_nodes()))


def test_invalid_requests_are_refused_with_the_cause(cluster):
    for arguments, cause in [(["start", "ds01"], "ds01"), (["start", "mds7"], "does not exist"),
                             (["up", "--lease", "7s"], "lease"),
                             (["up", "--metadata-servers", "5"], "3 metadata servers")]:
        result = cluster.run_command("cluster", *arguments, "--dir", cluster.directory, check=False)
        assert result.returncode != 0 and cause in result.stderr


@pytest.mark.etcd_disk
def test_copy_of_a_stopped_cluster_starts(cluster, work_directory):
    cluster.run_command("mkdir", "/kept")
    cluster.kill_nodes(*cluster.list_nodes())
    copy = Cluster(work_directory / "cluster copy")
    subprocess.run(["cp", "-a", cluster.directory, copy.directory], check=True)
    try:
        copy.start_all_nodes()
        assert "kept" in copy.run_command("ls", "/").stdout
    finally:
        copy.shut_down()


def test_data_server_exits_on_the_disk_of_another_server(cluster):
    cluster.kill_nodes("ds0", "ds1")
    cluster.get_disk_path("ds0").rename(cluster.directory / "ds0/data.old")
    cluster.get_disk_path("ds1").rename(cluster.get_disk_path("ds0"))
    cluster.run_command("cluster", "start", "--dir", cluster.directory, "ds0", check=False)
    wait_until(lambda: not cluster.find_process("ds0"), "ds0 exits")
    assert "ds1" in cluster.read_log("ds0").splitlines()[-1]


@pytest.mark.parametrize("user", ["root", "1234"])
def test_keygen_adds_a_user_key_and_replaces_none(work_directory, user):
    keys = work_directory / "keys"
    run_command = Cluster(work_directory).run_command
    run_command("keygen", "--dir", keys)
    server_key = (keys / "server.key").read_bytes()
    assert run_command("keygen", "--dir", keys, "--user", user).stdout.count("created") == 1
    assert (keys / "server.key").read_bytes() == server_key

    os.remove(keys / "server.key")
    assert "server.key" in run_command("keygen", "--dir", keys, check=False).stderr
