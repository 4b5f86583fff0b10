"""A mirror with an empty or old disk counts as complete while the intact mirror is still away.

Default settings. Both mirrors of a stripe with uncommitted writes stop. One returns with an empty
disk, the other 5 s later with its data. --old-disk uses a copy from after the last commit.
--pause only pauses the intact mirror. --control keeps both disks; --intact-first swaps the order.
"""
import os
import signal
import sys
import time

from histories_support import (IS_CONTROL, MIB, LibraryInterface, get_outcome, run_check,
                               start_cluster)
from cluster.restores import list_stripe_servers


def find_violations():
    with start_cluster(metadata_servers=1) as cluster:
        def list_replicas():
            return cluster.run_json_command("layout", "/d/file")["stripes"][0]

        cluster.start_client().make_directory("/d", stripe_count=1)
        client, data = LibraryInterface(cluster.config_path), os.urandom(8 * MIB)
        handle = client.open_file("/d/file", os.O_RDWR | os.O_CREAT)
        emptied, intact = list_stripe_servers(cluster, "/d/file")[0]
        if "--old-disk" in sys.argv:
            client.write_bytes(handle, b"header", 0)
            client.sync_file(handle)
            time.sleep(2)
            disk_path = cluster.get_disk_path(emptied)
            assert os.spawnlp(os.P_WAIT, "cp", "cp", "-a", disk_path, f"{disk_path}.old") == 0
        client.write_bytes(handle, data, 0)
        time.sleep(2)
        assert cluster.has_bytes_on_disk(intact, data[:64]), "the first batch was not sent"
        if "--pause" in sys.argv:
            cluster.pause_node(intact)
            cluster.kill_nodes(emptied)
        else:
            cluster.kill_nodes(emptied, intact)
        if not IS_CONTROL:
            (cluster.restore_disk if "--old-disk" in sys.argv else cluster.wipe_disk)(emptied)
        first, second = (intact, emptied) if "--intact-first" in sys.argv else (emptied, intact)
        time.sleep(1)
        cluster.start_node(first)
        time.sleep(5)
        print(f"without {second}: degraded_stripe_count",
              cluster.get_status()["degraded_stripe_count"], list_replicas())
        if "--pause" in sys.argv:
            os.kill(cluster.get_pid(second), signal.SIGCONT)
        else:
            cluster.start_node(second)
        cluster.wait_until_healthy()
        time.sleep(1)
        outcome = get_outcome(client.close_file, handle)
        if outcome == "ok" and cluster.start_client().read_file("/d/file") == data:
            return []
        return [f"expected a successful close, got {outcome}"]


if __name__ == "__main__":
    run_check(find_violations)
