#!/usr/bin/python3
"""Measures the stall of one checkpoint on data servers that each have their own link rate.

Servers that share one disk or processor hide an uneven load, because the busiest one gets a larger
share. Here each has a network namespace with a rate limit in both directions. Needs root. Prints
one JSON object; `link_share` is the stall that the links allow, divided by the measured one. It
exceeds 1 if the data is compressed.
"""

import argparse
import concurrent.futures
import contextlib
import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support import checkpoint_faults  # noqa: E402
from support.processes import wait_until  # noqa: E402
from support.rate_limited_cluster import start_rate_limited_cluster  # noqa: E402

MIB = 1 << 20
MIRROR_COUNT = 2
COORDINATOR_PORT = 7600
EVENT_NODE = "ds0"
# A drain or rebalance moves older files with this share of the checkpoint's size.
OLD_DATA_SHARE = 0.25
OLD_FILE_COUNT = 4
SLOW_RACK_FACTOR = 10
EVENTS = ["none", "kill", "hang", "stutter", "drain", "rebalance", "network-outage", "restart-data",
          "restart-all", "restart-rack", "rack-loss", "slow-rack", "unreachable-rack"]
# In the logs of the metadata servers.
COUNTED_MESSAGES = {"down_count": " is down: ", "slow_count": "is slower than",
                    "unreachable_count": " cannot reach ", "expired_count": "expired"}


def run_checkpoint(cluster: Any, options: argparse.Namespace, size: int, *flags: object) -> Any:
    return cluster.run_json_command(
        "bench", "checkpoint", "--no-shared-connections", "--size", size, "--pattern",
        options.pattern, "--clients", options.clients or 10 * options.servers, *flags)


def create_mounts(cluster: Any, mount_count: int) -> list[str]:
    """Returns the flags that direct the checkpoint to the measured directory."""
    paths = [str(cluster.mount().path / "measured") for _ in range(mount_count)]
    return ["--mount", ",".join(paths)] if paths else ["--directory", "/measured/run"]


def start_checkpoint(cluster: Any, options: argparse.Namespace, size: int,
                     *flags: object) -> concurrent.futures.Future[Any]:
    machines = [f"client{index}" for index in range(options.client_machines)]
    executor = concurrent.futures.ThreadPoolExecutor(len(machines) + 1)
    if not machines:
        return executor.submit(run_checkpoint, cluster, options, size, *flags,
                               *create_mounts(cluster, options.mounts))
    addresses = [cluster.create_link(machine) for machine in machines]
    machine_flags = []
    for machine in machines:
        cluster.limit_link(machine, (options.client_link_mib_s or options.link_mib_s) * MIB)
        with cluster.enter_machine(machine):
            machine_flags.append([*flags, *create_mounts(cluster, options.mounts)])

    def run_on_machine(index: int) -> Any:
        with cluster.enter_machine(machines[index]):
            return run_checkpoint(cluster, options, size, *machine_flags[index], "--coordinator",
                                  f"{addresses[0]}:{COORDINATOR_PORT}", "--node-count",
                                  len(machines), "--node-index", index)

    return [executor.submit(run_on_machine, index) for index in range(len(machines))][0]


def prepare_event(cluster: Any, options: argparse.Namespace, size: int) -> None:
    if options.event == "rebalance":
        cluster.run_command("drain", "--wait", EVENT_NODE)
    if options.event in ("drain", "rebalance"):
        run_checkpoint(cluster, options, int(size * OLD_DATA_SHARE), "--keep", "--files",
                       OLD_FILE_COUNT)
    if options.event == "rebalance":
        cluster.run_command("undrain", EVENT_NODE)


