#!/usr/bin/env python3
"""SP1, SP5: open files survive one failure on a full cluster. The argument is the seed.

With --failover, the metadata server is killed before the cluster is filled.
"""
import random
import signal
import sys
import time

from capacity_support import SPACE_REPORT_SECONDS, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import catch_error, run_reproducer, start_call
from spare_support import write_blocks


def check_promise():
    generator = random.Random(int(sys.argv[1]))
    server_count = generator.choice([3, 4, 5])
    size_choices = [[128], [64, 64], [48] * 3, [40, 120], [32, 160]]
    if generator.random() < 0.6:
        size_choices = [generator.choice(size_choices)]
    disk_sizes = [generator.choice(size_choices) for _ in range(server_count)]
    cluster = start_disk_cluster(disk_sizes, metadata_server_count=2)
    writer, filler = Library(cluster.config), Library(cluster.config)
    handles, sizes = [], []
    stripe_choices = generator.choice([[1], [1], [1, 2, 3], [2], [3, 4]])
    file_count = generator.choice([1, 3, 6, 12])
    for index in range(file_count):
        stripe_count = generator.choice(stripe_choices)
        cluster.check_cli("striping", "set", "/narrow", "--stripe-count", stripe_count)
        handles.append(writer.open_file(f"/narrow/file{index}"))
        block_count = min(generator.randint(50, 110) // file_count, 28 * stripe_count)
        sizes.append((stripe_count, write_blocks(writer, handles[-1], block_count)[0]))
    time.sleep(SPACE_REPORT_SECONDS)
    cluster.check_cli("striping", "set", "/narrow", "--stripe-count", 1)
    directory = generator.choice(["", "/narrow"])
    if "--failover" in sys.argv:
        cluster.kill_node(cluster.get_status()["active_metadata_server"])
    error_count = 0
    for index in range(200):
        _, error = write_file(filler, f"{directory}/filler{index}", 6)
        error_count += error is not None
        if error_count == 3 or "no space became" in str(error):
            break
    victim_name = f"ds{generator.randrange(server_count)}"
    print(disk_sizes, sizes, directory, victim_name, error)
    print_free_space(cluster)
    cluster.signal_nodes([victim_name], signal.SIGKILL)
    futures = [start_call(catch_error, writer.close_file, handle) for handle in handles]
    errors = [future.result() for future in futures if future.result()]
    if errors:
        print_free_space(cluster)
    return not errors, "close ok", errors or "ok"


run_reproducer(check_promise)
