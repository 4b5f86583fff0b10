"""CO31: the failure of one server causes no application error.
Trigger: the link to one of six data servers degrades to 500 kbit/s (--rate-kbit). Then one mount
writes 8 MiB and syncs. In the control, that link drops every packet.
Expected: the file leaves that server and is saved. Got: ETIMEDOUT, and the writes are lost.
"""
import os
import time

from client_support import (IS_CONTROL, RoutedNetwork, find_log_lines, get_option, run_batch,
                            run_reproducer)
from harness import MIB, run_command


def check_promise(stack, directory):
    network = RoutedNetwork()
    cluster = network.start_cluster(stack, directory, server_link={"queue_ms": 50},
                                    data_server_count=6)
    cluster.mount_directory(f"{directory}/mount")
    with open(f"{directory}/source", "wb") as file:
        file.write(os.urandom(get_option("file-mib", 8) * MIB))
    if IS_CONTROL:
        run_batch("ip", "link set dev ds0 down")
    else:
        rate = get_option("rate-kbit", 500)
        run_batch("tc", f"qdisc add dev ds0 root tbf rate {rate}kbit burst 16k latency 100ms")
    start_time = time.monotonic()
    result = run_command("dd", f"if={directory}/source", f"of={directory}/mount/file", "bs=1M",
                         "conv=fsync", "status=none", timeout=200)
    print(*find_log_lines(cluster, "ds0")[-4:], sep="\n")
    return (result.returncode == 0, "a saved file",
            f"status {result.returncode} after {time.monotonic() - start_time:.0f} s: "
            f"{result.stderr.strip()!r}")


run_reproducer(check_promise)
