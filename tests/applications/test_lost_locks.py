"""A process whose lock has ended with the lease changes no file until it releases the lock."""

import errno
import fcntl
import subprocess

import pytest

from applications.interpreter import execute_line, execute_successfully, start_interpreter
from applications.marks import needs_shared_mappings
from applications.system_calls import open_descriptor
from support.build import LIBRARY_BUILD_DIRECTORY
from support.processes import pause_process

# Each would replace or remove the file `data`, which `writer` has open.
MODIFICATIONS = ["os.pwrite(writer, b'stale', 0); os.fsync(writer)", "os.ftruncate(writer, 1)",
                 "open('data', 'w')", "os.write(os.open('data', os.O_WRONLY), b'stale')",
                 "os.rename('draft', 'data')", "os.unlink('data')",
                 "os.write(os.open('data', os.O_WRONLY | os.O_APPEND), b'stale')"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(lease="3s")


def take_over_lock(paused_process, directory, set_lock):
    """Pauses the holder's client past its lease, and writes `data` under the lock."""
    with pause_process(paused_process.pid), open_descriptor(directory / "lock") as descriptor:
        set_lock(descriptor, fcntl.LOCK_EX)
        (directory / "data").write_bytes(b"saved")


@pytest.mark.parametrize("function_name", ["lockf", "flock"])
@pytest.mark.parametrize("release", ["fcntl.{}(descriptor, fcntl.LOCK_UN)", "os.close(descriptor)"],
                         ids=["unlock", "close"])
def test_holder_changes_no_file_until_it_releases_the_lock(cluster, function_name, release):
    mount, other_path = cluster.mount(), cluster.mount().path
    for name in ["data", "draft"]:
        (other_path / name).write_bytes(b"first")
    with start_interpreter("lock", cwd=mount.path) as holder:
        execute_successfully(holder, f"fcntl.{function_name}(descriptor, fcntl.LOCK_EX)",
                             "writer = os.open('data', os.O_WRONLY)")
        take_over_lock(mount.process, other_path, getattr(fcntl, function_name))
        for line in MODIFICATIONS:
            assert execute_line(holder, line) == "EIO", line
        execute_successfully(holder, "assert open('data').read() == 'saved'",
                             "assert subprocess.call(['touch', 'by_child']) == 1")
        with start_interpreter("lock", cwd=mount.path) as successor:
            execute_successfully(successor, f"fcntl.{function_name}(descriptor, fcntl.LOCK_EX)",
                                 "os.mkdir('by_successor')")
        assert execute_line(holder, release.format(function_name)) == "EIO"
        execute_successfully(holder, "os.mkdir('after_release')")
    assert (other_path / "data").read_bytes() == b"saved"


@pytest.mark.parametrize("script", [
    "flock lock sh -c '{}'", "flock --close lock sh -c '{}'", "exec 9>lock; flock 9; sh -c '{}'",
    # The holders are orphans.
    "exec 8<&0 9>lock; flock 9; sh -c '{}' <&8 &"], ids=["command", "close", "shell", "orphan"])
def test_command_under_flock_cannot_overwrite(cluster, script):
    mount, other_path = cluster.mount(), cluster.mount().path
    command = "echo locked; read line; echo stale >data || echo refused"
    with subprocess.Popen(["sh", "-c", script.format(command)], cwd=mount.path, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == "locked\n"
        take_over_lock(mount.process, other_path, fcntl.flock)
        assert shell.communicate("\n")[0] == "refused\n"
    assert (other_path / "data").read_bytes() == b"saved"


def test_child_that_is_orphaned_after_the_loss_cannot_overwrite(cluster):
    mount, other_path = cluster.mount(), cluster.mount().path
    script = ("exec 8<&0 9>lock; flock 9; echo locked; read line; cat data; "
              "(read line; echo stale >data || echo refused) <&8 &")
    with subprocess.Popen(["sh", "-c", script], cwd=mount.path, text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline() == "locked\n"
        take_over_lock(mount.process, other_path, fcntl.flock)
        print(file=shell.stdin, flush=True)
        shell.wait()
        assert shell.communicate("\n")[0] == "savedrefused\n"
    assert (other_path / "data").read_bytes() == b"saved"


@needs_shared_mappings
@pytest.mark.parametrize("opener", ["exited_thread", "parent"])
def test_store_into_a_mapping_of_another_opener_is_not_saved(cluster, opener):
    mount, other_path = cluster.mount(), cluster.mount().path
    (other_path / "data").write_bytes(b"first")
    open_data = "import mmap; pages = mmap.mmap(os.open('data', os.O_RDWR), 0)"
    with start_interpreter("unused", cwd=mount.path) as holder:
        if opener == "parent":
            execute_successfully(holder, open_data, "if os.fork(): os.wait(); os._exit(0)")
        else:
            execute_successfully(
                holder, "import threading",
                f"thread = threading.Thread(target=exec, args=({open_data!r}, globals()))",
                "thread.start(); thread.join()")
        execute_successfully(holder, "fcntl.flock(os.open('lock', os.O_CREAT), fcntl.LOCK_EX)")
        take_over_lock(mount.process, other_path, fcntl.flock)
        # The new mapping refreshes the pages.
        execute_successfully(holder, "mmap.mmap(os.open('data', 0), 0, prot=mmap.PROT_READ)",
                             "assert pages[:] == b'saved'")
        assert execute_line(holder, "pages[:] = b'stale'; pages.flush()") == "EIO"
    assert (other_path / "data").read_bytes() == b"saved"


@pytest.mark.parametrize("first_call", ["os.fchmod(writer, 0o600)", "os.ftruncate(writer, 1)"])
def test_call_that_discovers_the_loss_fails_only_for_the_holder(cluster, first_call):
    mount, other_path = cluster.mount(), cluster.mount().path
    with start_interpreter("lock", cwd=mount.path) as holder:
        execute_successfully(holder, "fcntl.flock(descriptor, fcntl.LOCK_EX)",
                             "writer = os.open('data', os.O_WRONLY | os.O_CREAT, 0o644)")
        with start_interpreter("unrelated", cwd=mount.path) as other:
            with pause_process(mount.process.pid), open_descriptor(other_path / "lock") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                (other_path / "data").write_bytes(b"saved")
                print(first_call, file=holder.stdin, flush=True)
                print("os.ftruncate(descriptor, 3)", file=other.stdin, flush=True)
            assert [holder.stdout.readline(), other.stdout.readline()] == ["EIO\n", "ok\n"]
    assert (other_path / "data").read_bytes() == b"saved"
    assert (other_path / "data").stat().st_mode & 0o777 != 0o600
    assert (other_path / "unrelated").stat().st_size == 3


@needs_shared_mappings
def test_store_into_a_mapping_is_not_saved(cluster):
    mount, other_path = cluster.mount(), cluster.mount().path
    with start_interpreter("lock", cwd=mount.path) as holder:
        execute_successfully(holder, "fcntl.flock(descriptor, fcntl.LOCK_EX)")
        take_over_lock(mount.process, other_path, fcntl.flock)
        line = ("import mmap; pages = mmap.mmap(os.open('data', os.O_RDWR), 0); "
                "pages[:] = b'stale'; pages.flush()")
        assert execute_line(holder, line) == "EIO"
    assert (other_path / "data").read_bytes() == b"saved"


def test_library_client_changes_no_file_until_it_releases_the_lock(cluster, work_directory):
    path = cluster.mount().path
    with start_interpreter(work_directory / "unused", env=cluster.environment) as holder:
        execute_successfully(
            holder, f"library = ctypes.CDLL('{LIBRARY_BUILD_DIRECTORY}/lib/libleasefs.so')",
            "client, lock, data = [ctypes.c_void_p() for _ in range(3)]; zero = ctypes.c_long(0)",
            "assert library.leasefs_connect(None, ctypes.byref(client)) == 0",
            "for name, file in [(b'lock', lock), (b'data', data)]: assert library.leasefs_open("
            "client, name, os.O_RDWR | os.O_CREAT, 0o644, None, ctypes.byref(file)) == 0",
            "assert library.leasefs_lock_range(lock, zero, zero, 2) == 0")
        take_over_lock(holder, path, fcntl.lockf)
        for call in ["unlink(client, b'data')", "pwrite(data, b'stale', 5, zero)",
                     "ftruncate(data, zero)", "close(lock)"]:
            execute_successfully(holder, f"assert library.leasefs_{call} == -{errno.EIO}")
        execute_successfully(holder, "assert library.leasefs_mkdir(client, b'after', 0o755) == 0")
    assert (path / "data").read_bytes() == b"saved"
