"""Faults of single disks, of the power supply and of quotas, on data servers with several disks."""

from history import faults, overwrite_workload
from history.recording import DIRECTORY
from support.cluster import get_server_status
from support.loop_disk import LoopDisk, cycle_power
from support.processes import wait_until

DISKS_PER_SERVER = 2
DISK_SIZE = 64 << 20  # A segment has at most 1/128 of it.


class ServerDisks:
    """The LoopDisks of data server `node`."""

    def __init__(self, cluster, node):
        self._paths = [cluster.directory / node / f"data{index}"
                       for index in range(DISKS_PER_SERVER)]
        for path in self._paths:
            path.mkdir()
        self.disks = [self._create_disk(path) for path in self._paths]

    def get_directories(self):
        return [str(path) for path in self._paths]

    def cut_power(self):
        for disk in self.disks:
            disk.cut_power()

    def restore_power(self):
        for disk in self.disks:
            disk.restore_power()

    def replace_disk(self, index):
        self.disks.pop(index).remove()
        self.disks.insert(index, self._create_disk(self._paths[index]))

    def remove_disks(self):
        for disk in self.disks:
            disk.remove()

    @staticmethod
    def _create_disk(path):
        return LoopDisk(path.with_suffix(".image"), path, DISK_SIZE)


class StorageFaults(faults.FullClusterFaults):
    """`disks_by_node` has the ServerDisks of every data server."""

    LABEL = "storage"
    OVER_QUOTA_PATTERN = rb"\[Errno 122]"

    def __init__(self, cluster, log, max_duration, recording, disks_by_node):
        super().__init__(cluster, log, max_duration, recording)
        self._disks_by_node = disks_by_node

    def inject_power_loss(self, _):
        cycle_power(self.cluster, self._disks_by_node)
        self.cluster.start_nodes(list(self._disks_by_node))
        self.cluster.wait_until_healthy()

    def inject_returning_disk(self, node):
        self._fail_disk(node, lambda disks, index: disks.disks[index].restore_power())

    def inject_replaced_disk(self, node):
        self._fail_disk(node, ServerDisks.replace_disk)

    def inject_quota(self, _):
        flags = "--directory", f"{DIRECTORY}/{overwrite_workload.SUBDIRECTORY}"
        [quota] = self.cluster.run_json_command("quota", "show", *flags)["quotas"]
        refusal_count = self._recording.count_events(self.OVER_QUOTA_PATTERN)
        self.cluster.run_command("quota", "set", *flags, "--bytes", max(quota["used_bytes"], 1))
        wait_until(lambda: self._recording.count_events(self.OVER_QUOTA_PATTERN) > refusal_count,
                   "a recorder gets EDQUOT")
        self.wait_briefly()
        self.cluster.run_command("quota", "set", *flags, "--bytes", 0)

    def _fail_disk(self, node, repair_disk):
        def wait_for_state(*states):
            self.cluster.wait_for_status(
                lambda status: get_server_status(status, node)["disks"][index]["state"] in states,
                f"disk {index} of {node} is {states}")

        index = self.random.randrange(DISKS_PER_SERVER)
        self._disks_by_node[node].disks[index].cut_power()
        wait_for_state("failed")
        self.wait_briefly()
        repair_disk(self._disks_by_node[node], index)
        wait_for_state("up", "full")
        self.cluster.wait_until_healthy()
