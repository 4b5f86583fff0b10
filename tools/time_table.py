#!/usr/bin/python3
"""Prints where the time of a checkpoint went, as Markdown tables.

Standard input is the JSON line of `leasefs bench checkpoint`, whose worst repeat is examined.
DIRECTORY holds the output of record_machine.py from each machine, named ROLE-INDEX.jsonl. The
roles are `client`, `data` and `metadata`, and a client's INDEX is its --node-index.
"""

import argparse
import bisect
import collections
import json
import math
import re
import statistics
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

# A resource limits its machine during an interval in which this share of it is in use.
SATURATED_SHARE = 0.85
INTERVAL_SECONDS = 0.5
STATES = ("on the link", "computing", "on disk", "waiting")
# A data server has finished when this share of its bytes has arrived; heartbeats follow.
FINISHED_SHARE = 0.99
BUCKET_PATTERN = re.compile(r'leasefs_(\w+)_duration_seconds_bucket\{(?:method="(.+)",)?le="(.+)"}')


class Machine:
    def __init__(self, path: Path) -> None:
        self.name = path.stem
        self.times: list[float] = []
        self.changes: dict[str, list[tuple[int, float]]] = collections.defaultdict(list)
        for index, line in enumerate(path.read_text().split("\n")[:-1]):
            counters = json.loads(line)
            self.times.append(counters["time"])
            for name, value in counters.items():
                self.changes[name].append((index, value))
        self.core_count = self.get_recorded_value("cores", 0)

    def get_recorded_value(self, name: str, index: int) -> float:
        changes = self.changes.get(name, [])
        position = bisect.bisect(changes, (index, math.inf))
        return changes[position - 1][1] if position else 0

    def get_value(self, name: str, time: float) -> float:
        index = bisect.bisect(self.times, time)
        if not 0 < index < len(self.times):
            raise SystemExit(f"the record of {self.name} does not cover Unix time {time:.1f}")
        before, after = (self.get_recorded_value(name, side) for side in (index - 1, index))
        share = (time - self.times[index - 1]) / (self.times[index] - self.times[index - 1])
        return before + (after - before) * share

    def get_rate(self, name: str, start: float, end: float) -> float:
        return (self.get_value(name, end) - self.get_value(name, start)) / (end - start)

    def get_usage(self, start: float, end: float, link_rate: float) -> tuple[float, float, float]:
        """Returns the used shares of the link, the cores and the disk, in the order of STATES."""
        traffic = max(self.get_rate(name, start, end) for name in ("received_bytes", "sent_bytes"))
        cores = sum(self.get_rate(name, start, end) for name in ("cpu_s", "steal_s"))
        return traffic / link_rate, cores / self.core_count, self.get_rate("disk_s", start, end)

    def find_receive_end(self, start: float, end: float) -> float:
        first, last = (self.get_value("received_bytes", time) for time in (start, end))
        threshold = first + (last - first) * FINISHED_SHARE
        return next((time for time in self.times if start < time < end
                     and self.get_value("received_bytes", time) >= threshold), end)


def get_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(len(ordered) * percent / 100), 1) - 1]


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(row), "|")
    print()


def describe_finish_times(name: str, times: Sequence[float]) -> list[str]:
    half, most, last = (get_percentile(times, percent) for percent in (50, 90, 100))
    return [name, *(f"{seconds:.1f}" for seconds in (half, most, last, last - most))]


def describe_usage(name: str, machines: Sequence[Machine], start: float, end: float,
                   link_rate: float) -> list[str]:
    states: collections.Counter[str] = collections.Counter()
    interval_count = max(1, round((end - start) / INTERVAL_SECONDS))
    bounds = [start + (end - start) * step / interval_count for step in range(interval_count + 1)]
    for machine in machines:
        for interval_start, interval_end in zip(bounds, bounds[1:]):
            usage = machine.get_usage(interval_start, interval_end, link_rate)
            states[next(state for state, share in zip(STATES, (*usage, 1))
                        if share >= SATURATED_SHARE)] += 1

    def get_mean_rate(counter: str) -> float:
        return statistics.mean(machine.get_rate(counter, start, end) for machine in machines)

    core_count = machines[0].core_count
    cpu_shares = {counter.removeprefix("cpu_s:").removesuffix("_s"): get_mean_rate(counter)
                  for counter in {counter for machine in machines for counter in machine.changes}
                  if counter.startswith(("cpu_s:", "steal_s"))}
    consumers = [f"{program} {cores / core_count:.0%}" for program, cores in
                 sorted(cpu_shares.items(), key=lambda item: -item[1]) if cores > core_count / 50]
    usages = [machine.get_usage(start, end, link_rate) for machine in machines]
    return [name, *(f"{states[state] / sum(states.values()):.0%}" for state in STATES),
            ", ".join(f"{statistics.mean(shares):.0%}" for shares in zip(*usages)),
            ", ".join(consumers), f"{get_mean_rate('packets'):,.0f}",
            f"{get_mean_rate('retransmissions'):,.0f}"]


