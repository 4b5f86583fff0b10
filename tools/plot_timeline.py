#!/usr/bin/python3
"""Plots the result of `leasefs bench checkpoint --timeline --json`, from standard input."""

import argparse
import json
import sys
from typing import Any

import numpy
from matplotlib.figure import Figure

MIB = 1 << 20
# The label, the columns whose sum is drawn, a factor, and whether they are counters.
SERVER_PLOTS = [
    ("Received, MiB/s", ["written_bytes", "copied_bytes"], 1 / MIB, True),
    ("Waiting at clients, MiB", ["waiting_bytes"], 1 / MIB, False),
    ("Receive window, MiB", ["receive_window_bytes"], 1 / MIB, False),
    ("Queue delay, ms", ["queue_delay_s"], 1000, False),
    ("Irregular segments/s", ["irregular_segment_count"], 1, True),
]
MIN_INTERVAL_S = 0.1


def plot_server(axes: Any, server: dict[str, list[float]], columns: list[str], factor: float,
                is_counter: bool) -> None:
    # Two polls can see the same heartbeat.
    is_new = numpy.diff(server["time_s"], prepend=-numpy.inf) > MIN_INTERVAL_S
    times = numpy.array(server["time_s"])[is_new]
    values = factor * numpy.sum([server[column] for column in columns], axis=0)[is_new]
    if is_counter:
        times, values = times[1:], numpy.diff(values).clip(min=0) / numpy.diff(times)
    axes.plot(times, values, linewidth=0.6)


def plot_timeline(timeline: dict[str, Any], title: str) -> Figure:
    figure = Figure(figsize=(10, 13), layout="constrained")
    figure.suptitle(title)
    *server_axes, client_axes = figure.subplots(len(SERVER_PLOTS) + 1, sharex=True)
    for axes, (label, columns, factor, is_counter) in zip(server_axes, SERVER_PLOTS):
        for server in timeline["servers"].values():
            plot_server(axes, server, columns, factor, is_counter)
        axes.set(ylabel=label, ylim=(0, None))
    order = numpy.argsort(timeline["clients"]["closed_s"])
    for field, times in timeline["clients"].items():
        client_axes.plot(numpy.array(times)[order], range(len(order)), ".", markersize=2,
                         label=field.removesuffix("_s"))
    client_axes.set(xlabel="Seconds", ylabel="Clients, by their end", xlim=(0, None))
    client_axes.legend(markerscale=5)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", help="an image file, such as timeline.png or timeline.svg")
    options = parser.parse_args()
    try:
        result = json.loads(sys.stdin.read().splitlines()[-1])
        repeat = max(result["repeats"], key=lambda repeat: float(repeat["stall_s"]))
        timeline = repeat["timeline"]
    except (IndexError, KeyError, TypeError, ValueError) as error:
        parser.error(f"standard input is no result of `bench checkpoint --timeline`: {error!r}")
    title = f"{result['clients']} clients, {result['pattern']}: stall of {repeat['stall_s']:.2f} s"
    plot_timeline(timeline, title).savefig(options.output)


if __name__ == "__main__":
    main()
