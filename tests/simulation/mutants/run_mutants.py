#!/usr/bin/env python3
"""Disables one protocol rule at a time in a copy of the sources, and reports what detects it.

Exits with status 1 if a mutation is outdated or goes undetected, or the unmodified copy fails.
"""

import argparse
import collections
import contextlib
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

from mutations import MUTATIONS

REPOSITORY = pathlib.Path(__file__).resolve().parents[3]
# A mutation may leave a variable unused. A compiler flag for all files would defeat ccache.
DISABLE_WARNINGS = '#pragma clang diagnostic ignored "-Weverything"\n'


def run_command(command, directory, check=False):
    result = subprocess.run(
        command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace"
    )
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} failed:\n{result.stdout}")
    return result


def copy_sources(directory):
    for name in run_command(["git", "ls-files"], REPOSITORY, check=True).stdout.splitlines():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, directory / name)


def find_outdated_edits(names):
    """Returns a message for each edit whose `old_text` does not occur exactly once."""
    return [
        f"{name}: {edit.path} contains {edit.old_text!r} {count} times, expected once"
        for name in names
        for edit in MUTATIONS[name].edits
        if (count := (REPOSITORY / edit.path).read_text().count(edit.old_text)) != 1
    ]


@contextlib.contextmanager
def apply_edits(directory, edits):
    originals = {directory / edit.path: (directory / edit.path).read_text() for edit in edits}
    for edit in edits:
        text = (directory / edit.path).read_text()
        text = DISABLE_WARNINGS + text.replace(edit.old_text, edit.new_text)
        (directory / edit.path).write_text(text)
    yield
    for path, text in originals.items():
        path.write_text(text)


def run_simulator(directory, arguments, flags):
    """Returns a description of the failures, or None if every seed passes."""
    options = [f"--{name}={getattr(arguments, name)}" for name in ("count", "jobs")]
    result = run_command(["build/release/bin/leasefs_simulate", *options, *flags], directory)
    if result.returncode == 0:
        return None
    rule_by_seed = dict(reversed(re.findall(r"^seed (\d+): ([^:\d]+\d*)", result.stdout, re.M)))
    rules = ", ".join(rule for rule, _ in collections.Counter(rule_by_seed.values()).most_common())
    return f"{re.search(r'[0-9]+ of [0-9]+ seeds', result.stdout)[0]} ({rules})"


def run_scenarios(directory):
    """Returns a description of the failures, or None if every scenario passes."""
    command = ["build/release/bin/scenario_test", "--gtest_filter=*Scenario*"]
    result = run_command(command, directory)
    if result.returncode == 0:
        return None
    failed_names = sorted(set(re.findall(r"\[  FAILED  \] \S+?\.(\w+)", result.stdout)))
    return f"{len(failed_names)}, such as {failed_names[0]}" if failed_names else "crash"


def run_model(directory, model_mutation):
    """Returns the mutation's macro if Spin finds a violation with it, else None."""
    if model_mutation is None:
        return None
    result = run_command(["spec/check_model.py", "--mutation", model_mutation], directory)
    return f"MUTATE_{model_mutation}" if result.returncode == 0 else None


def build_and_test(directory, arguments, simulator_flags=()):
    command = ["ninja", "-C", "build/release", f"-j{arguments.jobs}"]
    run_command([*command, "leasefs_simulate", "scenario_test"], directory, check=True)
    return [run_simulator(directory, arguments, simulator_flags), run_scenarios(directory)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(MUTATIONS)}")
    parser.add_argument("--count", type=int, default=500, help="seeds per mutation")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(MUTATIONS):
        parser.error(f"unknown mutations: {sorted(unknown_names)}")
    mutation_names = arguments.names or list(MUTATIONS)
    if messages := find_outdated_edits(mutation_names):
        print("\n".join(messages))
        return 1

    with tempfile.TemporaryDirectory() as name:
        directory = pathlib.Path(name)
        copy_sources(directory)
        os.environ.update(CCACHE_BASEDIR=name, CCACHE_NOHASHDIR="true")
        run_command(["cmake", "--preset", "release"], directory, check=True)
        if any(failures := build_and_test(directory, arguments)):
            print(f"the unmodified sources fail: {failures}")
            return 1
        print("| Mutation | Simulator | Scenarios | Spin |\n| --- | --- | --- | --- |")
        undetected_count = 0
        for mutation_name in mutation_names:
            mutation = MUTATIONS[mutation_name]
            with apply_edits(directory, mutation.edits):
                failures = build_and_test(directory, arguments, mutation.simulator_flags)
            undetected_count += not any(failures)
            cells = [mutation_name, *failures, run_model(directory, mutation.model_mutation)]
            print(f"| {' | '.join(cell or 'none' for cell in cells)} |", flush=True)
    return 1 if undetected_count > 0 else 0


if __name__ == "__main__":
    sys.exit(main())
