"""Open MPI's own MPI-IO would ignore an error of a call during a metadata outage."""

import subprocess
import time
from collections.abc import Callable

import pytest

from applications.mpi_jobs import MPIRUN
from support.cluster import Cluster
from support.processes import pause_process

LEASE_SECONDS = 2
# It waits for a line of input before its transfer and before its sync. An MPI error aborts it.
PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>

static void print_and_wait(const char* text) {
  puts(text);
  fflush(stdout);
  getchar();
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_File file;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, "state", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  print_and_wait("opened");
  char data[] = "new";
  if (argv[1][0] == 'w') {
    MPI_File_write_at(file, 0, data, 3, MPI_CHAR, MPI_STATUS_IGNORE);
  } else {
    MPI_File_read_at(file, 0, data, 3, MPI_CHAR, MPI_STATUS_IGNORE);
  }
  print_and_wait(data);
  MPI_File_sync(file);
  MPI_File_close(&file);
  return MPI_Finalize();
}
"""


@pytest.mark.parametrize("library", ["romio321", "ompio"])
@pytest.mark.parametrize("call", ["write", "read"])
def test_mpi_call_during_an_outage_succeeds(
        start_cluster: Callable[..., Cluster], call: str, library: str) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1, lease=f"{LEASE_SECONDS}s")
    mount = cluster.mount(config_path=cluster.write_client_config(operation_timeout="3s"))
    (mount.path / "state").write_text("old")
    program = cluster.directory / "transfer"
    subprocess.run(["mpicc", "-x", "c", "-", "-o", program], input=PROGRAM, text=True, check=True)
    job = cluster.start_process(
        [*MPIRUN, "--mca", "io", library, "-n", 1, "--wdir", mount.path, program, call], "job",
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if job.stdout.readline() != "opened\n":
        raise RuntimeError("the job has not opened its file")
    with pause_process(cluster.get_pid("mds0")):
        time.sleep(LEASE_SECONDS + 1)
        print(file=job.stdin, flush=True)
        time.sleep(5)
    buffer_content = job.stdout.readline().strip()
    cluster.wait_until_healthy()
    job.communicate("\n", timeout=60)
    assert job.returncode == 0 and (mount.path / "state").read_text() == buffer_content
