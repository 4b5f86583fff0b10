"""A host name whose lookup never ends delays no connection to another host."""

import os
import subprocess


def test_command_reaches_the_metadata_server_beside_a_blocked_lookup(start_cluster, work_directory):
    """The C library reads HOSTALIASES before it asks a name server, and nobody writes this FIFO."""
    cluster = start_cluster(metadata_servers=1)
    os.mkfifo(work_directory / "aliases")
    config_path = cluster.write_client_config(metadata_servers=[
        "blocked:1", cluster.read_node_config("mds0")["listen_address"]])
    subprocess.run([cluster.binary, "mkdir", "--config", config_path, "/directory"], check=True,
                   env={**cluster.environment, "HOSTALIASES": str(work_directory / "aliases")},
                   timeout=30)
    assert "directory" in cluster.run_command("ls", "/").stdout
