"""Library clients overwrite a shared file in turn through failovers. No call may fail, and the
last write must win.

Usage: failover_load.py none|pause|kill|restart [SERVER_BINARY]. The first argument is the data
servers' fault.
"""
import os
import random
import signal
import sys
import threading
import time
from exits_support import run_script
from harness import BINARY, MIB, Cluster, Library, log_line, wait_until

FAULT = sys.argv[1]


def inject_faults(cluster):
    for _ in range(5):
        time.sleep(2)
        servers = cluster.list_nodes("ds")
        victims = {"none": [], "restart": servers}.get(FAULT, [random.choice(servers)])
        for name in victims:
            cluster.kill_node(name, signal.SIGSTOP if FAULT == "pause" else signal.SIGKILL)
        for name in cluster.list_nodes("mds"):
            cluster.kill_node(name)
        starters = [
            threading.Thread(target=cluster.start_node, args=[name])
            for name in cluster.list_nodes("mds")
        ]
        for starter in starters:
            starter.start()
        if FAULT in ("pause", "kill"):
            time.sleep(14)
        for name in victims:
            cluster.kill_node(name, signal.SIGCONT) if FAULT == "pause" else cluster.start_node(
                name
            )
        wait_until(cluster.is_healthy, 30)


def check_order():
    with Cluster(
        f"/var/tmp/stress/exits{os.getpid()}",
        "--data-servers",
        "5",
        binary=(sys.argv[2:] or [BINARY])[0],
    ) as cluster:
        with open(cluster.config, "a") as config:
            config.write('\noperation_timeout = "25s"\n')
        writers = [
            (client, client.open_file("/shared"))
            for client in (Library(cluster.config) for _ in range(3))
        ]
        injector = threading.Thread(target=inject_faults, args=[cluster])
        injector.start()
        expected, write_count, max_seconds = {}, 0, 0
        try:
            while injector.is_alive():
                start = time.monotonic()
                for _ in range(40):
                    (client, handle), offset = random.choice(writers), random.randrange(12) * MIB
                    expected[offset] = os.urandom(512)
                    client.write_bytes(handle, expected[offset], offset)
                    write_count += 1
                    time.sleep(0.005)
                for client, handle in random.sample(writers, 3):
                    client.sync_file(handle)
                if any(
                    client.read_bytes(handle, 512, offset) != data
                    for offset, data in expected.items()
                ):
                    raise OSError("an earlier write has won")
                max_seconds = max(max_seconds, time.monotonic() - start)
        except OSError as error:
            log_line(error)
            return True
        finally:
            injector.join()
            log_line(f"{write_count=} {max_seconds=:.1f}")


run_script(check_order)
