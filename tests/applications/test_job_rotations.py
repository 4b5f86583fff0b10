"""Real jobs lose a node in a checkpoint and are requeued, with each common rotation of files."""

import errno
import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.machines import Machines
from applications.mpi_jobs import CHECKPOINT_NAME, make_mpi_command
from applications.system_calls import expect_error
from applications.test_loss_states import REQUIRE_COMPLETE
from applications.test_unchecked_writes import JOB_TIMEOUT_SECONDS, SHAPE, start_unsynced_job
from support.cluster import Cluster

# For each rotation, the path that the job writes, and the rename that publishes it.
ROTATIONS = {"temporary_name": ("state.tmp", ("state.tmp", "state")),
             "directory": ("step.tmp/ranks/state", ("step.tmp", "step")),
             "pointer_file": ("state2", None), "in_place": ("state", None)}
# Every OPEN is O_RDWR, and none truncates.
FORTRAN_PROGRAM = """
program model
  character(40) :: action, path, text
  integer :: field(262144), record_index, status
  call get_command_argument(1, action)
  call get_command_argument(2, path)
  if (action == 'point') then
    open(11, file='rpointer')
    write(11, '(a)') trim(path)
    stop
  end if
  open(10, file=trim(path), form='unformatted', access='direct', recl=1048576)
  do record_index = 1, 4
    if (action == 'restart') then
      read(10, rec=record_index) field
      if (any(field /= record_index)) error stop
      cycle
    end if
    field = merge(-1, record_index, action == 'pause')
    write(10, rec=record_index) field
    if (action /= 'pause' .or. record_index < 2) cycle
    print '(a)', 'paused'
    flush(6)
    read(*, *, iostat=status) text
    error stop
  end do
end program
"""


@pytest.fixture(scope="module")
def fortran_program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    source_path = tmp_path_factory.mktemp("fortran") / "model.f90"
    source_path.write_text(FORTRAN_PROGRAM)
    subprocess.run(["gfortran", "-o", source_path.with_suffix(""), source_path], check=True)
    return source_path.with_suffix("")


class Job:
    """Runs on both mounts, and loses the second one in fail_write()."""

    def __init__(self, machines: Machines, program: str, fortran_program: Path) -> None:
        self.machines = machines
        self.fortran_program = fortran_program if program == "fortran" else None
        self.file_format, _, self.library = program.partition("_")

    def prepare_mpi_command(self, action: str, name: str) -> list[object]:
        """The example's own temporary name and rename then apply only to a symbolic link."""
        link_path = self.machines.paths[0] / (CHECKPOINT_NAME + ".tmp" * (action == "write"))
        link_path.unlink(missing_ok=True)
        link_path.symlink_to(name)
        return make_mpi_command(self.machines, action, 2, SHAPE, self.file_format,
                                library=self.library)

    def run_action(self, action: str, name: str) -> bool:
        command = ([self.fortran_program, action, name] if self.fortran_program
                   else self.prepare_mpi_command(action, name))
        result = self.machines.run_command(*command, check=False)
        print(action, name, result.stdout, result.stderr)
        return result.returncode == 0

    def fail_write(self, name: str) -> None:
        machines = self.machines
        if self.fortran_program:
            process = machines.cluster.start_process(
                [self.fortran_program, "pause", name], "model", cwd=machines.paths[1],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert process.stdout.readline() == b"paused\n"
            machines.mounts[1].process.kill()
            process.kill()
        else:
            process = start_unsynced_job(machines, self.prepare_mpi_command("write", name), 1,
                                         signal.SIGKILL)
        assert process.wait(JOB_TIMEOUT_SECONDS) != 0
        machines.mounts[1] = machines.cluster.mount()
        machines.paths[1] = machines.mounts[1].path


@pytest.mark.parametrize("rotation", ROTATIONS)
@pytest.mark.parametrize("program", ["mpiio_ompio", "pnetcdf_romio321", "hdf5_ompio", "fortran"])
def test_job_survives_a_lost_node_and_a_requeue(start_cluster: Callable[..., Cluster],
                                                fortran_program: Path, program: str,
                                                rotation: str) -> None:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="3s",
                                      eviction_timeout="120s"), 2)
    root = machines.paths[0]
    os.setxattr(root, REQUIRE_COMPLETE, b"1")
    (root / "step.tmp/ranks").mkdir(parents=True)
    name, rename = ROTATIONS[rotation]
    job = Job(machines, program, fortran_program)
    assert job.run_action("write", "state")
    machines.run_command(fortran_program, "point", "state")

    job.fail_write(name)
    with expect_error(errno.EIO):
        (root / name).read_bytes()
    assert job.run_action("restart", "state") == (rotation != "in_place")

    assert job.run_action("write", name)
    if rename:
        os.rename(root / rename[0], root / rename[1])
    machines.run_command(fortran_program, "point", name.replace(*rename) if rename else name)
    assert job.run_action("restart", (root / "rpointer").read_text().strip())
