"""Starts a cluster of the build in LEASEFS_BUILD, in a private network namespace."""

import contextlib
import os
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

os.environ["LEASEFS_BINARY"] = os.environ["LEASEFS_BUILD"] + "/bin/leasefs"
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "tests"))

from support.cluster import Cluster  # noqa: E402
from support.network import enter_private_network  # noqa: E402


@contextlib.contextmanager
def run_cluster(**options: object) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(prefix="leasefs-programs-"))
    directory.chmod(0o755)
    with enter_private_network():
        cluster = Cluster(directory / "cluster", **options)
        try:
            cluster.start_all_nodes()
            yield cluster
        finally:
            cluster.shut_down()
            for line in cluster.find_crash_reports():
                print("CRASH", line)
            shutil.rmtree(directory)
