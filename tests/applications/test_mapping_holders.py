"""A process with only a shared mapping counts as a writer at a forced unmount."""

from collections.abc import Callable

import pytest

from applications.interpreter import execute_successfully, send_line, start_interpreter
from applications.marks import needs_shared_mappings
from applications.test_loss_report_accuracy import FORK_WITH_MAPPING
from applications.test_mount_shutdown import (FORK, MNT_FORCE, SYNCED_STORES, detach_mount,
                                              start_machines_with_long_lease,
                                              start_machines_with_unprivileged_mount, try_rename)
from support.cluster import Cluster
from support.users import needs_root

pytestmark = [needs_root, needs_shared_mappings]

SCRIPTS = {
    "stored": f"ctypes.memmove(address, b'da', 2); {FORK_WITH_MAPPING}",
    # The child forks and exits after its last FLUSH.
    "grandchild": f"os.fork() and (os.wait(), os._exit(0)); os.close(descriptor); {FORK}",
    "closed_before_fork": f"os.close(descriptor); {FORK}",
}


@pytest.mark.parametrize("start_machines", [start_machines_with_long_lease,
                                            start_machines_with_unprivileged_mount])
@pytest.mark.parametrize("script_name", SCRIPTS)
def test_inherited_mapping_replaces_no_file(start_cluster: Callable[..., Cluster],
                                            start_machines: Callable, script_name: str) -> None:
    machines = start_machines(start_cluster)
    with start_interpreter(machines.paths[0] / "new") as writer:
        execute_successfully(writer, *SYNCED_STORES[:3])
        send_line(writer, SCRIPTS[script_name])
        writer.wait()
        detach_mount(machines, MNT_FORCE)
    machines.mounts[0].process.wait(60)
    try_rename(machines)
    assert (machines.paths[1] / "state").read_bytes() == b"old"
