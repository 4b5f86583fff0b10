"""CO31: the restart of one data server deposes one metadata server after another.

Trigger: one file of 4,096 stripes (--stripes=N, --files=N) is open for writing with 1 MiB of data.
The data servers are restarted as in docs/operations.md, with default settings.
Expected: no failover, and a healthy cluster. --control closes the files before the restart.
"""
import glob
import os
import signal
import sys
import time

from core_support import IS_CONTROL, MIB, Cluster, Library, get_outcome, run_check, wait_until


def get_option(name, default):
    return next((int(item.split("=")[1]) for item in sys.argv if item.startswith(f"--{name}=")),
                default)


def count_terms(cluster):
    count = 0
    for path in glob.glob(f"{cluster.directory}/mds*/log"):
        with open(path) as log:
            count += log.read().count("is active in term")
    return count


def check_restart(directory):
    cluster = Cluster(directory, "--data-servers", 4, "--io-threads", 1)
    client = Library(cluster.config)
    handles = [client.open_file(f"/file{index}", stripe_count=get_option("stripes", 4096))
               for index in range(get_option("files", 1))]
    for handle in handles:
        client.write_bytes(handle, os.urandom(MIB), 0)
    while IS_CONTROL and handles:
        client.close_file(handles.pop())
    time.sleep(2)
    initial_count, is_healthy = count_terms(cluster), True
    for name in [f"ds{index}" for index in range(4)]:
        start_time = time.monotonic()
        cluster.send_signal([name], signal.SIGTERM)
        cluster.start_nodes([name])
        is_healthy = wait_until(cluster.is_healthy, get_option("timeout", 40), 0.3)
        print(f"{name}: is_healthy {is_healthy} after {time.monotonic() - start_time:.1f} s, "
              f"{count_terms(cluster) - initial_count} failovers", flush=True)
        if not is_healthy:
            break
    outcomes = {get_outcome(client.close_file, handle) for handle in handles[:1]}
    failover_count = count_terms(cluster) - initial_count
    return (is_healthy and not failover_count and outcomes <= {"ok"}, "no failover",
            f"{failover_count} failovers, is_healthy {is_healthy}, closes {outcomes}")


run_check(check_restart, 230)
