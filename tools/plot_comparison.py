#!/usr/bin/python3
"""Plots the write rates in a CSV file: a bar for each median, and a dot for each run.

The columns are network, system, pattern, and write_mib_s with one value per run.
"""

import argparse
import csv
import statistics
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

Row = dict[str, str]

COLORS = ["#08519c", "#6baed6", "#c6dbef", "#e6952e"]


def list_values(rows: list[Row], column: str) -> list[str]:
    return list(dict.fromkeys(row[column] for row in rows))


def plot_network(axes: Any, rows: list[Row]) -> None:
    systems, patterns = list_values(rows, "system"), list_values(rows, "pattern")
    width = 1 / (len(systems) + 1)
    for row in rows:
        system_index, pattern_index = systems.index(row["system"]), patterns.index(row["pattern"])
        position = pattern_index + (system_index - (len(systems) - 1) / 2) * width
        rates = [float(rate) for rate in row["write_mib_s"].split()]
        axes.bar(position, statistics.median(rates), width, color=COLORS[system_index],
                 label=row["system"] if pattern_index == 0 else None)
        axes.plot([position] * len(rates), rates, "k.", markersize=3)
    axes.set_xticks(range(len(patterns)), patterns)
    axes.set_ylabel("Checkpoint size / stall, MiB/s")
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path, help="such as docs/figures/comparison.csv")
    parser.add_argument("output", type=Path, help="an SVG file")
    options = parser.parse_args()
    rows = list(csv.DictReader(options.input.read_text().splitlines()))
    networks = list_values(rows, "network")
    figure = Figure(figsize=(9, 3.4), layout="constrained")
    for index, network in enumerate(networks):
        axes = figure.add_subplot(1, len(networks), index + 1, title=network)
        plot_network(axes, [row for row in rows if row["network"] == network])
    figure.axes[0].legend(frameon=False)
    # With a fixed salt and no date, equal input gives an equal file.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "leasefs"})
    figure.savefig(options.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
