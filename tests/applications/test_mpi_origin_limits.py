"""Failed writes for which the mount cannot tell whether ompio has made them."""

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.test_mpi_unmarked_writes import LINE_CAPACITIES, PROGRAM, Job, set_quota
from cluster.workloads import MIB
from support.cluster import Cluster
from support.mount import NEW_PID_NAMESPACE, needs_root

OMPIO_LIBRARY_NAME = "mca_fbtl_posix.so"
UNRECOGNIZED_OMPIO = pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason=f"the mount does not find {OMPIO_LIBRARY_NAME} among the mappings of the rank")


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


def compile_program(directory: Path, is_in_library: bool = False) -> Path:
    """With `is_in_library`, the executable takes all of PROGRAM from a shared library."""
    source_path, library_path = directory / "commands.c", directory / "libcommands.so"
    source_path.write_text(PROGRAM)
    if is_in_library:
        subprocess.run(["mpicc", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    subprocess.run(["mpicc", library_path if is_in_library else source_path, "-o",
                    directory / "commands"], check=True)
    return directory / "commands"


def assert_refused_write_is_reported(cluster: Cluster, job: Job) -> None:
    set_quota(cluster, MIB)
    results = [job.run_command("write", index * MIB, MIB) for index in range(3)]
    if (results, job.wait_for_exit()) == ([0, 0, 0], 0):
        assert cluster.run_json_command("stat", "/new")["is_incomplete"]


@pytest.mark.parametrize("launcher", [
    (), pytest.param(NEW_PID_NAMESPACE, marks=[needs_root, UNRECOGNIZED_OMPIO])],
    ids=["visible", "hidden"])
def test_refused_write_of_a_hidden_rank_is_reported(
        cluster: Cluster, tmp_path: Path, launcher: tuple[str, ...]) -> None:
    directory = cluster.mount(launcher=launcher).path
    assert_refused_write_is_reported(cluster, Job(cluster, compile_program(tmp_path), directory))


@pytest.mark.parametrize("library_name", [
    OMPIO_LIBRARY_NAME, pytest.param("libbuiltin.so", marks=UNRECOGNIZED_OMPIO)])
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
    job = Job(cluster, compile_program(tmp_path), cluster.mount().path,
              ["env", f"OMPI_MCA_mca_base_component_path={component_directory}"])
    assert_refused_write_is_reported(cluster, job)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a stale address of ompio on the stack counts for a library's pwrite()")
def test_refused_posix_write_of_a_library_has_no_effect(cluster: Cluster, tmp_path: Path) -> None:
    """The control is test_refused_posix_write_of_a_rank_has_no_effect."""
    directory = cluster.mount().path
    (directory / "log").write_bytes(b"old\n")
    job = Job(cluster, compile_program(tmp_path, is_in_library=True), directory)
    job.run_command("write", 0, 4096)
    job.run_command("sync")
    set_quota(cluster, 4096)
    for line_capacity in LINE_CAPACITIES:
        job.run_command("write", 0, 8)
        if job.run_command("write_log", 0, line_capacity) != -1:
            raise RuntimeError("the quota has not refused the write that extends the log")
    job.wait_for_exit()
    assert not cluster.run_json_command("stat", "/log")["is_incomplete"]
