"""Shared by the scripts of this directory."""
import os
import sys
import traceback
from harness import Cluster

IS_CONTROL = "--control" in sys.argv


def start_cluster(*options):
    return Cluster(f"/var/tmp/stress/exits{os.getpid()}", "--data-servers", "4", *options)


def add_mount(cluster, name):
    path = f"{cluster.directory}/{name}"
    return path, cluster.mount_directory(path)


def run_script(function):
    """Exits with 1 if `function` returns true, and with 2 if it raises."""
    try:
        has_bug = function()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
