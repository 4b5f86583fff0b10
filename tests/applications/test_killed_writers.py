"""The write of a killed process does not change what a later program has saved."""

import signal
from collections.abc import Callable

from applications.interpreter import execute_successfully, send_line, start_interpreter
from applications.test_signals import EXIT_TIMEOUT, wait_until_blocked
from support.cluster import Cluster
from support.processes import wait_until


def test_split_write_spares_the_next_job(start_cluster: Callable[..., Cluster]) -> None:
    """The writes are not aligned to the stripe unit, so the send window fills within one."""
    cluster = start_cluster(metadata_servers=1, lease="60s", is_partitionable=True)
    other_root = cluster.mount().path
    for name in [f"state{index}" for index in range(5)]:
        path = cluster.mount(name=name).path / name
        path.touch()
        with start_interpreter(path) as job, cluster.partition_from_group(name, "ds"):
            execute_successfully(job, "data = os.urandom(1_000_000)")
            send_line(job, "for _ in range(300): os.write(descriptor, data)")
            wait_until_blocked(job)
            job.kill()
            assert job.wait(EXIT_TIMEOUT) == -signal.SIGKILL
            next_job = cluster.start_process(
                ["sh", "-c", 'printf saved > "$0"', other_root / name], "next_job")
            wait_until_blocked(next_job)
        assert next_job.wait(120) == 0
        wait_until(
            lambda: cluster.run_json_command("stat", f"/{name}")["open_transaction_count"] == 0,
            f"{name} has no writer")
        content = (other_root / name).read_bytes()
        assert (len(content), content[:5]) == (5, b"saved"), name
