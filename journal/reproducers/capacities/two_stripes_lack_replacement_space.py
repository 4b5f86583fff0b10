#!/usr/bin/env python3
"""SP5, CO31: the servers of written files keep room to replace one of them.

Trigger: three servers have one disk of 128 MiB. Six files with two stripes and the same placement
have 10 MiB of uncommitted writes each. Other files fill the cluster. A server with one replica of
each file is killed. Expected: close succeeds. The control has six stripes.
"""
import collections
import re
import signal
import time

from capacity_support import SPACE_REPORT_SECONDS, print_free_space, start_disk_cluster, write_file
from harness import Library
from placement_support import IS_CONTROL, catch_error, run_reproducer, start_call
from spare_support import write_blocks


def check_promise():
    cluster = start_disk_cluster([[128]] * 3, operation_timeout="120s")
    writer, filler = Library(cluster.config), Library(cluster.config)
    cluster.check_cli("striping", "set", "/narrow", "--stripe-count", 6 if IS_CONTROL else 2)
    handles_by_victim = collections.defaultdict(list)
    for index in range(18):
        handle = writer.open_file(f"/narrow/file{index}")
        names = re.findall(r"ds\d", cluster.check_cli("layout", f"/narrow/file{index}"))
        most_used_index = int(max(names, key=names.count)[2:])
        handles_by_victim[f"ds{(most_used_index + 1) % 3}"].append(handle)
    victim_name, handles = max(handles_by_victim.items(), key=lambda item: len(item[1]))
    for handle in handles[:6]:
        assert write_blocks(writer, handle, 10) == (10, None)
    time.sleep(SPACE_REPORT_SECONDS)
    for index in range(100):
        if write_file(filler, f"/filler{index}", 6)[1]:
            break
    print_free_space(cluster)
    cluster.signal_nodes([victim_name], signal.SIGKILL)
    futures = [start_call(catch_error, writer.close_file, handle) for handle in handles[:6]]
    errors = [future.result() for future in futures if future.result()]
    return not errors, "close ok", f"{len(errors)} errors without {victim_name}: {errors[:1]}"


run_reproducer(check_promise)
