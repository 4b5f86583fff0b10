"""Restores with one data server that was down after the backup, and another one that starts late.

Files change before the late server starts, and are compared with a model after each step. Then the
cluster is restored again. Needs PYTHONPATH=tests and LEASEFS_BUILD. SEEDS is FIRST:END.
"""

import concurrent.futures
import dataclasses
import os
import random
import stat
import subprocess
from collections.abc import Callable

import pytest

if "LEASEFS_BUILD" in os.environ:
    os.environ["LEASEFS_BINARY"] = f"{os.environ['LEASEFS_BUILD']}/bin/leasefs"

from cluster.restores import (restore_backup, start_in_turn, stop_data_servers,  # noqa: E402
                              take_backup, wait_until_fsck_passes)
from conftest import start_cluster, work_directory, work_directory_parent  # noqa: E402, F401
from support.build import BINARY  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.releases import get_release_binary  # noqa: E402

STRIPE_UNIT = 1 << 16
FILE_COUNT = 80
DIRECTORY_MODES = {"public": 0o755, "group": 0o750, "private": 0o700}


@dataclasses.dataclass
class ModelFile:
    path: str
    content: bytes = b""
    mode: int = 0o644
    is_checked: bool = True
    is_waiting: bool = False
    operations: list[str] = dataclasses.field(default_factory=list)


