"""The mount's calls on its own mount point do not disturb the programs that map a file."""

import select

import pytest

from applications.contention import repeat_for
from applications.interpreter import execute_successfully, read_result, send_line, start_interpreter
from applications.marks import needs_shared_mappings
from support.cluster import Cluster

pytestmark = needs_shared_mappings

MAP_FILE = ["os.ftruncate(descriptor, 4)", "import mmap; mapping = mmap.mmap(descriptor, 4)",
            "mapping[0]"]
STALL_TIMEOUT_SECONDS = 30


def test_resize_of_a_mapped_file_beside_fstat_returns(cluster: Cluster) -> None:
    """A race: the reply to the resize's Stat must arrive before the mount waits for it."""
    mount = cluster.mount()
    path = mount.path / "file"
    with start_interpreter(path) as resizer, start_interpreter(path) as observer:
        execute_successfully(resizer, *MAP_FILE, "size = 4")
        for _ in repeat_for(20):
            send_line(observer, "for _ in range(25): os.fstat(descriptor)")
            send_line(resizer,
                      "for _ in range(5): size += 64; os.posix_fallocate(descriptor, 0, size)")
            for interpreter in (resizer, observer):
                if not select.select([interpreter.stdout], [], [], STALL_TIMEOUT_SECONDS)[0]:
                    mount.process.kill()
                    pytest.fail(f"the mount has not replied for {STALL_TIMEOUT_SECONDS} s")
                assert read_result(interpreter) == "ok"


@pytest.mark.parametrize("function", ["lockf", "flock"])
def test_lock_keeps_the_file_lease_of_its_caller(cluster: Cluster, function: str) -> None:
    paths = [cluster.mount().path / "file" for _ in range(2)]
    with start_interpreter(paths[0]) as holder, start_interpreter(paths[1]) as writer:
        execute_successfully(holder, "fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)",
                             *MAP_FILE)
        execute_successfully(writer, "os.write(descriptor, b'data')", "os.fsync(descriptor)")
        execute_successfully(holder, f"fcntl.{function}(descriptor, fcntl.LOCK_EX)",
                             "assert mapping[:] == b'data'",
                             f"fcntl.{function}(descriptor, fcntl.LOCK_UN)",
                             "assert fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_WRLCK")
