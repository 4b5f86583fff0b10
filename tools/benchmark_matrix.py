#!/usr/bin/env python3
"""Runs every access pattern through the library and FUSE.

Starts its own cluster. Each round measures the disk limit with fio and then every cell once, so
that all cells see the same conditions. Prints a table, and the JSON result as the last line.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.delay import delay_traffic  # noqa: E402
from support.network import enter_private_network  # noqa: E402

REPOSITORY = Path(__file__).resolve().parents[1]
# The clients behind each round trip run under their own group id, from this one on.
FIRST_GROUP_ID = 61000
MIRROR_COUNT = 2
DISK_LIMIT = "disk limit"
KEPT_DIRECTORY = "/matrix-kept"
# Each mode writes new files and ends with them durable. Direct I/O from huge pages needs fewer
# memory segments per request, which doubles the rate of some disks.
FIO_MODES = {
    "buffered": ["--bs=1M", "--fallocate=none"],
    "buffered, periodic fdatasync": ["--bs=1M", "--fallocate=native", "--fdatasync=16"],
    "direct": ["--bs=4M", "--fallocate=native", "--direct=1"],
}
FIO_READ_MODE = ["--bs=4M", "--direct=1", "--rw=read"]
FIO_ENVIRONMENT = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}


class CommandError(Exception):
    """A child process exited with an error."""


@dataclasses.dataclass(frozen=True)
class Workload:
    arguments: str  # Of `leasefs bench`.
    fields: tuple[str, ...]  # The figures of its result that the table shows.
    is_reread: bool = False  # The figures are those of a second read, from the servers' caches.


@dataclasses.dataclass(frozen=True)
class Interface:
    name: str
    arguments: list[str]
    removal_command: list[object]  # Removes KEPT_DIRECTORY.
    group_id: int | None = None  # Selects the round trip of the benchmark's own connections.


def define_workloads(size_mib: int, client_count: int) -> dict[str, Workload]:
    rates = ("write_mib_s", "read_mib_s")
    checkpoint = f"checkpoint --size {size_mib}M"
    strided = f"{checkpoint} --pattern strided --read-pattern strided"
    return {
        "segmented": Workload(checkpoint, rates),
        "segmented-8k": Workload(f"{checkpoint} --record-size 8K", rates),
        "strided": Workload(strided, rates),
        "strided-warm": Workload(strided, ("read_mib_s",), is_reread=True),
        "grid": Workload(f"{checkpoint} --pattern grid", rates),
        "small-records": Workload(
            f"checkpoint --size {size_mib * 16}K --pattern strided --record-size 48 "
            "--records-per-call 1024", rates),
        "rotation": Workload(f"{checkpoint} --repeat 3 --skew 0.5 --readers 4",
                             ("write_mib_s", "reader_p99_s")),
        "file-per-rank": Workload(
            f"metadata --files-per-client 1 --file-size {size_mib * 1024 // client_count}K", rates),
        "history": Workload("history --readers 4", ("records_per_s",)),
        "small-files": Workload("metadata",
                                ("create_per_s", "stat_per_s", "read_per_s", "remove_per_s")),
    }


def run_command(command: Sequence[object], environment: dict[str, str] | None = None,
                group_id: int | None = None) -> str:
    """Returns the standard output of `command`, which runs with `environment` added."""
    arguments = [str(argument) for argument in command]
    process = subprocess.run(arguments, env={**os.environ, **(environment or {})}, text=True,
                             capture_output=True, check=False, group=group_id)
    if process.returncode != 0:
        raise CommandError(f"{' '.join(arguments)} exited with {process.returncode}:\n"
                           f"{process.stderr[-2000:]}{process.stdout[-2000:]}")
    return process.stdout


def measure_disk_limit(parent: Path, size_mib: int, job_count: int) -> dict[str, dict[str, float]]:
    """Returns the MiB/s of user data that each fio mode would allow with mirroring, by field."""
    def run_fio(directory: str, direction: str, arguments: list[str]) -> float:
        output = run_command(
            ["fio", "--name=limit", f"--directory={directory}", f"--numjobs={job_count}",
             f"--size={max(4, MIRROR_COUNT * size_mib // job_count)}M", "--group_reporting",
             "--output-format=json", *arguments], FIO_ENVIRONMENT)
        return float(json.loads(output)["jobs"][0][direction]["bw"]) / 1024

    write_limits, read_limits = {}, {}
    for mode, arguments in FIO_MODES.items():
        with tempfile.TemporaryDirectory(dir=parent) as directory:
            write_limits[mode] = run_fio(
                directory, "write", ["--rw=write", "--end_fsync=1", *arguments]) / MIRROR_COUNT
            if mode == "direct":
                read_limits[mode] = run_fio(directory, "read", FIO_READ_MODE)
    return {"write_mib_s": write_limits, "read_mib_s": read_limits}


def make_mount_interface(name: str, directories: str) -> Interface:
    removal_command: list[object] = ["rm", "-r", directories.split(",")[0] + KEPT_DIRECTORY]
    return Interface(name, ["--mount", directories], removal_command)


@contextlib.contextmanager
def start_clients(options: argparse.Namespace, directory: Path,
                  round_trip_us: int) -> Iterator[list[Interface]]:
    """Yields the interfaces that are `round_trip_us` away from the cluster in `directory`."""
    config = ["--config", str(directory / "cluster/client.toml")]
    suffix, group_id = "", None
    with contextlib.ExitStack() as cleanups:
        if round_trip_us > 0:
            suffix = f" {round_trip_us / 1000:g} ms"
            group_id = FIRST_GROUP_ID + options.round_trips_us.index(round_trip_us)
            cleanups.enter_context(delay_traffic(options.binary.with_name("leasefs_packet_delay"),
                                                 group_id, round_trip_us // 2, round_trip_us // 2))
        mount_count = options.mounts if "fuse" in options.interfaces else 0
        mount_points = [directory / f"mount{round_trip_us}-{index}" for index in range(mount_count)]
        for mount_point in mount_points:
            mount_point.mkdir()
            run_command([options.binary, "mount", *config, mount_point], group_id=group_id)
            cleanups.callback(run_command, ["fusermount3", "-u", "-z", mount_point])
        removal_command = [options.binary, "rm", *config, "-r", KEPT_DIRECTORY]
        interfaces = {
            "library": Interface(f"library{suffix}", config, removal_command, group_id),
            "fuse": make_mount_interface(f"fuse{suffix}", ",".join(map(str, mount_points)))}
        yield [interfaces[name] for name in options.interfaces]


@contextlib.contextmanager
def start_interfaces(options: argparse.Namespace, directory: Path) -> Iterator[list[Interface]]:
    """Starts a cluster and its mounts in `directory`, and stops them on exit."""
    cluster = directory / "cluster"
    with contextlib.ExitStack() as cleanups:
        if any(options.round_trips_us):
            cleanups.enter_context(enter_private_network())
        run_command([options.binary, "cluster", "up", "--dir", cluster,
                     "--data-servers", options.data_servers])
        cleanups.callback(run_command, [options.binary, "cluster", "down", "--dir", cluster])
        interfaces = []
        for round_trip_us in dict.fromkeys(options.round_trips_us):
            interfaces += cleanups.enter_context(start_clients(options, directory, round_trip_us))
        yield interfaces + [
            make_mount_interface(name, directories) for name, directories in options.peer]


def run_cell(options: argparse.Namespace, workload: Workload, interface: Interface) -> Any:
    """Returns the result of `leasefs bench`."""
    command = [options.binary, "bench", *workload.arguments.split(), "--json",
               "--clients", options.clients, *interface.arguments]
    if not workload.is_reread:
        return json.loads(run_command(command, group_id=interface.group_id))
    command += ["--directory", KEPT_DIRECTORY]
    seed = json.loads(run_command([*command, "--keep"]))["seed"]
    output = run_command([*command, "--verify-only", "--seed", seed], group_id=interface.group_id)
    run_command(interface.removal_command)
    return json.loads(output)


def run_matrix(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    workloads = define_workloads(options.size_mib, options.clients)
    limits = []
    figures: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with start_interfaces(options, directory) as interfaces:
        for round_index in range(options.runs):
            limits.append(measure_disk_limit(directory, options.size_mib, options.data_servers))
            for field, modes in limits[-1].items():
                figures[f"{DISK_LIMIT}: {field}"]["fio"].append(max(modes.values()))
            for name in options.workloads:
                for interface in interfaces:
                    print(f"round {round_index + 1}: {name}, {interface.name}", file=sys.stderr)
                    result = run_cell(options, workloads[name], interface)
                    for field in workloads[name].fields:
                        figures[f"{name}: {field}"][interface.name].append(result[field])
    return {"clients": options.clients, "data_servers": options.data_servers,
            "size_mib": options.size_mib, "fio_modes_mib_s": limits, "figures": figures}


def format_cell(values: list[float], limits: list[float]) -> str:
    """Returns the median and range, and with `limits` the median share of the round's limit."""
    precision = ".3g" if max(values) < 100 else ".0f"
    text = (f"{statistics.median(values):{precision}} "
            f"({min(values):{precision}}-{max(values):{precision}})")
    if limits:
        text += f" {statistics.median(value / limit for value, limit in zip(values, limits)):.0%}"
    return text


