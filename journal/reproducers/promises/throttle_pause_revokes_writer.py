#!/usr/bin/env python3
"""CO8, LB16: a holder that answers a recall keeps its writes; congestion only delays calls.

Trigger: 32 library clients write 1 MiB each while the path to the data servers is congested for
15 s. The congestion ends, and 1 s later the operator recalls the files. operation_timeout is 30 s.
Expected: every close succeeds. Got: clients pause for up to 56 s on the idle network, their layouts
are revoked, and close gives EIO.
--default-timeout keeps all defaults; the congestion then lasts 50 s, and the recall comes in it.
The control leaves out the recall.
"""
import concurrent.futures
import os
import sys
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check
from link_support import limit_rate, remove_rate_limit

CLIENT_COUNT = 32
HAS_DEFAULT_TIMEOUT = "--default-timeout" in sys.argv


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 4, "--metadata-servers", 1, "--io-threads", 1)
    if not HAS_DEFAULT_TIMEOUT:
        with open(cluster.config, "a") as file:
            file.write('\noperation_timeout = "30s"\n')
    clients = [Library(cluster.config) for _ in range(CLIENT_COUNT)]
    handles = [client.open_file(f"/file{index}") for index, client in enumerate(clients)]
    executor = concurrent.futures.ThreadPoolExecutor(2 * CLIENT_COUNT)

    def start_recalls():
        for index in range(0 if IS_CONTROL else CLIENT_COUNT):
            executor.submit(cluster.run_cli, "recall", f"/file{index}")

    def close_handle(client, handle):
        return get_outcome(client.close_file, handle), round(time.monotonic() - recovery_time)

    limit_rate([cluster.get_port(f"ds{index}") for index in range(4)], 8000)
    for client, handle in zip(clients, handles):
        client.write_bytes(handle, os.urandom(MIB), 0)
    if HAS_DEFAULT_TIMEOUT:
        start_recalls()
    time.sleep(50 if HAS_DEFAULT_TIMEOUT else 15)
    remove_rate_limit()
    recovery_time = time.monotonic()
    time.sleep(1)
    if not HAS_DEFAULT_TIMEOUT:
        start_recalls()
    time.sleep(1)
    results = sorted(executor.map(close_handle, clients, handles))
    print("outcomes, and seconds since the end of the congestion:", *results, sep="\n")
    errors = [result for result in results if result[0] != "ok"]
    return not errors, f"{CLIENT_COUNT} closes that succeed", f"{len(errors)} errors: {errors[-1:]}"


run_check(check_promise)
