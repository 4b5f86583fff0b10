#!/usr/bin/env python3
"""Times unmodified programs on mounts of one file system, and prints the results as JSON.

Each result is verified through another mount than the one that wrote it.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(REPOSITORY / "tests"))

from applications.mpi_jobs import MPIRUN  # noqa: E402

Results = dict[str, float]

NETCDF_MIB = 256  # As in netcdf_records.f90.
RANK_COUNT = 8
GRID_SIZE = (32, 512, 1024)  # Of 8-byte values, so that the rows of a tile have 4 KiB.
STEP_COUNT = 2
GRID_MIB = 256
# A mount caches the names of a file only once it has not changed for this long.
SETTLING_SECONDS = 1.1


def run_command(*command: object, **environment: object) -> str:
    variables = {**os.environ, **{name: str(value) for name, value in environment.items()}}
    return subprocess.check_output([*map(str, command)], env=variables, text=True)


def time_command(*command: object, **environment: object) -> float:
    start_time = time.monotonic()
    run_command(*command, **environment)
    return time.monotonic() - start_time


def measure_netcdf(options: argparse.Namespace, directories: list[Path], local: Path) -> Results:
    program = local / "netcdf_records"
    run_command("gfortran", "-O2", "-I/usr/include", REPOSITORY / "tools/netcdf_records.f90",
                "-lnetcdff", "-o", program)
    results = {}
    for mode in ["stream", "nofill", "fill"]:
        seconds = float(run_command(program, mode, directories[0] / mode))
        results[f"netcdf_{mode}_mib_s"] = NETCDF_MIB / seconds
        if mode != "stream":
            run_command(program, "verify", directories[1] / mode)
    return results


def run_mpi_job(launcher: list[str], directories: list[Path], *command: object,
                rank_count: int = RANK_COUNT, **environment: object) -> str:
    """Spreads the ranks over `directories`."""
    words: list[object] = []
    for directory in directories:
        words += ["-n", rank_count // len(directories), "-wdir", directory, *command, ":"]
    return run_command(*launcher, *words[:-1], **environment)


def measure_mpi(options: argparse.Namespace, directories: list[Path], local: Path) -> Results:
    sources = REPOSITORY / "examples/mpi_checkpoint"
    programs = {"ompio": options.binary.parent / "mpi_checkpoint", "mpich": local / "mpich"}
    # Debian builds PnetCDF only for Open MPI.
    run_command("mpicc.mpich", "-O2", sources / "main.c", sources / "mpiio_format.c", "-o",
                programs["mpich"], "-Wl,--defsym=kPnetcdfFormat=kMpiIoFormat",
                "-Wl,--defsym=kHdf5Format=kMpiIoFormat")
    launchers = {"ompio": [*MPIRUN, "--mca", "io", "ompio"],
                 "romio": [*MPIRUN, "--mca", "io", "romio321"], "mpich": ["mpirun.mpich"]}
    baseline = run_command(options.binary, "bench", "checkpoint", "--json", "--pattern", "grid",
                           "--files", 1, "--clients", RANK_COUNT, "--size", f"{GRID_MIB}M",
                           "--record-size", "4K", "--mount", ",".join(map(str, directories)))
    results = {"pwrite_mib_s": json.loads(baseline)["write_mib_s"]}
    cases = [("mpich", "mpiio", "independent", False), ("mpich", "mpiio", "independent", True),
             ("mpich", "mpiio", "collective", False)]
    for file_format in ["mpiio", "pnetcdf", "hdf5"]:
        cases += [("ompio", file_format, "independent", False),
                  ("ompio", file_format, "collective", False),
                  ("romio", file_format, "independent", True)]
    for library, file_format, access, has_hints in cases:
        hints = REPOSITORY / "packaging/config/romio-hints" if has_hints else os.devnull
        program = programs.get(library, programs["ompio"])
        arguments = [*GRID_SIZE, STEP_COUNT, "checkpoint"]
        output = run_mpi_job(launchers[library], directories, program, "write", file_format, access,
                             *arguments, ROMIO_HINTS=hints)
        run_mpi_job(launchers[library], directories[::-1], program, "restart", file_format,
                    "collective", *arguments)
        name = f"{library}{'_hints' * has_hints}_{file_format}_{access}_mib_s"
        results[name] = GRID_MIB / float(re.findall(r"saved in (\S+) s", output)[0])
        (directories[0] / "checkpoint").unlink()
    return results


def measure_mpi_open(options: argparse.Namespace, directories: list[Path], local: Path) -> Results:
    """A checkpoint of 2 MiB, whose time is that of MPI_File_open and MPI_File_close."""
    settings = {"ompio": ["io", "ompio"], "romio": ["io", "romio321"],
                "ompio_no_lock_test": ["io", "ompio", "--mca", "sharedfp", "^lockedfile"]}
    results = {}
    for rank_count in [16, 64]:
        for library, words in settings.items():
            output = run_mpi_job([*MPIRUN, "--mca", *words], directories,
                                 options.binary.parent / "mpi_checkpoint", "write", "mpiio",
                                 "collective", 64, 64, 64, 1, "checkpoint", rank_count=rank_count)
            results[f"{library}_{rank_count}_ranks_s"] = float(
                re.findall(r"saved in (\S+) s", output)[0])
    return results


def measure_listing(options: argparse.Namespace, directories: list[Path], local: Path) -> Results:
    def create_files(first_index: int) -> None:
        directory = directories[first_index % len(directories)]
        for index in range(first_index, options.file_count, len(directories)):
            (directory / f"file-{index}").touch(exist_ok=False)

    with ThreadPoolExecutor(len(directories)) as executor:
        list(executor.map(create_files, range(len(directories))))
    time.sleep(SETTLING_SECONDS)
    start_time = time.monotonic()
    lines = run_command("ls", "-l", directories[1]).splitlines()
    results = {"ls_files_per_s": options.file_count / (time.monotonic() - start_time)}
    if len(lines) != options.file_count + 1:
        sys.exit(f"ls printed {len(lines)} lines for {options.file_count} files")
    results["rm_files_per_s"] = options.file_count / time_command("rm", "-r", directories[1])
    return results


def measure_import(options: argparse.Namespace, directories: list[Path], local: Path) -> Results:
    def time_import(path: Path) -> float:
        return time_command("/usr/bin/python3", "-B", "-c", "import xarray", PYTHONPATH=path)

    source, target = local / "packages", directories[0] / "packages"
    for package in [*options.packages.glob("xarray*"), options.packages / "pandas",
                    options.packages / "numpy"]:
        shutil.copytree(package, source / package.name, ignore=shutil.ignore_patterns("tests"))
    run_command("/usr/bin/python3", "-m", "compileall", "-fqj0", source)
    file_count = sum(path.is_file() for path in (source / "xarray").rglob("*"))
    copy_seconds = time_command("cp", "-a", source / "xarray", directories[0])
    with ThreadPoolExecutor(32) as executor:
        copies = []
        shutil.copytree(source, target, copy_function=lambda *paths: copies.append(
            executor.submit(shutil.copy2, *paths)))
        for copy in copies:
            copy.result()
    time.sleep(SETTLING_SECONDS)
    results = {"cp_files_per_s": file_count / copy_seconds,
               "import_local_s": time_import(source),
               "import_first_s": time_import(directories[1] / "packages")}
    time.sleep(3)  # Every lease and idle handle ends.
    results["import_warm_s"] = time_import(directories[1] / "packages")
    return results


WORKLOADS: dict[str, Callable[[argparse.Namespace, list[Path], Path], Results]] = {
    "netcdf": measure_netcdf, "mpi": measure_mpi, "mpi-open": measure_mpi_open,
    "listing": measure_listing, "import": measure_import}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mounts", help="2, 4 or 8 mount points, separated by commas")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build/release/bin/leasefs")
    parser.add_argument("--file-count", type=int, default=5000, help="for the listing")
    parser.add_argument("--packages", type=Path, default=Path("/usr/lib/python3/dist-packages"),
                        help="the directory with xarray, pandas and numpy")
    options = parser.parse_args()
    mounts = [Path(path) for path in options.mounts.split(",")]
    results: Results = {}
    for name in options.workloads:
        directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=mounts[0]))
        with tempfile.TemporaryDirectory() as local:
            results |= WORKLOADS[name](options, [mount / directory.name for mount in mounts],
                                       Path(local))
        shutil.rmtree(directory, ignore_errors=True)
    print(json.dumps({name: float(f"{value:.3g}") for name, value in results.items()}))


if __name__ == "__main__":
    main()
