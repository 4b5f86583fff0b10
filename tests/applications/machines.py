"""Runs programs on the mounts of one cluster. Each mount stands for a machine."""

import subprocess
import sys

from support.build import REPOSITORY

COMMAND_TIMEOUT_SECONDS = 600


class Machines:
    """`paths` are the mount points."""

    def __init__(self, cluster, mount_count):
        self.cluster = cluster
        self.mounts = [cluster.mount() for _ in range(mount_count)]
        self.paths = [mount.path for mount in self.mounts]
        self.environment = {**cluster.environment, "PYTHONPATH": str(REPOSITORY / "tests")}

    def run_command(self, *command, mount_index=0, check=True):
        """Runs `command` in a mount point and returns the CompletedProcess."""
        result = subprocess.run([*map(str, command)], cwd=self.paths[mount_index],
                                env=self.environment, capture_output=True, text=True,
                                timeout=COMMAND_TIMEOUT_SECONDS)
        assert not check or result.returncode == 0, (
            f"{command} exited with {result.returncode}:\n{result.stdout[-4000:]}\n"
            f"{result.stderr[-8000:]}")
        return result

    def run_scenarios(self, module):
        """Runs the check_* functions of `module` in a process of their own."""
        self.run_command(sys.executable, "-m", "applications.scenario_runner", module.__name__,
                         *self.paths)
