"""Failed writes of a rank that is hidden, or whose MPI library has built-in components."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mpi_unmarked_writes import PROGRAM, Job, set_quota
from applications.test_mpi_unrecognized_errors import compile_program
from cluster.workloads import MIB
from support.cluster import Cluster
from support.mount import NEW_PID_NAMESPACE, needs_root

OMPIO_LIBRARY_NAME = "mca_fbtl_posix.so"


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


def assert_refused_write_is_reported(cluster: Cluster, job: Job) -> None:
    set_quota(cluster, MIB)
    results = [job.run_command("write", index * MIB, MIB) for index in range(3)]
    if (results, job.wait_for_exit()) == ([0, 0, 0], 0):
        assert cluster.run_json_command("stat", "/new")["is_incomplete"]


@pytest.mark.parametrize("launcher", [
    (), pytest.param(NEW_PID_NAMESPACE, marks=needs_root)],
    ids=["visible", "hidden"])
def test_refused_write_of_a_hidden_rank_is_reported(
        cluster: Cluster, tmp_path: Path, launcher: tuple[str, ...]) -> None:
    directory = cluster.mount(launcher=launcher).path
    job = Job(cluster, compile_program(tmp_path, PROGRAM), directory)
    assert_refused_write_is_reported(cluster, job)


@pytest.mark.parametrize("library_name", [OMPIO_LIBRARY_NAME, "libbuiltin.so"])
def test_refused_write_of_a_built_in_component_is_reported(
        cluster: Cluster, tmp_path: Path, library_name: str) -> None:
    """Debian has no such build. As in one, the component's code is mapped under another name."""
    output = subprocess.check_output(["ompi_info", "--parsable", "--path", "pkglibdir"], text=True)
    installed_directory = Path(output.strip().split(":")[-1])
    component_directory = tmp_path / "components"
    component_directory.mkdir()
    shutil.copy(installed_directory / OMPIO_LIBRARY_NAME, tmp_path / library_name)
    for path in installed_directory.glob("*.so"):
        (component_directory / path.name).symlink_to(
            tmp_path / library_name if path.name == OMPIO_LIBRARY_NAME else path)
    job = Job(cluster, compile_program(tmp_path, PROGRAM), cluster.mount().path,
              ["env", f"OMPI_MCA_mca_base_component_path={component_directory}"])
    assert_refused_write_is_reported(cluster, job)
