"""A rank's own append, which cannot be a call of ompio, on a descriptor that has lost writes."""

from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mpi_ignored_errors import UNTRACING_LAUNCHER
from applications.test_mpi_unmarked_writes import LEASE_SECONDS, PROGRAM, Job
from applications.test_mpi_unrecognized_errors import compile_program
from support.cluster import Cluster
from support.mount import needs_root
from support.processes import pause_process, wait_until

APPENDING_PROGRAM = PROGRAM.replace("O_RDWR | O_CREAT", "O_WRONLY | O_APPEND | O_CREAT")
LINE_CAPACITY = 4096


@pytest.mark.parametrize("launcher", [
    pytest.param([], id="traced"),
    pytest.param(UNTRACING_LAUNCHER, id="untraced", marks=needs_root)])
def test_append_of_a_rank_after_a_lost_write_raises_no_signal(
        start_cluster: Callable[..., Cluster], tmp_path: Path, launcher: list[str]) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease=f"{LEASE_SECONDS}s")
    mount = cluster.mount(launcher=launcher)
    job = Job(cluster, compile_program(tmp_path, APPENDING_PROGRAM), mount.path)
    job.run_command("write_log", 0, LINE_CAPACITY)
    with pause_process(mount.process.pid):
        wait_until(lambda: cluster.get_status()["layout_count"] == 0, "the mount's lease has ended")

    def is_loss_reported() -> bool:
        attributes = cluster.run_json_command("stat", "/log")
        return attributes["is_incomplete"] or not attributes["may_be_incomplete"]

    wait_until(is_loss_reported, "the mount has reported whether writes to /log were lost")
    assert job.run_command("write_log", 0, LINE_CAPACITY) is not None
    job.wait_for_exit()
