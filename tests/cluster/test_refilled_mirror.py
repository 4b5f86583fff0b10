"""A mirror that was refilled under an open writer, in an earlier term."""

import os
import signal
import time
from collections.abc import Callable

from cluster.workloads import MIB
from support.cluster import Cluster


def test_refilled_mirror_suffices_in_a_new_term(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, is_partitionable=True)
    client = cluster.start_client(config_path=cluster.write_client_config(operation_timeout="20s"))
    file, data = client.open_file("/file", "w", striping={"stripe_count": 1}), os.urandom(4 * MIB)
    cluster.wipe_disk("ds0")
    for node in ("ds0", "ds2"):
        cluster.start_node(node)
        cluster.wait_until_healthy()
    cluster.stop_node("mds0")
    cluster.start_node("mds0")
    cluster.wait_until_healthy()
    file.write(0, data)
    file.sync()
    with cluster.partition_from_group("ds1", "ds"):  # Delays the copy to ds2.
        cluster.pause_node("ds0")
        cluster.wait_for_server_state("ds0", "down")
        time.sleep(0.5)
        cluster.kill_nodes("ds1")
    os.kill(cluster.get_pid("ds0"), signal.SIGCONT)
    file.write(len(data), b"tail")
    file.close()
    assert client.read_file("/file") == data + b"tail"
