"""Runs every check on LEASEFS_BUILD, three at a time: OUTPUT_DIRECTORY [SEED].

Exits with 1 if a check has an unexpected result. Each check logs to OUTPUT_DIRECTORY/NAME.txt.
"""
import concurrent.futures
import os
import subprocess
import sys
import time
from pathlib import Path

# Each sequence has (name, command) pairs. {0} is the seed, and {1} the output directory.
SEQUENCES = [
    [("ledgers", "../ledgers/ledger_recorder.py {0} 80 {1}/ledgers 2 2")],
    [("continuity", "../histories/history_recorder.py {0} 100 single {1}/continuity"),
     ("history-plants", "../histories/history_checker.py {1}/continuity --plant")],
    [("servers", "chronicle_recorder.py {0} 100 servers {1}/servers")],
    [("etcd-hang", "chronicle_recorder.py {0} 60 etcd_hang {1}/etcd-hang")],
    [("histories", "../histories/history_recorder.py {0} 120 all {1}/histories")],
    [("hang", "chronicle_recorder.py {0} 90 hang {1}/hang")],
    [("all", "chronicle_recorder.py {0} 100 all {1}/all 3")],
    [("single", "chronicle_recorder.py {0} 80 single {1}/single"),
     ("chronicle-plants", "chronicle_checker.py {1}/single --plant")],
    [("wide-files", "wide_file_fuzzer.py {0} 8")],
    [("hang-and-empty-mirror", "hang_scenarios.py one,empty 3")],
    [("hang-on-all-servers", "hang_scenarios.py all,drain,failover")],
]


def run_sequence(sequence: list[tuple[str, str]], seed: str, directory: Path) -> bool:
    exit_codes = []
    for name, command in sequence:
        start_time, log_path = time.monotonic(), directory / f"{name}.txt"
        with log_path.open("w") as log:
            exit_codes.append(subprocess.call(
                [sys.executable, *(word.format(seed, directory) for word in command.split())],
                cwd=Path(__file__).parent, stdout=log, stderr=log))
        print(f"{name}: {'FAILED' if exit_codes[-1] else 'passed'} in "
              f"{time.monotonic() - start_time:.0f} s", flush=True)
    return not any(exit_codes)


if __name__ == "__main__":
    os.environ["LEASEFS_BUILD"] = os.path.abspath(os.environ["LEASEFS_BUILD"])
    output_directory, first_seed = Path(sys.argv[1]).resolve(), [*sys.argv[2:], "10"][0]
    output_directory.mkdir(parents=True)
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        results = list(pool.map(
            lambda sequence: run_sequence(sequence, first_seed, output_directory), SEQUENCES))
    sys.exit(not all(results))
