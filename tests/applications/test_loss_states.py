"""What sets is_incomplete and may_be_incomplete on a mount, what they refuse, and their end."""

import errno
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.interpreter import execute_successfully, start_interpreter
from applications.machines import Machines
from applications.system_calls import expect_error, open_descriptor, start_script
from applications.test_lost_checkpoints import interrupt_writer, write_bytes_at
from applications.test_unchecked_writes import get_attributes, lose_write
from cluster.workloads import MIB
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until

RANK_ENVIRONMENT = {"PMIX_RANK": "0"}
REQUIRE_COMPLETE = "system.leasefs.require_complete"
REFUSED_RANGE = range(2, 2 + MIB // 2)


@pytest.fixture
def machines(start_cluster: Callable[..., Cluster]) -> Machines:
    machines = Machines(start_cluster(data_servers=3, lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(b"old")
    return machines


def refuse_write(cluster: Cluster, path: Path, variables: dict[str, str], flags: int = 0) -> None:
    """A quota refuses a write of REFUSED_RANGE by a process with these environment variables."""
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", MIB // 4)
    writer = start_script(f"""
        descriptor = os.open(sys.argv[1], os.O_WRONLY | {flags})
        os.pwrite(descriptor, bytes({len(REFUSED_RANGE)}), {REFUSED_RANGE.start})
    """, path, env={**os.environ, **variables}, stderr=subprocess.PIPE, text=True)
    assert os.strerror(errno.EDQUOT) in writer.communicate()[1]
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", "1G")


def get_states(machines: Machines, name: str = "new") -> tuple[bool, bool]:
    attributes = get_attributes(machines, name)
    return attributes["is_incomplete"], attributes["may_be_incomplete"]


@pytest.mark.parametrize("variable_name", ["PMIX_RANK", "PMI_RANK"])
def test_refused_write_of_a_rank_hides_exactly_its_bytes(machines: Machines,
                                                         variable_name: str) -> None:
    path = machines.paths[1] / "new"
    path.write_bytes(b"saved")
    refuse_write(machines.cluster, machines.paths[0] / "new", {variable_name: "0"})
    assert get_states(machines) == (True, False)
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 99, 0) == b"sa"
        for offset in (2, 5, REFUSED_RANGE.stop - 1):
            with expect_error(errno.EIO):
                os.pread(descriptor, 99, offset)
        assert os.pread(descriptor, 99, REFUSED_RANGE.stop) == b""
    rank = subprocess.run(["cat", path], env={variable_name: "0"}, capture_output=True)
    assert rank.returncode != 0 and rank.stdout == b""
    with expect_error(errno.EIO):
        os.rename(path, path.with_name("unused_name"))
    machines.cluster.run_command("accept-loss", "/new")
    assert path.read_bytes() == b"saved"


@pytest.mark.parametrize("variables", [{}, RANK_ENVIRONMENT], ids=["other", "rank"])
def test_rewrite_must_reach_the_end_of_a_refused_write(machines: Machines,
                                                       variables: dict[str, str]) -> None:
    root = machines.paths[1]
    (root / "new").write_bytes(b"saved")
    refuse_write(machines.cluster, machines.paths[0] / "new", variables)
    assert get_states(machines) == (bool(variables), not variables)
    assert variables or (root / "new").read_bytes() == b"saved"
    write_bytes_at(root / "new", 0, bytes(REFUSED_RANGE.stop - 1))
    with expect_error(errno.EIO):
        os.rename(root / "new", root / "state")
    write_bytes_at(root / "new", REFUSED_RANGE.stop - 1, b"x")
    os.rename(root / "new", root / "state")
    assert get_states(machines, "state") == (False, False)


def test_refused_copy_replaces_no_file(machines: Machines) -> None:
    root = machines.paths[0]
    (root / "source").write_bytes(os.urandom(8 * MIB))
    machines.cluster.run_command("quota", "set", "--directory", "/", "--bytes", 13 * MIB)
    assert machines.run_command("cp", "source", "new", check=False).returncode != 0
    with expect_error(errno.EIO):
        os.rename(root / "new", root / "state")
    os.rename(root / "new", root / "unused_name")


@pytest.mark.parametrize("event", ["crash", "refusal", "refusal_of_rank"])
def test_appended_log_rotates(machines: Machines, event: str) -> None:
    root = machines.paths[1]
    (root / "new").write_bytes(b"line")
    if event == "crash":
        with start_interpreter(os.devnull) as writer:
            execute_successfully(
                writer, f"log = os.open('{machines.paths[0]}/new', os.O_WRONLY | os.O_APPEND)",
                f"os.write(log, b'lost'); os.kill({machines.mounts[0].process.pid}, 9)")
    else:
        refuse_write(machines.cluster, machines.paths[0] / "new",
                     RANK_ENVIRONMENT if event == "refusal_of_rank" else {}, os.O_APPEND)
    os.rename(root / "new", root / "state")
    assert (root / "state").read_bytes() == b"line"
    assert get_states(machines, "state") == (False, False)


@pytest.mark.parametrize("is_reported", [False, True], ids=["may_be_incomplete", "is_incomplete"])
def test_require_complete_stops_every_copy_and_rename(machines: Machines, work_directory: Path,
                                                      is_reported: bool) -> None:
    root = machines.paths[1]
    (root / "new").write_bytes(b"head")
    (root / "runs/step").mkdir(parents=True)
    os.link(root / "new", root / "runs/step/new")
    if is_reported:
        lose_write(machines, "new", 4, "LOST")
    else:
        with interrupt_writer(machines, signal.SIGKILL, offset=4):
            pass
    (root / "new").unlink()
    os.setxattr(root / "runs", REQUIRE_COMPLETE, b"1")
    path = root / "runs/step/new"
    assert [os.getxattr(entry, REQUIRE_COMPLETE) for entry in (root, path)] == [b"0", b"1"]
    copy_path = work_directory / "copy"
    for command in [("cp", path, copy_path), ("dd", f"if={path}", f"of={copy_path}"),
                    ("tar", "-cf", copy_path, path), ("rsync", path, copy_path),
                    (BINARY, "get", path, "-"), ("mv", path, root / "unused_name"),
                    ("mv", path.parent, root / "unused_name")]:
        assert machines.run_command(*command, mount_index=1, check=False).returncode != 0, command

    os.setxattr(path.parent, REQUIRE_COMPLETE, b"0\n")
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        assert os.read(descriptor, 4) == b"head"
    os.removexattr(path.parent, REQUIRE_COMPLETE)
    with expect_error(errno.EIO):
        os.open(path, os.O_RDONLY)
    write_bytes_at(path, 0, b"HEADTAIL")
    assert path.read_bytes() == b"HEADTAIL"


def test_require_complete_takes_only_a_boolean_on_a_directory(machines: Machines) -> None:
    with expect_error(errno.EINVAL):
        os.setxattr(machines.paths[0], REQUIRE_COMPLETE, b"yes")
    with expect_error(errno.ENOTDIR):
        os.setxattr(machines.paths[0] / "state", REQUIRE_COMPLETE, b"1")


@pytest.mark.parametrize("delay_seconds", [0.5, 5], ids=["valid_tickets", "expired_tickets"])
def test_job_that_is_requeued_before_the_eviction_needs_no_operator(
        start_cluster: Callable[..., Cluster], delay_seconds: float) -> None:
    machines = Machines(start_cluster(data_servers=2, lease="3s", eviction_timeout="120s"), 2)
    root = machines.paths[1]
    (root / "state").write_bytes(b"old")
    with (start_interpreter(machines.paths[0] / "new") as first_rank,
          start_interpreter(root / "new") as second_rank):
        execute_successfully(second_rank, "os.pwrite(descriptor, b'tail', 4)")
        execute_successfully(first_rank, "os.pwrite(descriptor, b'LOST', 0)")
        machines.mounts[0].process.kill()
    time.sleep(delay_seconds)
    write_bytes_at(root / "new", 0, b"requeued")
    os.rename(root / "new", root / "state")
    assert (root / "state").read_bytes() == b"requeued"


def test_accepted_loss_of_a_silent_writer_does_not_return(
        start_cluster: Callable[..., Cluster]) -> None:
    machines = Machines(start_cluster(data_servers=2, lease="3s", eviction_timeout="120s"), 1)
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "os.write(descriptor, b'LOST')")
        machines.mounts[0].process.kill()
    wait_until(lambda: get_states(machines) == (False, True), "the writer is silent")
    machines.cluster.run_command("accept-loss", "/new")
    assert get_states(machines) == (False, False)
    assert get_attributes(machines, "new")["open_transaction_count"] == 0
