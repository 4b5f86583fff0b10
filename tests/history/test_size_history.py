"""Records a history of the calls that depend on the kernel's cached size, and checks it."""

import time
from collections.abc import Callable

from applications.contention import repeat_in_children, repeat_on_busy_processor
from history.clock import LocalClock
from history.recording import DIRECTORY, SERVER_COUNT, Recording, list_application_errors
from history.size_workload import fail_writes_to_current_file, stat_current_files
from support.build import BINARY
from support.cluster import Cluster
from support.delay import delay_traffic

DURATION, SOAK_DURATION = 12, 300
REPLY_DELAY_US = 1000


def test_sizes_stay_current_beside_late_replies(start_cluster: Callable[..., Cluster],
                                                is_soak: bool) -> None:
    cluster = start_cluster(data_servers=SERVER_COUNT, is_partitionable=True)
    recording = Recording(cluster, lease=10, may_evict=False)
    with delay_traffic(BINARY.parent / "leasefs_packet_delay", cluster.get_group_id("client0"), 1,
                       REPLY_DELAY_US):
        mount = recording.start_recorder("mount", workload="sizes")
        recording.start_recorder("mount", workload="sizes", mount=mount)
        for interface in "mount", "library":
            recording.start_recorder(interface, workload="sizes")
        recording.wait_for_transfers()
        directory, get_time = f"{mount.path}{DIRECTORY}", LocalClock().get_earliest_time
        with (repeat_on_busy_processor(lambda: stat_current_files(directory, get_time())),
              repeat_in_children(lambda: fail_writes_to_current_file(directory, get_time()))):
            time.sleep(SOAK_DURATION if is_soak else DURATION)
        report = recording.finish_history()
    assert not list_application_errors(report), report.format_text()
