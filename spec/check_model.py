#!/usr/bin/env python3
"""Checks the models exhaustively with Spin, and that each mutation violates an assertion."""

import argparse
import concurrent.futures
import dataclasses
import os
import pathlib
import re
import subprocess
import sys
import tempfile

MODEL_DIRECTORY = pathlib.Path(__file__).resolve().parent

# The model, and the definitions of its macros.
CONFIGURATIONS = {
    "fencing": "layouts.pml WRITE_COUNT=0 GRANT_COUNT=2 FAILOVER_COUNT=2",
    "fencing_long_lease": "layouts.pml WRITE_COUNT=0 GRANT_COUNT=2 FAILOVER_COUNT=1 LEASE=2",
    "clients": "layouts.pml HAS_FENCES=0 WRITE_COUNT=2 GRANT_COUNT=2 FAILOVER_COUNT=1",
    "silence": "layouts.pml HAS_FENCES=0 HAS_SILENCE=1 WRITE_COUNT=2 FAILOVER_COUNT=1",
    "combined": "layouts.pml WRITE_COUNT=1 GRANT_COUNT=1 FAILOVER_COUNT=1",
    "shards": "shards.pml CHANGE_COUNT=2",
    "shards_moves": "shards.pml CHANGE_COUNT=3 LOSS_COUNT=1",
    "shards_lost": "shards.pml SPARE_COUNT=0 CHANGE_COUNT=1 LOSS_COUNT=3 RESTART_COUNT=1",
    "stripe_fences": "stripe_fences.pml",
    "stamps": "stamps.pml",
    "stamps_failover": "stamps.pml FAILOVER_COUNT=1 END_TIME=4",
    "stamps_old_client": "stamps.pml HAS_OLD_CLIENT=1",
    "stamps_clock_stop": "stamps.pml HAS_CLOCK_STOP=1 END_TIME=5",
    "stamps_truncate": "stamps.pml HAS_TRUNCATE=1 END_TIME=4",
}
LARGE_CONFIGURATIONS = {
    "fencing_large": "layouts.pml WRITE_COUNT=0 GRANT_COUNT=3 FAILOVER_COUNT=2 LEASE=2",
    "clients_large": "layouts.pml HAS_FENCES=0 WRITE_COUNT=2 GRANT_COUNT=2 FAILOVER_COUNT=2",
    "combined_large": "layouts.pml WRITE_COUNT=1 GRANT_COUNT=2 FAILOVER_COUNT=0",
    "shards_large": "shards.pml CHANGE_COUNT=3 RESTART_COUNT=1",
    "stamps_large": "stamps.pml FAILOVER_COUNT=1 HAS_OLD_CLIENT=1 WRITE_COUNT=3 END_TIME=6",
}
# The configuration in which each MUTATE_* macro must cause a violation.
MUTATIONS = {
    "FENCE_CHECK": "fencing",
    "FENCE_WAIT": "fencing",
    "RELEASED_RANGES": "fencing",
    "JOURNALED_RETURN": "fencing",
    "CLOSED_START": "fencing",
    "GRACE_PERIOD": "fencing",
    "GRACE_STAMP": "clients",
    "SILENCE_WAIT": "silence",
    "SILENCE_END": "silence",
    "BARRIER": "clients",
    "COMMIT_LEASE_CHECK": "clients",
    "JOURNALED_OUTCOME": "clients",
    "INDEX_IN_KEY": "shards_moves",
    "INCARNATION_CHECK": "shards_moves",
    "CHANGED_EPOCH": "shards_moves",
    "SYNCING_ACKNOWLEDGEMENT": "shards_moves",
    "COMMIT_COUNT": "shards_moves",
    "INDEX_CHANGE": "shards_moves",
    "RETIREMENT_COUNT": "shards_moves",
    "REMOVAL_WAIT": "shards_moves",
    "RESTART_SYNC": "shards_moves",
    "UNCOMMITTED_COPY": "shards_moves",
    "SKIPPED_COMMIT": "shards_lost",
    "STRIPE_FENCE_CHECK": "stripe_fences",
    "STRIPE_FENCE_MEMORY": "stripe_fences",
    "JOURNALED_STRIPE_FENCE": "stripe_fences",
    "COPY_FENCE": "stripe_fences",
    "MARGIN_WAIT": "stamps",
    "MARGIN_CALLBACK": "stamps",
    "ACKNOWLEDGEMENT_WAIT": "stamps",
    "EARLY_MARGIN_END": "stamps",
    "LEASE_OVERLAP": "stamps",
    "LEASE_START": "stamps",
    "LEASE_EXPIRY": "stamps",
    "RELEASE_WAIT": "stamps",
    "GRANT_FLOOR": "stamps",
    "LOSS_TIME": "stamps_truncate",
    "LEASE_TERM": "stamps_failover",
    "LEASE_GRACE": "stamps_failover",
    "OLD_CLIENT_WAIT": "stamps_old_client",
    "OLD_CLIENT_REFUSAL": "stamps_old_client",
    "LEASE_CLOCK_CHECK": "stamps_clock_stop",
}


@dataclasses.dataclass
class Check:
    name: str
    configuration: str
    expects_violation: bool = False


def run_verifier(check: Check) -> str:
    """Generates, compiles and runs the verifier. Returns its output."""
    model_name, *macros = check.configuration.split()
    definitions = [f"-D{macro}" for macro in macros]
    optimization = "-O0" if check.expects_violation else "-O1"
    commands = [
        ["spin", *definitions, "-a", str(MODEL_DIRECTORY / model_name)],
        ["gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"],
        ["./pan", "-n", "-w23"],
    ]
    with tempfile.TemporaryDirectory() as directory:
        for command in commands:
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            if result.returncode != 0:
                raise RuntimeError(f"{command} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def run_check(check: Check) -> bool:
    """Prints the outcome of `check`. Returns True if it is the expected one."""
    output = run_verifier(check)
    violation = re.search(r"assertion violated\s+(.*) \(at depth", output)
    state_count = re.search(r"(\S+) states, stored", output)
    is_exhaustive = "errors: 0" in output and not re.search("too small|not completed", output)
    has_passed = violation is not None if check.expects_violation else is_exhaustive
    if not has_passed or state_count is None:
        print(f"FAILED {check.name}\n{output}", flush=True)
        return False
    outcome = f"violates {violation[1][:70]}" if violation else f"{state_count[1]} states, no error"
    print(f"ok {check.name}: {outcome}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--large", action="store_true", help="add the larger configurations")
    parser.add_argument("--mutation", choices=MUTATIONS, help="check only this mutation")
    arguments = parser.parse_args()

    configurations = CONFIGURATIONS | (LARGE_CONFIGURATIONS if arguments.large else {})
    checks = [] if arguments.mutation else [Check(*entry) for entry in configurations.items()]
    checks += [
        Check(f"MUTATE_{name}", f"{CONFIGURATIONS[configuration]} MUTATE_{name}", True)
        for name, configuration in MUTATIONS.items()
        if arguments.mutation in (None, name)
    ]
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return 0 if all(list(executor.map(run_check, checks))) else 1


if __name__ == "__main__":
    sys.exit(main())
