"""SP4, SP6: opening an often overwritten sparse file gives ENOSPC on a nearly empty cluster.

Trigger: four data servers of 256 MiB. A sparse file of 8 GiB has 8 MiB of data, which was
overwritten 150 times. It is opened again and written, and another client writes a new file.
Expected: both writes succeed. --control gives the file no hole.
"""
import json
import os
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check


def check_space(directory):
    cluster = Cluster(directory, "--data-servers", 4, "--io-threads", 1, "--capacity=256M")
    client, other_client = Library(cluster.config), Library(cluster.config)
    handle = client.open_file("/image", stripe_count=4, stripe_unit=MIB)
    if not IS_CONTROL:
        client.truncate_file(handle, 8192 * MIB)
    content = os.urandom(8 * MIB)
    for _ in range(150):
        client.write_bytes(handle, content, 0)
        client.sync_file(handle)
    client.close_file(handle)
    time.sleep(8)
    print("used MiB:", [server["used_bytes"] // MIB
                        for server in cluster.get_status()["data_servers"]])
    print(json.loads(cluster.require_cli("stat", "--json", "/image")), flush=True)
    handle = client.open_file("/image")
    outcomes = [get_outcome(client.write_bytes, handle, content[:4096], 0)]
    time.sleep(3)
    other_handle = other_client.open_file("/other")
    outcomes.append(get_outcome(other_client.write_bytes, other_handle, content, 0))
    outcomes.append(get_outcome(client.write_bytes, handle, content[:4096], 0))
    return outcomes == ["ok"] * 3, "three writes that succeed", outcomes


run_check(check_space, 200)
