"""Several data servers behind slow links."""

import concurrent.futures
import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from support.network import has_network_privileges
from support.rate_limited_cluster import start_rate_limited_cluster

MIB = 1 << 20
SLOW_NODES = ("ds0", "ds1")
SAVE_TIMEOUT = 45


@pytest.mark.skipif(not has_network_privileges(),
                    reason="rate limits need root and network namespaces")
def test_file_leaves_two_servers_behind_slow_links(work_directory: Path) -> None:
    """Each slow link would need over 130 s for its part of the file."""
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster = start_rate_limited_cluster(stack, work_directory, 6, 100 * MIB,
                                             metadata_servers=1)
        for node in SLOW_NODES:
            subprocess.run(f"tc qdisc replace dev {node} root tbf rate 500kbit burst 16k "
                           "latency 100ms".split(), check=True)
        write = executor.submit(cluster.start_client().write_file, "/file", os.urandom(24 * MIB))
        is_complete = bool(concurrent.futures.wait([write], SAVE_TIMEOUT).done)
        for node in SLOW_NODES:
            subprocess.run(f"tc qdisc del dev {node} root".split(), check=True)
        write.result()
    assert is_complete