def format_table(figures: dict[str, dict[str, list[float]]]) -> str:
    def get_limits(row_name: str) -> list[float]:
        workload, field = row_name.split(": ")
        if workload == DISK_LIMIT or workload.endswith("-warm"):
            return []
        return figures.get(f"{DISK_LIMIT}: {field}", {}).get("fio", [])

    columns = list(dict.fromkeys(column for cells in figures.values() for column in cells))
    rows = [["median (range), share of the limit", *columns], ["---"] * (len(columns) + 1)]
    rows += [[name, *(format_cell(cells[column], get_limits(name)) if column in cells else ""
                      for column in columns)] for name, cells in figures.items()]
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows)


def parse_peer(text: str) -> tuple[str, str]:
    name, _, directories = text.partition("=")
    if not directories:
        raise argparse.ArgumentTypeError(f"'{text}' is not NAME=DIR[,DIR...]")
    return name, directories


def parse_count(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"'{text}' is not a positive integer")
    return int(text)


def parse_round_trip(text: str) -> int:
    return 0 if text == "0" else parse_count(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="an existing directory on the disk to measure")
    parser.add_argument("--binary", type=lambda text: Path(text).resolve(), help="leasefs program",
                        default=REPOSITORY / "build/release/bin/leasefs")
    for flag, default, description in [("--clients", 32, "writing clients"),
                                       ("--data-servers", 8, "data servers, and fio jobs"),
                                       ("--mounts", 8, "FUSE mounts"),
                                       ("--size-mib", 2048, "size of a checkpoint"),
                                       ("--runs", 3, "rounds")]:
        parser.add_argument(flag, type=parse_count, default=default, help=description)
    for flag, choices in [("--workloads", list(define_workloads(1, 1))),
                          ("--interfaces", ["library", "fuse"])]:
        parser.add_argument(flag, nargs="+", choices=choices, default=choices, help="cells to run")
    parser.add_argument("--round-trips-us", nargs="+", type=parse_round_trip,
                        default=[0, 100, 2000] if os.geteuid() == 0 else [0],
                        help="added between clients and servers; any but 0 needs root")
    parser.add_argument("--peer", type=parse_peer, action="append", default=[],
                        metavar="NAME=DIR[,DIR...]", help="also measure this mounted file system")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    try:
        directory = Path(tempfile.mkdtemp(prefix="matrix-", dir=options.directory)).resolve()
        print(f"working in {directory}, which is kept after an error", file=sys.stderr)
        result = run_matrix(options, directory)
    except (CommandError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"benchmark_matrix: {error}")
    shutil.rmtree(directory)
    print(format_table(result["figures"]))
    print(json.dumps(result))


if __name__ == "__main__":
    main()
