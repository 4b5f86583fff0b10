"""A job that runs out of space replaces no checkpoint, whichever MPI library it uses.

LEASEFS_MPI_PREFIXES names further installations, separated by colons;
see docs/design/fault-tests.md.
"""

import errno
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.system_calls import expect_error
from applications.test_mpi_cleared_marks import write_until_enospc
from cluster.workloads import MIB
from support.build import REPOSITORY
from support.cluster import Cluster

RANK_COUNT = 4
RANK_BYTES = 4 * MIB  # ompio hangs after a failed collective write of several cycles of 32 MiB.
QUOTA_BYTES = 6 * MIB
JOB_TIMEOUT_SECONDS = 120
SITE_SETTING_PATH = REPOSITORY / "packaging/config/openmpi-mca-params.conf"
PREFIXES = ["/usr", *filter(None, os.environ.get("LEASEFS_MPI_PREFIXES", "").split(":"))]
OPEN_MPI_VARIABLES = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1", "OMPI_MCA_hwloc_base_binding_policy": "none",
    "PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe", "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,vader", "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMPI_MCA_mpi_yield_when_idle": "1"}
# Each rank writes one block of "new", without a sync. The first MPI error aborts the job.
PROGRAM = r"""
#include <mpi.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, size = atoi(argv[2]);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char* data = malloc(size);
  srand(rank + 1);
  for (int index = 0; index < size; ++index) data[index] = rand();
  MPI_File file;
  MPI_Offset offset = (MPI_Offset)rank * size;
  if (MPI_File_open(MPI_COMM_WORLD, "new", MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL,
                    &file) ||
      (strcmp(argv[1], "collective") ? MPI_File_write_at : MPI_File_write_at_all)(
          file, offset, data, size, MPI_CHAR, MPI_STATUS_IGNORE) ||
      MPI_File_close(&file)) {
    MPI_Abort(MPI_COMM_WORLD, 3);
  }
  return MPI_Finalize();
}
"""


class Installation:
    def __init__(self, prefix: Path, output_directory: Path) -> None:
        self.prefix = prefix
        self.program = output_directory / "write_blocks"
        self.home_directory = output_directory
        subprocess.run([prefix / "bin/mpicc", "-x", "c", "-", "-o", self.program,
                        f"-Wl,-rpath,{prefix}/lib"], input=PROGRAM, text=True, check=True,
                       env={**os.environ, "OMPI_CC": "gcc", "MPICH_CC": "gcc"})

    def install_site_setting(self) -> None:
        (self.home_directory / ".openmpi").mkdir()
        shutil.copy(SITE_SETTING_PATH, self.home_directory / ".openmpi/mca-params.conf")

    def run_job(self, cluster: Cluster, directories: list[Path], access: str) -> int:
        command: list[object] = [self.prefix / "bin/mpiexec"]
        for rank in range(RANK_COUNT):
            command += ["-n", 1, "-wdir", directories[rank % len(directories)], self.program,
                        access, RANK_BYTES, ":"]
        environment = {**cluster.environment, **OPEN_MPI_VARIABLES,
                       "HOME": str(self.home_directory)}
        return cluster.start_process(command[:-1], "job", env=environment).wait(JOB_TIMEOUT_SECONDS)


@pytest.mark.parametrize("has_site_setting", [False, True], ids=["default", "site_setting"])
@pytest.mark.parametrize("access", ["independent", "collective"])
@pytest.mark.parametrize("limit", ["quota", "capacity"])
@pytest.mark.parametrize("prefix", PREFIXES)
def test_job_without_space_replaces_no_checkpoint_until_it_is_requeued(
        start_cluster: Callable[..., Cluster], tmp_path: Path, prefix: str, limit: str, access: str,
        has_site_setting: bool) -> None:
    installation = Installation(Path(prefix), tmp_path)
    if has_site_setting:
        installation.install_site_setting()
    cluster = start_cluster(data_servers=2, metadata_servers=1, capacity="64MiB")
    directories = [cluster.mount().path for _ in range(2)]
    root = directories[0]
    (root / "checkpoint").write_bytes(b"good")
    if limit == "quota":
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", QUOTA_BYTES)
    else:
        write_until_enospc(root / "filler")

    exit_code = installation.run_job(cluster, directories, access)
    print(f"the job without space has exited with {exit_code}")
    assert exit_code != 0 or not has_site_setting
    assert cluster.run_json_command("stat", "/new")["is_incomplete"]
    for name in ("checkpoint", "unused_name"):
        with expect_error(errno.EIO):
            os.rename(root / "new", root / name)
    assert (root / "checkpoint").read_bytes() == b"good"

    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "1G")
    (root / "filler").unlink(missing_ok=True)
    assert installation.run_job(cluster, directories, access) == 0
    os.rename(root / "new", root / "checkpoint")
    assert len((directories[1] / "checkpoint").read_bytes()) == RANK_COUNT * RANK_BYTES
