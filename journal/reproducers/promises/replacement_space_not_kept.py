#!/usr/bin/env python3
"""SP5, CO31: while a file is open for writing, its servers keep room to replace one of them.

Trigger: a file of 200 MiB on six servers is open for writing, and idle. Another client fills the
cluster until ENOSPC and deletes two files. Then one data server is killed, its first failure.
By default the file was written earlier and is opened again to append 4 KiB. With --failover it
stays open with uncommitted writes, and the metadata server fails over before the cluster fills.
Expected: close succeeds. Got: ETIMEDOUT after 120 s, and the returned writes are lost.
The control keeps the file open and has no failover.
"""
import itertools
import os
import signal
import sys
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check
from link_support import get_outcome_within

SIZE_MIB = 200


def write_blocks(client, handle, block_count):
    block = os.urandom(MIB)
    for index in range(block_count):
        client.write_bytes(handle, block, index * MIB)


def fill_cluster(client):
    for index in itertools.count():
        handle = client.open_file(f"/filler{index}")
        outcome = get_outcome(write_blocks, client, handle, 12)
        client.close_file(handle)
        if outcome != "ok":
            assert outcome.startswith("ENOSPC"), outcome
            print(outcome)
            return


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 6, "--capacity", "256MiB", "--io-threads", 1)
    writer, filler = Library(cluster.config), Library(cluster.config)
    handle = writer.open_file("/output", stripe_count=6, stripe_unit=MIB)
    write_blocks(writer, handle, SIZE_MIB)
    time.sleep(3)
    if "--failover" in sys.argv and not IS_CONTROL:
        cluster.send_signal([cluster.get_status()["active_metadata_server"]], signal.SIGKILL)
        time.sleep(8)
    elif not IS_CONTROL:
        writer.close_file(handle)
        time.sleep(3)
        handle = writer.open_file("/output")
    fill_cluster(filler)
    filler.remove_file("/filler0")
    filler.remove_file("/filler1")
    writer.write_bytes(handle, os.urandom(4096), SIZE_MIB * MIB)
    time.sleep(1)
    rows = cluster.require_cli("layout", "/output").split("STATES")[1].splitlines()[1:]
    cluster.send_signal([rows[SIZE_MIB % 6].split()[2].strip(",")], signal.SIGKILL)
    outcome, duration = get_outcome_within(200, writer.close_file, handle)
    return outcome == "ok", "close ok", f"close {outcome} after {duration} s"


run_check(check_promise)
