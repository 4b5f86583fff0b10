"""Runs programs and `leasefs` commands as other users, which needs root."""

import os
import subprocess

import pytest

from support.cluster import parse_json_output

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


def run_as_user(user_id, *command, setpriv_options=()):
    """The user's only group has the same id. Returns the CompletedProcess."""
    return subprocess.run(
        ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups", *setpriv_options,
         *map(str, command)], cwd="/", env={"PATH": os.defpath, "LC_ALL": "C"}, text=True,
        capture_output=True, timeout=120)


def write_key_config(cluster, key_name):
    """Creates a key such as "client-2" or "user-1000", and returns a configuration with it."""
    kind, *numbers = key_name.split("-")
    arguments = ["--user", numbers.pop(0)] if kind == "user" else []
    arguments += ["--serial", *numbers] if numbers else []
    cluster.run_command("keygen", "--dir", cluster.directory, *arguments)
    return cluster.write_client_config(key_file=f"{key_name}.key")


class KeyHolder:
    """Runs `leasefs` commands with one key."""

    def __init__(self, cluster, key_name):
        self.cluster = cluster
        self.config_path = write_key_config(cluster, key_name)

    def run_command(self, *arguments, **options):
        return self.cluster.run_command(*arguments, "--config", self.config_path, **options)

    def run_json_command(self, *arguments, **options):
        return parse_json_output(self.run_command(*arguments, "--json", **options).stdout)


def expect_command_error(runner, message, *arguments):
    """`runner` is a Cluster or a KeyHolder."""
    result = runner.run_command(*arguments, check=False)
    assert result.returncode != 0 and message in result.stderr, (arguments, result.stderr)
