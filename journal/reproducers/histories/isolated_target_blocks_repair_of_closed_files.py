"""The repair of a closed file never leaves a target that cannot reach the source.

Default settings; takes 160 s. A new server, ds5, reaches the metadata server but no other data
server. Then ds0 dies. Four healthy servers remain. --control leaves the partition out.
"""
import os
import time

from histories_support import IS_CONTROL, run_check, start_cluster


def find_violations():
    with start_cluster(data_servers=5, metadata_servers=1) as cluster:
        client, nodes = cluster.start_client(), cluster.list_nodes("ds")
        for index in range(40):
            client.write_file(f"/file{index}", os.urandom(65536))
        cluster.start_node("ds5")
        cluster.wait_until_healthy()
        with cluster.firewall.partition(["ds5"], [] if IS_CONTROL else nodes):
            cluster.kill_nodes("ds0")
            cluster.wait_for_server_state("ds0", "down")
            deadline = time.monotonic() + 150
            while (status := cluster.get_status())["degraded_stripe_count"]:
                if time.monotonic() > deadline:
                    problems = {entry["name"]: entry["problem"] for entry in status["data_servers"]}
                    return [f"{status['degraded_stripe_count']} stripes are degraded after 150 s; "
                            f"the problems in `status` are {problems}"]
                time.sleep(1)
        return []


if __name__ == "__main__":
    run_check(find_violations)
