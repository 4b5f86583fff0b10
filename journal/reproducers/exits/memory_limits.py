"""Usage: memory_limits.py start|threads. Calls give ENOMEM under an RLIMIT_AS that has room for
them."""
import subprocess
import sys
from exits_support import IS_CONTROL, run_script, start_cluster
from harness import BUILD, format_result, log_line, run_command

LIMITS = {"start": [150, 300, 350, 400, 450, 600, 900], "threads": [128, 128]}


def check_limits():
    with start_cluster() as cluster:
        program, has_bug = f"{cluster.directory}/memory_probe", False
        subprocess.check_call(
            [
                "gcc",
                "-pthread",
                f"-I{BUILD}/../../include",
                f"{sys.path[0]}/memory_probe.c",
                f"-L{BUILD}/lib",
                f"-Wl,-rpath,{BUILD}/lib",
                "-lleasefs",
                "-o",
                program,
            ]
        )
        for free_mib in [0] if IS_CONTROL else LIMITS[sys.argv[1]]:
            result = run_command(program, cluster.config, sys.argv[1], free_mib, 8, timeout=20)
            log_line(free_mib, format_result(result))
            has_bug |= result.returncode == 1
        return has_bug


run_script(check_limits)
