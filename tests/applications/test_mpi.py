"""The MPI example writes a checkpoint on 8 ranks and restarts on 5."""

import os
import subprocess
import sys

import pytest

from applications.conftest import MOUNT_COUNT
from applications.machines import Machines
from applications.mpi_jobs import (CHECKPOINT_NAME, make_mpi_command, verify_checkpoint,
                                   write_checkpoint)
from applications.system_calls import open_descriptor
from support.build import BINARY, REPOSITORY
from support.metrics import fetch_metrics

# Odd sizes, so that no tile or row is aligned with a page or a stripe unit.
SHAPE = (2, 23, 37, 211)

COMPARE_WITH_INDEXES = """
import netCDF4, numpy, sys
values = netCDF4.Dataset(sys.argv[1])["temperature"][:]
assert str(values.shape) == sys.argv[2], values.shape
assert numpy.array_equal(values.ravel(), numpy.arange(values.size) + float(sys.argv[3]))
"""


@pytest.mark.parametrize("library", ["ompio", "romio321"])
@pytest.mark.parametrize("file_format", ["mpiio", "pnetcdf", "hdf5"])
def test_restart_on_another_rank_count(machines, file_format, library):
    for access in ["collective", "independent"]:
        options = {"file_format": file_format, "access": access, "library": library}
        write_checkpoint(machines, SHAPE, **options)
        verify_checkpoint(machines, SHAPE, **options)
    assert os.listdir(machines.paths[0]) == [CHECKPOINT_NAME]


def test_shipped_romio_hints_prevent_data_sieving(machines):
    def count_written_bytes():
        cluster = machines.cluster
        return sum(fetch_metrics(cluster, node)["leasefs_data_original_written_bytes_total"]
                   for node in cluster.list_nodes("ds"))

    write_checkpoint(machines, SHAPE, access="independent", library="romio321")
    default_byte_count = count_written_bytes()
    machines.environment["ROMIO_HINTS"] = str(REPOSITORY / "packaging/config/romio-hints")
    write_checkpoint(machines, SHAPE, access="independent", library="romio321")
    assert count_written_bytes() - default_byte_count < default_byte_count / 1.5
    verify_checkpoint(machines, SHAPE)


def test_restart_detects_a_changed_byte(machines):
    write_checkpoint(machines, SHAPE)
    with open_descriptor(machines.paths[0] / CHECKPOINT_NAME) as descriptor:
        os.pwrite(descriptor, b"\x55", 2_000_001)
    result = machines.run_command(*make_mpi_command(machines, "restart", 5, SHAPE), check=False)
    assert result.returncode != 0 and "wrong value" in result.stderr


@pytest.mark.parametrize("file_format", ["pnetcdf", "hdf5"])
def test_analysis_tools_read_the_checkpoint(machines, file_format):
    write_checkpoint(machines, SHAPE, file_format=file_format)
    header = machines.run_command("ncdump", "-h", CHECKPOINT_NAME, mount_index=1).stdout
    assert "double temperature(" in header and f"= {SHAPE[3]} ;" in header
    machines.run_command(sys.executable, "-c", COMPARE_WITH_INDEXES, CHECKPOINT_NAME, SHAPE, 0.5,
                         mount_index=2)
    machines.run_command("ncap2", "-4", "-s", "temperature += 7", CHECKPOINT_NAME, "warmer.nc",
                         mount_index=1)
    machines.run_command("ncatted", "-a", "units,temperature,c,c,K", "warmer.nc", mount_index=2)
    assert 'units = "K"' in machines.run_command("ncks", "-m", "warmer.nc").stdout
    machines.run_command(sys.executable, "-c", COMPARE_WITH_INDEXES, "warmer.nc", SHAPE, 7.5)


@pytest.mark.parametrize("file_format,library", [("pnetcdf", "romio321"), ("hdf5", "ompio")])
def test_checkpoint_survives_faults(start_cluster, file_format, library):
    """Kills a data server and the active metadata server, and drains, after the first step."""
    cluster = start_cluster(move_delay="100ms")  # The drain moves the file while it is written.
    machines = Machines(cluster, MOUNT_COUNT)
    cluster.start_node("ds4")
    shape = (12, 41, 67, 301)
    options = {"file_format": file_format, "library": library}
    active_server = cluster.get_active_metadata_server()
    job = cluster.start_process(make_mpi_command(machines, "write", 8, shape, **options), "mpirun",
                                env=machines.environment, stdout=subprocess.PIPE, text=True)
    assert job.stdout.readline() == "wrote 1 steps\n"
    drain = cluster.start_process([BINARY, "drain", "ds1", "--wait"], "drain")
    cluster.kill_nodes("ds0", active_server)
    assert not (machines.paths[0] / CHECKPOINT_NAME).exists(), "the job ended before the faults"
    job.communicate(timeout=600)
    assert job.returncode == 0, cluster.get_client_log_path("mpirun").read_text()
    verify_checkpoint(machines, shape, **options)
    assert drain.wait(600) == 0, cluster.get_client_log_path("drain").read_text()
    cluster.wait_until_healthy()
    cluster.kill_nodes("ds1")
    verify_checkpoint(machines, shape, **options)
