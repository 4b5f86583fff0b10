"""Samples `status` and runs `drain --wait` during metadata failovers.

Arguments: KIND COUNT [--closed-files] [--control]. KIND is `kill` (the active server), or `outage`
(all metadata servers are down for 6 s). Every data server keeps running. --closed-files adds files
that the drain copies at once, and --control causes no failover.
"""
import collections
import os
import re
import sys
import threading
import time

from annal_support import run_check, start_cluster
from histories_support import IS_CONTROL, MIB
from support.cluster import Cluster, get_server_status, parse_json_output


def sample_statuses(cluster: Cluster, stop_event: threading.Event,
                    counts: collections.Counter[str]) -> None:
    while not stop_event.wait(0.02):
        result = cluster.run_command("status", "--json", check=False)
        if result.returncode == 0:
            server = get_server_status(parse_json_output(result.stdout), "ds1")
            problem = re.sub(r"[1-9][\d.]* .iB", "N", server.get("problem", ""))
            counts[f"{server['state']}: {problem}"] += 1


def find_violations() -> list[str]:
    kind, failover_count = sys.argv[1], int(sys.argv[2])
    violations, counts, stop_event = [], collections.Counter(), threading.Event()
    with start_cluster(data_servers=5) as cluster:
        client = cluster.start_client()
        for index in range(4 * ("--closed-files" in sys.argv)):
            client.write_file(f"/closed{index}", os.urandom(8 * MIB))
        file = client.open_file("/open", "w")  # Its replicas wait for move_delay.
        file.write(0, os.urandom(24 * MIB))
        file.sync()
        drain = cluster.start_command("drain", "ds1", "--wait")
        cluster.wait_for_server_state("ds1", "draining")
        sampler = threading.Thread(target=sample_statuses, args=(cluster, stop_event, counts))
        sampler.start()
        for _ in range(failover_count):
            for _ in range(10):
                file.write(0, os.urandom(MIB))
                file.sync()
                time.sleep(0.1)
            nodes = ([] if IS_CONTROL else cluster.list_nodes("mds") if kind == "outage"
                     else [cluster.get_active_metadata_server()])
            cluster.kill_nodes(*nodes)
            time.sleep(6 if kind == "outage" else 1)
            if nodes:
                cluster.start_nodes(nodes)
            cluster.wait_for_server_state("ds1", "draining")
            time.sleep(0.5)
            if drain.poll() is not None:
                violations.append(cluster.get_client_log_path("drain").read_text().splitlines()[-1])
                drain = cluster.start_command("drain", "ds1", "--wait")
        stop_event.set()
        sampler.join()
        file.close()
        assert drain.wait(60) == 0, "the drain fails after the last failover"
    print(*(f"{count} {text}" for text, count in counts.most_common()), sep="\n")
    return violations + [text for text in counts if "cannot proceed" in text]


if __name__ == "__main__":
    run_check(find_violations)
