"""An active metadata server that reaches only etcd never gives way to a healthy standby.

Default settings; takes 130 s. --data-servers leaves its clients connected. --control also
partitions it from etcd.
"""
import os
import subprocess
import sys
import time

from histories_support import (IS_CONTROL, MIB, LibraryInterface, get_outcome, run_check,
                               start_cluster)


def run_worker(config_path):
    client = LibraryInterface(config_path)
    handle = client.open_file("/file", os.O_WRONLY | os.O_CREAT)
    client.write_bytes(handle, os.urandom(MIB), 0)
    print("ready", flush=True)
    input()
    print(get_outcome(client.close_file, handle), flush=True)


def find_violations():
    with start_cluster() as cluster:
        worker = cluster.start_process([sys.executable, __file__, "--worker", cluster.config_path],
                                       "client", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                       text=True)
        assert worker.stdout.readline() == "ready\n"
        active = cluster.get_active_metadata_server()
        peers = cluster.list_nodes("ds") + ["client"] * ("--data-servers" not in sys.argv)
        with cluster.firewall.partition([active], peers + cluster.list_nodes("etcd") * IS_CONTROL):
            time.sleep(20 if "--data-servers" in sys.argv else 0)
            start = time.monotonic()
            print(file=worker.stdin, flush=True)
            outcome = worker.stdout.readline().strip()
            print(f"close took {time.monotonic() - start:.1f} s; {active} was partitioned, and "
                  f"{cluster.get_active_metadata_server()} is active")
        return [] if outcome == "ok" else [f"expected a successful close, got {outcome}"]


if __name__ == "__main__":
    run_worker(sys.argv[2]) if "--worker" in sys.argv else run_check(find_violations)
