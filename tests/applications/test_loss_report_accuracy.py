"""Loss reports and unreported losses after an eviction or a forced unmount.

In each test, the parameter values without an xfail mark are the controls.
"""

import contextlib
import errno
import fcntl
import os
import time

import pytest

from applications.interpreter import (execute_line, execute_successfully, send_line,
                                      start_interpreter)
from applications.machines import Machines
from applications.marks import needs_shared_mappings
from applications.test_mount_shutdown import (IDLE_SECONDS, MNT_FORCE, SYNCED_STORES, detach_mount,
                                              start_machines_with_long_lease, try_rename)
from support.client import ClientError
from support.processes import wait_until
from support.users import needs_root

# Every second page, so that each has its own write-back request.
STORE_OFFSETS = range(0, 40960, 8192)
# The opener exits after its child has closed the descriptor and kept the mapping.
FORK_WITH_MAPPING = (
    "pipe = os.pipe(); os.fork() == 0 and (os.close(descriptor), os.write(pipe[1], b'x'), "
    "sys.stdin.read(), ctypes.memmove(address, b'data', 4), os._exit(0)); "
    "os.read(pipe[0], 1); os._exit(0)")


def list_holders(cluster, path: str) -> list[dict]:
    return cluster.run_json_command("layout", path)["holders"]


def is_byte_readable(descriptor: int, offset: int) -> bool:
    try:
        return len(os.pread(descriptor, 1, offset)) == 1
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return False


@needs_shared_mappings
@pytest.mark.parametrize("page_count, is_recalled", [(1, False), (5, False), (1, True)])
def test_lost_stores_hide_no_commit_of_the_next_lock_holder(cluster, page_count: int,
                                                            is_recalled: bool) -> None:
    machines, content = Machines(cluster, 2), os.urandom(STORE_OFFSETS.stop)
    path = machines.paths[1] / "new"
    path.write_bytes(content)
    wait_until(lambda: not list_holders(cluster, "/new"), "the first handle is released")
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(
            writer, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
            "import mmap; mapping = mmap.mmap(descriptor, 0)",
            f"for offset in {STORE_OFFSETS[:page_count]}: mapping[offset] ^= 1")
        holder, = list_holders(cluster, "/new")
        if is_recalled:
            with open(path, "ab") as file:
                file.write(b"trailer")
        cluster.run_command("evict", holder["client_name"])
        with open(path, "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(content)
            os.fsync(file.fileno())
        if (result := execute_line(writer, "mapping.flush()")) != "EIO":
            pytest.fail(f"msync gave {result!r}, expected EIO")
    with open(path, "rb") as file:
        assert [offset for offset in STORE_OFFSETS
                if not is_byte_readable(file.fileno(), offset)] == []


@pytest.mark.parametrize("is_reopened", [False, True])
def test_head_from_a_reopened_handle_is_no_rewrite(cluster, is_reopened: bool) -> None:
    head_writer, tail_writer = cluster.start_client(), cluster.start_client("tail_writer")
    head_writer.write_file("/state", b"old")
    with head_writer.open_file("/new", "w") as file:
        tail_writer.open_file("/new", "w").write(4, b"tail")
        tail_writer.process.kill()
        cluster.run_command("evict", tail_writer.client_id)
        if is_reopened:
            cluster.run_command("evict", head_writer.client_id)
        file.sync()
        file.write(0, b"head")
    with contextlib.suppress(ClientError):
        head_writer.rename_file("/new", "/state")
    assert head_writer.read_file("/state") == b"old"


@needs_root
@needs_shared_mappings
@pytest.mark.parametrize("idle_seconds", [IDLE_SECONDS, 0])
def test_child_with_a_mapping_replaces_no_file_after_a_forced_unmount(start_cluster,
                                                                      idle_seconds: int) -> None:
    machines = start_machines_with_long_lease(start_cluster)
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, *SYNCED_STORES[:3])
        send_line(writer, FORK_WITH_MAPPING)
        writer.wait()
        time.sleep(idle_seconds)
        detach_mount(machines, MNT_FORCE)
    machines.mounts[0].process.wait(60)
    try_rename(machines)
    assert (machines.paths[1] / "state").read_bytes() == b"old"


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_rewrite_by_two_handles_allows_the_rename(cluster, is_concurrent: bool) -> None:
    client = cluster.start_client()
    client.write_file("/state", b"old")
    client.write_file("/new", b"saved", offset=8)
    file = client.open_file("/new", "w")
    file.write(0, b"headtail")
    cluster.run_command("evict", client.client_id)
    with pytest.raises(ClientError):
        file.close()
    with client.open_file("/new", "w") as file:
        file.write(0, b"head")
        if is_concurrent:
            client.write_file("/new", b"tailsaved", offset=4)
    if not is_concurrent:
        client.write_file("/new", b"tailsaved", offset=4)
    with contextlib.suppress(ClientError):
        client.rename_file("/new", "/state")
    assert client.read_file("/state") == b"headtailsaved"


@pytest.mark.parametrize("row_count", [6, 1500])
@pytest.mark.parametrize("last_handle_action", ["commit", "abort", "duplicate"])
def test_concurrent_handles_must_commit_every_row(cluster, row_count: int,
                                                  last_handle_action: str) -> None:
    client = cluster.start_client()
    client.write_file("/state", b"old")
    client.write_file("/new", b"o" * 2 * row_count)
    offsets = range(0, 2 * row_count, 2)
    file = client.open_file("/new", "w")
    for offset in offsets:
        file.write(offset, b"N")
    cluster.run_command("evict", client.client_id)
    with pytest.raises(ClientError):
        file.close()
    files = [client.open_file("/new", "w") for _ in range(3)]

    def write_rows(index: int, first_row: int) -> None:
        for offset in offsets[first_row::3]:
            files[index].write(offset, b"No")

    write_rows(0, 0)
    write_rows(1, 1)
    if last_handle_action != "abort":
        write_rows(2, 1 if last_handle_action == "duplicate" else 2)
    files[0].close()
    files[1].close()
    if last_handle_action == "abort":  # The other handles' commit would have included these rows.
        write_rows(2, 2)
    (files[2].abort if last_handle_action == "abort" else files[2].close)()
    with contextlib.suppress(ClientError):
        client.rename_file("/new", "/state")
    expected = b"No" * row_count if last_handle_action == "commit" else b"old"
    assert client.read_file("/state") == expected
