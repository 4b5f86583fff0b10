#!/usr/bin/env python3
"""docs/sharing.md: the path of --to and the existing directories above it are not compared.

Trigger: /run, with mode 0700, is deleted and created again with mode 0755.
Expected: `undelete /run/output/file --to /run/output/file` succeeds. Got: an error, "use --to".
The control also creates /run/output again.
"""
import subprocess

from harness import format_result
from placement_support import IS_CONTROL, TestCluster, run_reproducer


def check_promise():
    cluster = TestCluster(2)
    cluster.check_cli("trash", "set", "/", "--retention", "1d")
    cluster.mount_directory(f"{cluster.root}/mount")
    subprocess.check_call(
        "umask 077; mkdir -p run/output; touch run/output/file; rm -r run; umask 022; mkdir -p "
        + ("run/output" if IS_CONTROL else "run"), shell=True, cwd=f"{cluster.root}/mount")
    result = cluster.run_cli("undelete", "/run/output/file", "--to", "/run/output/file")
    return result.returncode == 0, "success", format_result(result)


run_reproducer(check_promise)
