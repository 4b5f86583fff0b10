"""An append through a descriptor whose ftruncate has timed out, and takes effect afterwards."""

import os
import threading
import time
from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.processes import pause_process

TIMEOUT_SECONDS = 2
# After 8 transactions an append sends no write notice, which would cancel the truncate.
OLD_CONTENT = b"0123456789ab"
GAP = pytest.mark.xfail(
    strict=False, raises=AssertionError,
    reason="a late truncate does not recall its own layout, whose appends use the old size")


@pytest.mark.parametrize("has_reader", [False, pytest.param(True, marks=GAP)])
def test_append_after_a_timed_out_truncate_leaves_no_gap(
        start_cluster: Callable[..., Cluster], has_reader: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease="60s")
    other_client = cluster.start_client("other")
    other_client.open_file("/log", "w").append(OLD_CONTENT[:1])
    config_path = cluster.write_client_config(operation_timeout=f"{TIMEOUT_SECONDS}s")
    with open(cluster.mount(config_path=config_path).path / "log", "a+b", buffering=0) as file:
        for byte in OLD_CONTENT[1:]:
            file.write(bytes([byte]))
            os.fsync(file.fileno())
        time.sleep(1)  # The server refuses a late truncate directly after a commit.
        # The read renews the view lease, so that the append sends no request.
        reader = threading.Timer(TIMEOUT_SECONDS - 0.08, os.pread, (file.fileno(), 100, 0))
        with pause_process(other_client.process.pid):  # A truncate to 0 waits for this writer.
            if has_reader:
                reader.start()
            with pytest.raises(TimeoutError):
                file.truncate(0)
            file.write(b"record")
        time.sleep(1)
    assert other_client.read_file("/log") in (b"", b"record", OLD_CONTENT + b"record")
