"""Copies, mappings and stopped mounts neither spread a loss nor invent one."""

import errno
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.system_calls import expect_error
from applications.test_lost_checkpoints import OLD_CONTENT, interrupt_writer, write_bytes_at
from applications.test_unchecked_writes import (get_attributes, lose_write,
                                                wait_for_lost_transaction)
from support.processes import pause_process
from support.users import needs_root

STORES = ["os.ftruncate(descriptor, 4096)", "import mmap; mapping = mmap.mmap(descriptor, 0)",
          "mapping[:4] = b'LOST'"]


@pytest.fixture
def machines(start_cluster) -> Machines:
    machines = Machines(start_cluster(lease="3s"), 2)
    (machines.paths[1] / "state").write_bytes(OLD_CONTENT)
    return machines


@pytest.mark.parametrize("size", [0, 4096])
def test_sendfile_does_not_hide_a_lost_tail(machines: Machines, size: int) -> None:
    root = machines.paths[1]
    (root / "new").write_bytes(b"h" * size)
    lose_write(machines, "new", size, "LOST")
    with expect_error(errno.EIO):
        shutil.copy(root / "new", root / "copy")


def test_refused_move_does_not_copy_through_a_symbolic_link(machines: Machines) -> None:
    root = machines.paths[1]
    (root / "latest").symlink_to("state")
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(root / "new", 4, b"tail")
    with expect_error(errno.EIO):
        shutil.move(root / "new", root / "latest")
    assert (root / "state").read_bytes() == OLD_CONTENT


def test_refused_move_does_not_copy_to_another_file_system(machines: Machines,
                                                           work_directory: Path) -> None:
    root = machines.paths[1]
    (work_directory / "archive").write_bytes(OLD_CONTENT)
    (root / "latest").symlink_to(work_directory / "archive")
    with interrupt_writer(machines, signal.SIGKILL):
        write_bytes_at(root / "new", 4, b"tail")
    for _ in range(2):
        with expect_error(errno.EIO):
            shutil.move(root / "new", root / "latest")
    assert (work_directory / "archive").read_bytes() == OLD_CONTENT
    assert (root / "new").read_bytes().endswith(b"tail")


@needs_shared_mappings
@pytest.mark.parametrize("is_rewritten, name", [(False, "new"), (True, "new"), (True, "state")])
def test_stores_under_a_lost_lock_stay_unreported_until_their_write_back(
        machines: Machines, is_rewritten: bool, name: str) -> None:
    """A program can store while its mount is paused, so only a rename dates the stores."""
    root = machines.paths[1]
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "fcntl.flock(descriptor, fcntl.LOCK_EX)", *STORES)
        with pause_process(machines.mounts[0].process.pid):
            wait_for_lost_transaction(machines, "new")
            if is_rewritten:
                write_bytes_at(root / "new", 0, b"n" * 4096)
            if name != "new":
                os.rename(root / "new", root / name)
        (machines.paths[0] / "later").mkdir()  # It follows the reports of that mount.
        if not is_rewritten:
            with expect_error(errno.EIO):
                os.rename(root / "new", root / "state")
        assert execute_line(writer, "mapping.flush()") == "EIO"
    assert get_attributes(machines, name)["is_incomplete"] == (name == "new")
    assert not is_rewritten or (root / name).read_bytes() == b"n" * 4096


@needs_root
@needs_shared_mappings
def test_forced_unmount_leaves_an_unreported_loss(machines: Machines) -> None:
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, *STORES)
        subprocess.run(["umount", "--force", machines.paths[0]], capture_output=True)
        machines.mounts[0].process.wait(60)
    assert get_attributes(machines, "new")["may_be_incomplete"]


def test_terminated_mount_suspects_no_closed_file(machines: Machines) -> None:
    """The exit closes the files faster than the mount can serve their asynchronous RELEASEs."""
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, "for index in range(200): os.write(os.open("
                             "f'{sys.argv[1]}{index}', os.O_WRONLY | os.O_CREAT), b'saved')")
        execute_line(writer, "os._exit(0)")
        writer.wait()
        machines.mounts[0].process.terminate()
    machines.mounts[0].process.wait(60)
    for index in range(200):
        os.rename(machines.paths[1] / f"new{index}", machines.paths[1] / "state")
