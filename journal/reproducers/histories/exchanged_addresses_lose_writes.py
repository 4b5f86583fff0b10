"""Data servers that return with each other's addresses acknowledge batches of other servers.

Default settings. All four data servers restart while a client writes. --control keeps their
addresses.
"""
import concurrent.futures
import os
import time

from histories_support import (IS_CONTROL, MIB, LibraryInterface, get_outcome, run_check,
                               start_cluster)


def find_violations():
    with start_cluster(metadata_servers=1) as cluster:
        client, nodes = LibraryInterface(cluster.config_path), cluster.list_nodes("ds")
        data, violations = os.urandom(8 * MIB), []
        for index in range(5):
            handle = client.open_file(f"/file{index}", os.O_WRONLY | os.O_CREAT)
            cluster.kill_nodes(*nodes)
            addresses = [cluster.read_node_config(node)["listen_address"] for node in nodes]
            new_addresses = addresses if IS_CONTROL else addresses[2:] + addresses[:2]
            for node, address, new_address in zip(nodes, addresses, new_addresses):
                path = cluster.directory / node / "config.toml"
                path.write_text(path.read_text().replace(address, new_address))
            with concurrent.futures.ThreadPoolExecutor(1) as executor:
                write = executor.submit(client.write_bytes, handle, data, 0)
                time.sleep(1)
                cluster.start_nodes(nodes)
            assert write.result() == len(data)
            outcome = get_outcome(client.close_file, handle)
            if outcome != "ok" or cluster.start_client().read_file(f"/file{index}") != data:
                violations.append(f"expected a saved file{index}, got {outcome}")
            cluster.wait_until_healthy()
        return violations


if __name__ == "__main__":
    run_check(find_violations)