def describe_requests(machines: Iterable[Machine], start: float, end: float) -> list[list[str]]:
    """The second before `start` shows how much an earlier phase may have added to each count."""
    histograms: dict[str, dict[float, float]] = collections.defaultdict(
        lambda: collections.defaultdict(float))
    earlier_counts: dict[str, float] = collections.defaultdict(float)
    for machine in machines:
        for counter in machine.changes:
            if match := BUCKET_PATTERN.fullmatch(counter):
                method, bound = match[2] or match[1], float(match[3])
                histograms[method][bound] += machine.get_rate(counter, start, end) * (end - start)
                if bound == math.inf:
                    earlier_counts[method] += machine.get_rate(counter, start - 1, start)
    rows = []
    for method, counts in sorted(histograms.items(), key=lambda item: -item[1][math.inf]):
        if counts[math.inf] >= 100:
            bounds = (min(bound for bound in counts if counts[bound] >= counts[math.inf] * share)
                      for share in (0.5, 0.99))
            rows.append([f"{method}, in the server", f"{counts[math.inf]:,.0f}",
                         f"{earlier_counts[method]:,.0f}",
                         *(f"up to {bound * 1000:g}" for bound in bounds)])
    return rows


def describe_last_machines(role: str, machines: Sequence[Machine], end_times: Sequence[float],
                           start: float, link_rate: float) -> list[list[str]]:
    ordered = sorted(zip(end_times, machines), key=lambda pair: pair[0])
    rows = []
    for label, (seconds, machine) in [(f"median {role}", ordered[len(ordered) // 2]),
                                      *((pair[1].name, pair) for pair in ordered[-3:])]:
        end = start + seconds
        traffic = sum(machine.get_rate(name, start, end)
                      for name in ("received_bytes", "sent_bytes"))
        rows.append([label, f"{seconds:.1f}", f"{traffic * seconds / 2**20:,.0f}",
                     f"{machine.get_rate('cpu_s', start, end) / traffic * 1e9:.1f}",
                     f"{machine.get_rate('steal_s', start, end) / machine.core_count:.0%}",
                     ", ".join(f"{share:.0%}"
                               for share in machine.get_usage(start, end, link_rate))])
    return rows


def print_report(result: dict[str, Any], directory: Path, link_rate: float,
                 redundancy: float) -> None:
    clients, servers, metadata_servers = (
        [Machine(path) for path in sorted(directory.glob(f"{role}-*.jsonl"),
                                          key=lambda path: int(path.stem.rpartition("-")[2]))]
        for role in ("client", "data", "metadata"))
    repeat = max(result["repeats"], key=lambda repeat: float(repeat["stall_s"]))
    machine_times = repeat["machine_times"]
    if len(clients) != len(machine_times) or not servers or not metadata_servers:
        raise SystemExit(f"{directory} needs records of {len(machine_times)} clients, of the data "
                         "servers and of the metadata servers")
    start, stall = repeat["start_unix_s"], repeat["stall_s"]
    limit = result["size_bytes"] * redundancy / len(servers) / link_rate
    print(f"The stall is {stall:.1f} s, {stall / limit:.2f} times the {limit:.1f} s that the links "
          f"of {len(servers)} data servers need. Verified: {result['verified']}.\n")

    closed_times = [times["closed_s"] for times in machine_times]
    received_times = [server.find_receive_end(start, start + stall) - start for server in servers]
    print_table(["Machines finished, s", "Half", "90%", "Last", "Long tail"], [
        describe_finish_times("Create", [repeat["create_s"]]),
        describe_finish_times("Open", [times["opened_s"] for times in machine_times]),
        describe_finish_times("Write calls", [times["written_s"] for times in machine_times]),
        describe_finish_times("Data servers received", received_times),
        describe_finish_times("Sync and close", closed_times),
        describe_finish_times("Header and rename", [stall])])

    end = start + get_percentile(closed_times, 90)
    active_server = max(metadata_servers, key=lambda server: server.get_rate("packets", start, end))
    print_table(["Up to the 90%", *STATES, "Mean use of link, cores, disk", "Cores by program",
                 "Packets/s", "Retransmissions/s"],
                [describe_usage("Clients", clients, start, end, math.inf),
                 describe_usage("Data servers", servers, start, end, link_rate),
                 describe_usage("Metadata server", [active_server], start, end, math.inf)])

    call_seconds = {call: sum(times[f"total_{call}_s"] for times in machine_times)
                    / result["clients"] for call in repeat["calls"]}
    print("The mean rank spent " + ", ".join(f"{seconds:.1f} s in {call}"
                                             for call, seconds in call_seconds.items()) + ".\n")
    print_table(["Request", "Count", "In the second before", "Median, ms", "Slowest 1%, ms"],
                [[f"{call} call", "", "", *(f"{seconds * 1000:,.2f}" for seconds in times.values())]
                 for call, times in repeat["calls"].items()]
                + describe_requests([active_server, *servers], start, start + stall))

    print_table(["Last machines", "Finished, s", "Traffic, MiB", "CPU-s per GB", "Stolen",
                 "Mean use of link, cores, disk"],
                describe_last_machines("client", clients, closed_times, start, math.inf)
                + describe_last_machines("data server", servers, received_times, start, link_rate))


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("--link-mbit-s", type=float, required=True, help="of each data server")
    parser.add_argument("--redundancy", type=float, default=2, help="stored bytes per file byte")
    arguments = parser.parse_args()
    print_report(json.load(sys.stdin), arguments.directory, arguments.link_mbit_s * 1e6 / 8,
                 arguments.redundancy)


if __name__ == "__main__":
    run_command()
