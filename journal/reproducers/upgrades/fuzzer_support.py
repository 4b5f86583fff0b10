"""Runs a function on a cluster of the build in LEASEFS_BUILD. Needs root."""
import contextlib
import os
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

os.environ["LEASEFS_BINARY"] = os.environ["LEASEFS_BUILD"] + "/bin/leasefs"
sys.path.append(str(Path(__file__).resolve().parents[3] / "tests"))

from support.cluster import Cluster  # noqa: E402
from support.network import enter_private_network  # noqa: E402


@contextlib.contextmanager
def run_cluster(**options: object) -> Iterator[Cluster]:
    """Keeps the cluster's directory after an exception."""
    directory = Path(tempfile.mkdtemp(prefix="leasefs-fuzzer-"))
    print(directory, flush=True)
    with enter_private_network():
        cluster = Cluster(directory / "cluster", **options)
        try:
            cluster.start_all_nodes()
            yield cluster
            assert not cluster.find_crash_reports(), cluster.find_crash_reports()
        finally:
            cluster.shut_down()
    shutil.rmtree(directory)
