"""The request of a killed process does not undo what a later program has saved."""

import os
import signal

import pytest

from applications.interpreter import execute_successfully, send_line, start_interpreter
from applications.system_calls import open_descriptor
from applications.test_signals import EXIT_TIMEOUT, wait_until_blocked


@pytest.mark.parametrize("size", [0, 9], ids=["shorter", "longer"])
def test_delayed_truncate_spares_the_next_job(start_cluster, size: int) -> None:
    cluster = start_cluster(lease="60s", is_partitionable=True)
    root, other_root = [cluster.mount().path for _ in range(2)]
    (root / "state").write_bytes(b"old")
    with start_interpreter(root / "state") as job:
        execute_successfully(job, "assert descriptor > 0")
        # A second writer, so that the next job needs nothing from the first mount.
        os.close(os.open(other_root / "state", os.O_RDWR))
        with cluster.firewall.block_traffic(["mount0"], cluster.list_nodes("mds")):
            send_line(job, f"os.ftruncate(descriptor, {size})")
            wait_until_blocked(job)
            job.kill()
            assert job.wait(EXIT_TIMEOUT) == -signal.SIGKILL
            # Without fstat(), which would wait for the first mount.
            with open_descriptor(other_root / "state", os.O_WRONLY) as descriptor:
                os.write(descriptor, b"saved")
    with start_interpreter(root / "state") as job:  # Its requests follow the delayed one.
        execute_successfully(job, "os.utime(descriptor)")
    assert (other_root / "state").read_bytes() == b"saved"
