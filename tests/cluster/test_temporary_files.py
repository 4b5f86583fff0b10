"""A data server removes the temporary files of saves that a crash has interrupted."""

from cluster.test_operator_procedures import wait_until_listed
from support.cluster import Cluster


def test_restart_removes_temporary_message_files(cluster: Cluster) -> None:
    # With an outdated server list, ds0 would create a new servers.tmp after the restart.
    wait_until_listed(cluster, *cluster.list_nodes("ds"))
    cluster.kill_nodes("ds0")
    paths = [cluster.get_disk_path("ds0") / name
             for name in ("servers.tmp", "key-policies.tmp", "write-notices.tmp")]
    for path in paths:
        path.write_bytes(bytes(4096))
    cluster.start_all_nodes()
    cluster.wait_until_healthy()
    assert [path for path in paths if path.exists()] == []