def start_event(cluster: Any, options: argparse.Namespace, is_done: Callable[[], bool]) -> None:
    event, rack = options.event, cluster.list_rack(0)
    failed_nodes = cluster.list_nodes("ds")[:options.failed_servers]
    restarted_nodes = {"restart-data": cluster.list_nodes("ds"), "restart-rack": rack,
                       "restart-all": cluster.list_nodes()}
    if event in restarted_nodes:
        checkpoint_faults.restart_nodes(cluster, restarted_nodes[event], options.outage_seconds)
    elif event == "network-outage":
        checkpoint_faults.interrupt_network(cluster, options.outage_seconds)
    elif event == "rack-loss":
        checkpoint_faults.cut_power(cluster, rack)
    elif event == "slow-rack":
        for node in rack:
            cluster.limit_link(node, options.link_mib_s * MIB // SLOW_RACK_FACTOR)
    elif event == "unreachable-rack":
        machines = [f"client{index}" for index in range(options.client_machines)]
        checkpoint_faults.drop_packets(cluster, rack, machines[-options.cut_machines:])
    elif event == "stutter":
        checkpoint_faults.pause_repeatedly(cluster, EVENT_NODE, is_done)
    elif event == "kill":
        cluster.kill_nodes(*failed_nodes)
    elif event == "hang":
        for node in failed_nodes:
            cluster.pause_node(node)
    elif event == "drain":
        cluster.run_command("drain", EVENT_NODE)
    elif event == "rebalance":
        cluster.run_command("rebalance")


def get_expansion(options: argparse.Namespace) -> float:
    """Returns the bytes that the servers receive for each byte of the checkpoint."""
    if not options.erasure_coding:
        return MIRROR_COUNT
    data_count, parity_count = map(int, options.erasure_coding.split("+"))
    return (data_count + parity_count) / data_count


def measure_stall(cluster: Any, options: argparse.Namespace) -> dict[str, object]:
    server_bytes = int(options.link_mib_s * MIB * options.seconds)
    size = server_bytes * options.servers // MIRROR_COUNT
    prepare_event(cluster, options, size)
    striping = ["--stripe-count", options.stripe_count] if options.stripe_count else []
    if options.compression:
        striping += ["--compression", options.compression]
    if options.erasure_coding:
        striping += ["--erasure-coding", options.erasure_coding]
    cluster.run_command("mkdir", "/measured", *striping)
    initial_bytes = cluster.get_received_bytes()

    def get_loads() -> list[float]:
        """Returns what each server has received, as a multiple of an even share."""
        return [(byte_count - initial_bytes[node]) / server_bytes
                for node, byte_count in cluster.get_received_bytes().items()]

    flags = ["--files", options.files, "--readers", options.readers]
    if options.data_file:
        flags += ["--data-file", options.data_file]
    if options.skew:
        flags += ["--skew", options.skew]
    if options.record_size:
        flags += ["--record-size", options.record_size]
    checkpoint = start_checkpoint(cluster, options, size, *flags)
    event_load = options.at * options.servers * get_expansion(options) / MIRROR_COUNT
    wait_until(lambda: checkpoint.done() or sum(get_loads()) >= event_load,
               f"the servers have received {options.at} of the checkpoint")
    event_time = time.monotonic()
    start_event(cluster, options, checkpoint.done)
    event_seconds = time.monotonic() - event_time
    result = checkpoint.result()
    metadata_logs = "".join(cluster.read_log(node) for node in cluster.list_nodes("mds"))
    figures = {"data": result["data"], "verified": result["verified"],
               "stall_s": round(result["stall_s"], 2), "read_mib_s": round(result["read_mib_s"]),
               "event_s": round(event_seconds, 1),
               "link_share": round(options.seconds / result["stall_s"], 3),
               "resent_share": round(cluster.get_resent_share(), 4)}
    if options.log_file:
        options.log_file.write_text(metadata_logs)
    figures |= {name: metadata_logs.count(message) for name, message in COUNTED_MESSAGES.items()}
    if options.readers:
        return figures | {key: round(result[key], 4) for key in ("reader_p50_s", "reader_p99_s")}
    return figures | {"mean_server_load": round(sum(get_loads()) / options.servers, 3),
                      "max_server_load": round(max(get_loads()), 3)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=50)
    parser.add_argument("--racks", type=int, default=0,
                        help="by default each server is a failure domain")
    parser.add_argument("--link-mib-s", type=int, default=16, help="of each server, each way")
    parser.add_argument("--queue-ms", type=int, default=50,
                        help="the delay in a link's queue beyond which it drops packets")
    parser.add_argument("--seconds", type=float, default=10,
                        help="the stall that the links allow with two mirrors")
    parser.add_argument("--clients", type=int, help="by default 10 per server")
    parser.add_argument("--client-machines", type=int, default=0,
                        help="each has a link like a server's; by default clients have no limit")
    parser.add_argument("--client-link-mib-s", type=int, help="by default that of a server")
    parser.add_argument("--mounts", type=int, default=0,
                        help="on each machine; by default clients use the library")
    parser.add_argument("--data-file", help="real data; by default it is incompressible")
    parser.add_argument("--compression", choices=["auto", "always", "never"])
    parser.add_argument("--erasure-coding", metavar="K+M",
                        help="in place of two mirrors; the checkpoint keeps its size")
    parser.add_argument("--record-size", type=int)
    parser.add_argument("--skew", type=float, help="the Zipf exponent of the ranks' shares")
    parser.add_argument("--files", type=int, default=4)
    parser.add_argument("--pattern", default="segmented")
    parser.add_argument("--stripe-count", type=int)
    # The readers' file is written first, and its bytes would count towards --at.
    exclusive = parser.add_mutually_exclusive_group()
    exclusive.add_argument("--readers", type=int, default=0, help="clients that make small reads")
    exclusive.add_argument("--event", choices=EVENTS, default="none")
    parser.add_argument("--outage-seconds", type=float, default=10,
                        help="until the network or the last restarted server returns")
    parser.add_argument("--failed-servers", type=int, default=1, help="for kill and hang")
    parser.add_argument("--cut-machines", type=int, default=1,
                        help="the client machines from which the rack is unreachable")
    parser.add_argument("--at", type=float, default=0.5,
                        help="the share of the checkpoint that precedes the event")
    parser.add_argument("--log-file", type=Path, help="receives the metadata servers' logs")
    parser.add_argument("--directory", default="/dev/shm", help="the parent of the cluster")
    options = parser.parse_args()
    if "rack" in options.event and options.racks == 0:
        parser.error(f"--event {options.event} needs --racks")
    if (options.event == "unreachable-rack"
            and not 0 < options.cut_machines <= options.client_machines):
        parser.error("--cut-machines must be between 1 and --client-machines")
    return options


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        cluster = start_rate_limited_cluster(stack, options.directory, options.servers,
                                             options.link_mib_s * MIB, options.queue_ms,
                                             options.racks)
        print(json.dumps(measure_stall(cluster, options)))


if __name__ == "__main__":
    main()
