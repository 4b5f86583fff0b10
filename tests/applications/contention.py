"""Callers that the kernel runs late, and mounts whose replies arrive late."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator

from applications.system_calls import fork_function
from support.build import BINARY
from support.cluster import Cluster
from support.delay import delay_traffic
from support.mount import Mount


def repeat_for(duration: float) -> Iterator[int]:
    """Yields the iteration numbers from 0 until `duration` seconds have passed."""
    deadline, index = time.monotonic() + duration, 0
    while time.monotonic() < deadline:
        yield index
        index += 1


@contextlib.contextmanager
def repeat_in_children(*functions: Callable[[], object],
                       prepare: Callable[[int], None] = lambda _: None) -> Iterator[None]:
    """Calls each function in a loop in its own process, after prepare() with its index."""
    def run_loop(index: int) -> None:
        prepare(index)
        while True:
            functions[index]()

    process_ids = [fork_function(run_loop, index) for index in range(len(functions))]
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        statuses = [os.waitpid(process_id, 0)[1] for process_id in process_ids]
    assert set(statuses) == {signal.SIGKILL}, f"wait statuses of the children: {statuses}"


def repeat_on_busy_processor(
        function: Callable[[], object]) -> contextlib.AbstractContextManager[None]:
    """The kernel uses the replies to `function` long after the mount has sent them."""
    processors = sorted(os.sched_getaffinity(0))
    processor = processors[os.getpid() % len(processors)]

    def prepare(index: int) -> None:
        os.sched_setaffinity(0, {processor})
        os.nice(19 if index > 0 else 0)

    return repeat_in_children(lambda: None, *[function] * 4, prepare=prepare)


@contextlib.contextmanager
def mount_with_delay(cluster: Cluster, reply_delay: float) -> Iterator[Mount]:
    """`cluster` must be partitionable."""
    with delay_traffic(BINARY.parent / "leasefs_packet_delay", cluster.get_group_id("delayed"), 1,
                       int(reply_delay * 1e6)):
        yield cluster.mount(name="delayed")
