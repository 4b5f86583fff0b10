"""A metadata server that outlives a restore discards its state."""

import pytest

from cluster.restores import finish_restore
from cluster.workloads import ExpectedFiles
from support.processes import pause_process, wait_until


@pytest.mark.parametrize("role", ["standby", "active"])
def test_paused_server_does_not_continue_its_old_state(start_cluster, work_directory, role):
    cluster = start_cluster(data_servers=2, metadata_servers=2)
    options = "--config", cluster.directory / "mds0/config.toml"

    def get_journal_index() -> int:
        return cluster.run_json_command("metadata", "backup", *options,
                                        work_directory / "scratch")["index"]

    old_server, other_server = sorted(
        cluster.list_nodes("mds"), reverse=role == "active",
        key=cluster.get_active_metadata_server().__eq__)
    cluster.run_command("metadata", "backup", *options, work_directory / "backup")
    wait_until(lambda: get_journal_index() > 80, "the old journal is longer than a file's records")
    with pause_process(cluster.get_pid(old_server)):
        cluster.kill_nodes(other_server, *cluster.list_nodes("ds"))
        old_index = get_journal_index()
        cluster.run_command("metadata", "restore", "--force", *options, work_directory / "backup")
        cluster.start_nodes([other_server, *cluster.list_nodes("ds")])
        finish_restore(cluster)
        client_config = cluster.write_client_config(
            metadata_servers=[cluster.read_node_config(other_server)["listen_address"]])
        cluster.run_command("put", "--config", client_config, __file__, "/saved")
        wait_until(lambda: get_journal_index() > old_index, "the new journal is longer")
    cluster.run_command("scrub", "--wait")  # Stores the settings.
    cluster.kill_nodes(other_server)
    cluster.run_command("stat", "/saved")
    ExpectedFiles(cluster).write_files(count=1).verify_files()
