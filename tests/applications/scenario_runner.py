"""Runs the check_* functions of a module: scenario_runner MODULE MOUNT_POINT...

Each function gets a new directory, as seen through each mount. All of them run, even if one fails.
"""

import faulthandler
import importlib
import inspect
import sys
import traceback
from pathlib import Path

from applications.machines import COMMAND_TIMEOUT_SECONDS


def run_scenarios(module_name, *mount_points):
    """Returns the names of the scenarios that failed."""
    scenarios = dict(inspect.getmembers(importlib.import_module(module_name), inspect.isfunction))
    names = [name for name in scenarios if name.startswith("check_")]
    assert names, f"{module_name} has no scenarios"
    failed_names = []
    for name in names:
        directories = [Path(mount_point, name) for mount_point in mount_points]
        directories[0].mkdir()
        try:
            scenarios[name](*directories[:len(inspect.signature(scenarios[name]).parameters)])
        except BaseException:
            traceback.print_exc()
            failed_names.append(name)
    return failed_names


if __name__ == "__main__":
    faulthandler.enable()
    faulthandler.dump_traceback_later(COMMAND_TIMEOUT_SECONDS - 60, exit=True)
    if failures := run_scenarios(*sys.argv[1:]):
        sys.exit(f"failed scenarios: {failures}")