class Workload:
    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self.cluster = cluster
        self.generator = generator
        self.mount = cluster.mount()
        self.mismatches: list[str] = []
        for name, mode in DIRECTORY_MODES.items():
            (self.mount.path / name).mkdir(mode)
        self.files = [ModelFile(f"{generator.choice(list(DIRECTORY_MODES))}/file{index}")
                      for index in range(FILE_COUNT)]
        client = cluster.start_client()
        for file in self.files:
            stripe_count = generator.choice([1, 2, 3, 4])
            client.write_file("/" + file.path, b"",
                              striping={"stripe_unit": STRIPE_UNIT, "stripe_count": stripe_count})
            file.operations.append(f"stripe_count={stripe_count}")
        client.disconnect()

    def run_operations(self, operation_count: int, names: list[str]) -> None:
        for _ in range(operation_count):
            file, name = self.generator.choice(self.files), self.generator.choice(names)
            if file.is_checked and not file.is_waiting:
                file.operations.append(f"{name}:{self.run_operation(file, name)}")

    def run_operation(self, file: ModelFile, name: str) -> object:
        path = self.mount.path / file.path
        if name in ("write", "rewrite"):
            unit = self.generator.randrange(5)
            offset = unit * STRIPE_UNIT + self.generator.randrange(100)
            data = self.generator.randbytes(200)
            descriptor = os.open(path, os.O_WRONLY | (os.O_TRUNC if name == "rewrite" else 0))
            os.pwrite(descriptor, data, offset)
            os.close(descriptor)
            content = b"" if name == "rewrite" else file.content
            file.content = (content[:offset].ljust(offset, b"\0") + data
                            + content[offset + len(data):])
            return unit
        if name == "truncate" and any(file.content):
            size = self.generator.randrange(5 * STRIPE_UNIT)
            os.truncate(path, size)
            file.content = file.content[:size].ljust(size, b"\0")
            return size
        if name == "chmod":
            file.mode = self.generator.choice([0o644, 0o664, 0o640, 0o600])
            path.chmod(file.mode)
            return oct(file.mode)
        if name == "rename":
            path.rename(f"{path}.tmp")
            os.rename(f"{path}.tmp", path)
        return ""

    def find_waiting_files(self) -> None:
        """Sets `is_waiting` for the files whose open waits for a data server's report."""
        config_path = self.cluster.write_client_config(operation_timeout="3s")

        def probe_file(file: ModelFile) -> None:
            result = subprocess.run([BINARY, "get", "--config", config_path, "/" + file.path, "-"],
                                    capture_output=True)
            file.is_waiting = b"is from a backup" in result.stderr

        with concurrent.futures.ThreadPoolExecutor(20) as pool:
            list(pool.map(probe_file, self.files))

    def record_step(self, step: str) -> None:
        for file in self.files:
            file.operations.append(step.upper())

    def check_files(self, step: str, allows_old_content: bool = False) -> None:
        """A file that differs from the model is reported once, and then left out."""
        print(f"step={step}", flush=True)
        for file in filter(lambda file: file.is_checked and not file.is_waiting, self.files):
            path = self.mount.path / file.path
            try:
                result = "" if path.read_bytes() == file.content else "wrong_content"
            except OSError as error:
                result = f"errno={error.errno}"
            mode = stat.S_IMODE(path.stat().st_mode)
            if mode != file.mode:
                file.operations.append(f"mode={mode:o}")
                file.mode = mode
            if result == "wrong_content" and allows_old_content:
                file.operations.append("old_content")
            elif result:
                file.is_checked = False
                self.mismatches.append(f"{step} {result} {file.path} {' '.join(file.operations)}")
                print("MISMATCH", self.mismatches[-1], flush=True)

    def accept_losses(self) -> None:
        for file in filter(lambda file: not file.is_checked, self.files):
            self.cluster.run_command("accept-loss", "/" + file.path, check=False)


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("SEEDS", "0:3").split(":"))))
def test_late_server_changes_no_content(
        start_cluster: Callable[..., Cluster],  # noqa: F811
        request: pytest.FixtureRequest, seed: int) -> None:
    request.node.has_failed = False
    generator = random.Random(seed)
    binary = [BINARY, BINARY, get_release_binary("8280f62"), get_release_binary("abdb37c")]
    cluster = start_cluster(data_servers=4, metadata_servers=1, binary=binary[seed % 4],
                            snapshot_entries=200, failure_timeout="2s", repair_delay="3600s")
    workload = Workload(cluster, generator)
    names = ["write"] * 8 + ["rewrite", "truncate", "chmod", "rename"]
    workload.run_operations(160, names)
    first_backup_path = take_backup(cluster, "first.backup")
    workload.record_step("backup")
    cluster.binary = BINARY
    if seed % 4 > 1:
        for node in cluster.list_nodes("mds") + cluster.list_nodes("ds"):
            cluster.reconfigure_node(node)
    workload.run_operations(40, names)
    stale_node = generator.choice(cluster.list_nodes("ds"))
    late_node = generator.choice([node for node in cluster.list_nodes("ds") if node != stale_node])
    cluster.stop_node(stale_node)
    has_old_disk = seed % 3 != 0
    if has_old_disk:
        cluster.copy_disk(stale_node)
        start_in_turn(cluster, [stale_node])
    else:
        cluster.wait_for_server_state(stale_node, "down")
    workload.record_step("down")
    workload.run_operations(120, names if has_old_disk else ["write"] * 8 + ["chmod", "rename"])
    workload.check_files("before_restore")
    workload.mount.unmount()
    stop_data_servers(cluster)
    if has_old_disk:
        cluster.restore_disk(stale_node)
    restore_backup(cluster, first_backup_path)
    start_in_turn(cluster, [node for node in cluster.list_nodes("ds") if node != late_node])
    workload.mount = cluster.mount()
    workload.record_step("restore")
    workload.find_waiting_files()
    workload.check_files("after_restore", allows_old_content=has_old_disk)
    workload.run_operations(140, names)
    second_backup_path = take_backup(cluster, "second.backup")
    if generator.random() < 0.5:
        cluster.kill_nodes("mds0")
        cluster.start_node("mds0")
    start_in_turn(cluster, [late_node])
    workload.record_step("late")
    for file in workload.files:
        file.is_waiting = False
    workload.check_files("after_late_report")
    workload.run_operations(60, names)
    workload.accept_losses()
    wait_until_fsck_passes(cluster)
    for node in cluster.list_nodes("ds"):
        cluster.stop_node(node)
        cluster.wait_for_server_state(node, "down")
        workload.check_files(f"without_{node}")
        start_in_turn(cluster, [node])
        cluster.wait_until_healthy()
    workload.mount.unmount()
    stop_data_servers(cluster)
    backup_path = generator.choice([first_backup_path, second_backup_path])
    restore_backup(cluster, backup_path, "--number", 2)
    start_in_turn(cluster, generator.sample(cluster.list_nodes("ds"), k=4))
    workload.mount = cluster.mount()
    workload.check_files(f"after_restore_of_{backup_path.name}")
    print(f"set_aside_count={len(list(cluster.directory.glob('ds*/data/diverged-*.log')))}")
    workload.accept_losses()
    wait_until_fsck_passes(cluster)
    assert [line for line in workload.mismatches if "wrong_content" in line] == []
