"""Writes of ompio through a descriptor that has already lost writes."""

from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mpi_unmarked_writes import (
    LEASE_SECONDS, PROGRAM, Job, get_attributes, read_readable_bytes, rotate_checkpoint)
from applications.test_mpi_unrecognized_errors import compile_program
from support.cluster import Cluster
from support.processes import pause_process, wait_until

BLOCK_SIZE = 4096


@pytest.mark.parametrize("has_pause", [False, True])
def test_ompio_write_after_a_lost_write_is_saved_or_marked(
        start_cluster: Callable[..., Cluster], tmp_path: Path, has_pause: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease=f"{LEASE_SECONDS}s")
    mount, other_directory = cluster.mount(), cluster.mount().path
    (other_directory / "checkpoint").write_bytes(b"old")
    job = Job(cluster, compile_program(tmp_path, PROGRAM), mount.path)
    job.run_command("write", 0, 4)
    if has_pause:
        with pause_process(mount.process.pid):
            wait_until(lambda: get_attributes(cluster)["may_be_incomplete"],
                       "the mount's lease ends")
        wait_until(lambda: not get_attributes(cluster)["may_be_incomplete"], "the mount reports")
    if (job.run_command("write", BLOCK_SIZE, BLOCK_SIZE), job.wait_for_exit()) != (0, 0):
        return  # The job has failed.
    with open(other_directory / "new", "r+b", buffering=0) as file:  # As another rank would.
        file.write(b"head")
        file.seek(2 * BLOCK_SIZE)
        file.write(b"tail")
    assert (read_readable_bytes(other_directory / "new", BLOCK_SIZE),
            rotate_checkpoint(other_directory)[:3]) in [(b"xxxx", b"hea"), (b"", b"old")]
