"""Runs one scenario of tests/unit/api/process_scenarios.c, or `reload`. FINDS.md describes each.
Usage: process_failures.py SCENARIO [--control]
"""
import os
import sys

from client_support import IS_CONTROL, compile_program, run_reproducer, start_cluster
from harness import BUILD, Library, format_result, run_command

SOURCE_PATH = (
    f"{os.path.dirname(os.path.abspath(__file__))}/../../../tests/unit/api/process_scenarios.c"
)
RELOAD = """import _ctypes, sys
for _ in range(int(sys.argv[2])): _ctypes.dlclose(_ctypes.dlopen(sys.argv[1]))"""


def check_promise(stack, directory):
    scenario, extra_path = sys.argv[1], f"{directory}/extra"
    if scenario == "reload":
        result = run_command(
            sys.executable,
            "-c",
            RELOAD,
            f"{BUILD}/lib/libleasefs.so",
            1 if IS_CONTROL else 2,
            cwd=directory,
        )
        return result.returncode == 0, "exit status 0", format_result(result)
    cluster = start_cluster(stack, directory)
    assert cluster.run_cli("mkdir", "--compression", "always", "/directory").returncode == 0
    if scenario == "write_from_mapping":
        cluster.mount_directory(extra_path)
    if scenario == "fork_during_log_message":
        extra_path = cluster.binary
    result = run_command(
        compile_program(directory, open(SOURCE_PATH).read()),
        scenario,
        "control" if IS_CONTROL else "trigger",
        cluster.config,
        "/directory/file",
        extra_path,
        timeout=60,
    )
    assert result.returncode not in (2, 124), format_result(result)
    library = Library(cluster.config)
    if scenario == "save_records_at_exit" and result.returncode == 0:
        data = library.read_bytes(library.open_file("/directory/file", os.O_RDONLY), 1 << 16, 0)
        return (
            set(data) == set(b"R"),
            "only the byte R",
            f"exit status 0 and {len(data) - data.count(b'R')} other bytes",
        )
    may_fail = scenario.endswith("_limit") and not IS_CONTROL
    return (
        result.returncode in (0, int(may_fail)),
        "success or an errno value" if may_fail else "success",
        format_result(result),
    )


run_reproducer(check_promise)
