#!/usr/bin/env python3
"""CO39, CO33, CO23: without an etcd quorum calls fail after operation_timeout (5 s here), and
idle handles keep their writes and locks through an outage of 2.5 leases."""
import concurrent.futures
import ctypes
import fcntl
import os
import signal
import subprocess
import time

from core_support import BINARY, Cluster, Library, get_outcome, run_check


def check_promise(directory):
    cluster = Cluster(directory, "--data-servers", 3)
    with open(cluster.config, "a") as file:
        file.write('\noperation_timeout = "5s"\n')
    (root, _), client = cluster.start_mount(), Library(cluster.config)
    # Started first, because a child that closes inherited descriptors would commit them.
    starter = subprocess.Popen(
        ["sh", "-c", 'read line; "$@" etcd0; "$@" etcd1', "sh", BINARY, "cluster", "start",
         "--dir", cluster.directory], stdin=subprocess.PIPE)
    handles = [client.open_file(f"/file{index}") for index in range(8)]
    descriptors = [os.open(f"{root}/mounted{i}", os.O_RDWR | os.O_CREAT) for i in range(6)]
    whole_file = ctypes.c_uint64(0), ctypes.c_uint64(0)
    client.call_function("lock_range", handles[0], *whole_file, 2)
    for handle in handles:
        client.write_bytes(handle, b"data", 0)
    for descriptor in descriptors:
        os.write(descriptor, b"data")
    cluster.send_signal(["etcd0", "etcd1"], signal.SIGKILL)
    time.sleep(2)
    calls = {"sync": (client.sync_file, handles[1]), "close": (client.close_file, handles[2]),
             "read": (client.read_bytes, handles[3], 4, 0),
             "truncate": (client.truncate_file, handles[4], 1),
             "append": (client.append_bytes, handles[5], b"x"),
             "lock": (client.call_function, "lock_range", handles[6], *whole_file, 2),
             "open": (client.open_file, "/new"), "mount stat": (os.stat, root + "/file0"),
             "mount sync": (os.fsync, descriptors[1]), "mount close": (os.close, descriptors[2]),
             "mount lock": (fcntl.flock, descriptors[3], fcntl.LOCK_EX),
             "mount read": (os.pread, descriptors[4], 4, 0)}

    def measure_call(call):
        start_time = time.monotonic()
        return get_outcome(*call).split()[0], round(time.monotonic() - start_time)

    pool = concurrent.futures.ThreadPoolExecutor(len(calls))
    futures = {name: pool.submit(measure_call, call) for name, call in calls.items()}
    time.sleep(25)
    starter.communicate(b"\n")
    results = {name: future.result() for name, future in futures.items()}
    print(results)
    time.sleep(5)
    other = Library(cluster.config)
    lock = get_outcome(other.call_function, "try_lock_range", other.open_file("/file0"),
                       *whole_file, 2).split()[0]
    outcomes = [lock, get_outcome(client.close_file, handles[0]),
                get_outcome(os.close, descriptors[0])]
    late = [name for name, (outcome, seconds) in results.items() if outcome == "ok" or seconds > 16]
    return (outcomes == ["EAGAIN", "ok", "ok"] and not late, "['EAGAIN', 'ok', 'ok'] and timeouts",
            f"{outcomes} and successful or late calls {late}")


run_check(check_promise)
