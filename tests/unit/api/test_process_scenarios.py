"""The library at exit, across fork, at resource limits and with mapped buffers."""

import subprocess
import sys

import pytest

from applications.marks import needs_shared_mappings
from support.build import BINARY, LIBRARY_BUILD_DIRECTORY, REPOSITORY

LIBRARY_DIRECTORY = LIBRARY_BUILD_DIRECTORY / "lib"
FILE_PATH = "/compressed/file"
CALL_FAILED, SETUP_FAILED = 1, 2


@pytest.fixture
def run_scenario(cluster, work_directory):
    """Runs a scenario without its trigger, and returns the exit status of a run with it."""
    program = work_directory / "process_scenarios"
    subprocess.run(["cc", REPOSITORY / "tests/unit/api/process_scenarios.c", "-o", program,
                    f"-I{REPOSITORY}/include", f"-L{LIBRARY_DIRECTORY}", "-lleasefs",
                    f"-Wl,-rpath,{LIBRARY_DIRECTORY}"], check=True)
    cluster.run_command("mkdir", "--compression", "always", "/compressed")

    def run_program(name, *arguments):
        subprocess.run([program, name, "control", cluster.config_path, "/compressed/control",
                        *arguments], timeout=120, check=True)
        result = subprocess.run([program, name, "trigger", cluster.config_path, FILE_PATH,
                                 *arguments], timeout=120)
        if result.returncode == SETUP_FAILED:
            result.check_returncode()
        return result.returncode

    return run_program


def test_failed_call_in_an_exit_handler_returns(run_scenario):
    assert run_scenario("fail_call_at_exit") == 0


@pytest.mark.parametrize("scenario", ["save_records_at_exit", "save_records_at_thread_exit"])
def test_failed_call_in_an_exit_handler_corrupts_no_data(cluster, run_scenario, scenario):
    assert run_scenario(scenario) == 0
    assert set(cluster.start_client().read_file(FILE_PATH)) == set(b"R")


def test_exit_handler_reads_a_compressed_file(run_scenario):
    assert run_scenario("read_at_exit") == 0


def test_compression_at_a_thread_limit_does_not_abort(run_scenario):
    assert run_scenario("compress_at_thread_limit") == 0


def test_first_write_at_a_thread_limit_is_saved(run_scenario):
    assert run_scenario("write_at_thread_limit") == 0


def test_write_at_a_memory_limit_does_not_abort(run_scenario):
    assert run_scenario("write_at_memory_limit") in (0, CALL_FAILED)


@pytest.mark.parametrize("free_mebibytes", [4, 16, 24, 40, 80, 160])
def test_transfers_near_a_memory_limit_succeed_or_return_enomem(run_scenario, free_mebibytes):
    assert run_scenario("transfer_near_memory_limit", str(free_mebibytes)) == 0


@pytest.mark.parametrize("free_mebibytes", [0, 30, 100])
def test_large_and_strided_transfers_of_several_threads_succeed_or_return_enomem(
        run_scenario, free_mebibytes):
    assert run_scenario("transfer_concurrently_near_memory_limit", str(free_mebibytes)) == 0


@pytest.mark.parametrize("free_mebibytes", [4, 8, 12])
def test_staged_rows_of_many_threads_succeed_or_return_enomem(run_scenario, free_mebibytes):
    assert run_scenario("stage_rows_near_memory_limit", str(free_mebibytes)) == 0


def test_close_with_an_exhausted_heap_does_not_abort(run_scenario):
    assert run_scenario("close_with_exhausted_heap") == 0


@pytest.mark.parametrize("free_mebibytes", [56, 128])
def test_concurrent_reads_under_a_memory_limit_succeed(run_scenario, free_mebibytes):
    assert run_scenario("read_concurrently_under_memory_limit", str(free_mebibytes)) == 0


def test_calls_preserve_errno(run_scenario):
    assert run_scenario("preserve_errno") == 0


@needs_shared_mappings
@pytest.mark.parametrize("name", ["write_from_mapping", "append_from_mapping", "read_into_mapping"])
def test_buffer_may_map_the_same_file(cluster, run_scenario, name):
    assert run_scenario(name, cluster.mount().path) == 0


def test_child_of_a_fork_during_a_log_message_uses_the_library(run_scenario):
    assert run_scenario("fork_during_log_message", BINARY) == 0


def test_library_loads_again_after_dlclose(work_directory):
    source = "import _ctypes, sys\nfor _ in range(2): _ctypes.dlclose(_ctypes.dlopen(sys.argv[1]))"
    assert subprocess.run([sys.executable, "-c", source, LIBRARY_DIRECTORY / "libleasefs.so"],
                          cwd=work_directory).returncode == 0
