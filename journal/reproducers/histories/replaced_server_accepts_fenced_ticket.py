"""A data server that has been replaced accepts a ticket after its recall or eviction has completed.

Default settings. The server is partitioned from the metadata servers, and the operator starts a
replacement with its name and an empty directory at another address. --control starts none.
--evict evicts the client in place of the recall. --pause stops the server in place of the
partition, and resumes it after the recall.
"""
import contextlib
import os
import signal
import sys
import time

from histories_support import IS_CONTROL, run_check, start_cluster
from support.protocol import Protocol


def find_violations():
    with start_cluster(metadata_servers=1) as cluster, contextlib.ExitStack() as stack:
        client = cluster.start_client()
        protocol = Protocol(client)
        client.write_file("/file", b"saved bytes")
        file = client.open_file("/file", "rw")
        server = protocol.describe_placement("/file")[0][0]
        node = server["name"]
        if "--pause" in sys.argv:
            cluster.pause_node(node)
        else:
            stack.enter_context(cluster.partition_from_group(node, "mds"))
        cluster.wait_for_server_state(node, "down")
        if not IS_CONTROL:
            cluster.start_process([
                cluster.binary, "data-server", "--config", cluster.directory / node / "config.toml",
                "--data-dir", cluster.directory / "data-replacement", "--listen-address",
                "127.0.0.1:19000", "--metrics-address", "127.0.0.1:19001"], "replacement")
            cluster.wait_for_server_state(node, "up")
        ticket = file.get_ticket()
        command = ["evict", client.client_id] if "--evict" in sys.argv else ["recall", "/file"]
        start = time.monotonic()
        cluster.run_command(*command)
        end = time.monotonic()
        print(f"{command[0]} took {end - start:.1f} s")
        os.kill(cluster.get_pid(node), signal.SIGCONT)
        violations = []
        while 0 in (codes := protocol.replay_ticket(ticket, [[server]], 2)):
            violations = [f"READ and WRITE gave the error codes {codes} "
                          f"{time.monotonic() - end:.1f} s after {command[0]} had succeeded"]
            time.sleep(0.2)
        return violations


if __name__ == "__main__":
    run_check(find_violations)
