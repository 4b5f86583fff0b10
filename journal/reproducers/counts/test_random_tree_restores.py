"""Restores random directory trees, and compares each file's content and mode with a model.

After a backup no operation restricts a mode or a directory, so no restore may change a mode or mark
a file. Needs PYTHONPATH=tests, LEASEFS_BINARY (or LEASEFS_BUILD) and PREVIOUS_BUILD, a build of
commit 4a339d2. SEEDS selects the seeds as FIRST:END.
"""

import dataclasses
import os
import random
import stat
from collections.abc import Callable
from pathlib import Path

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
DIRECTORY_MODES = [0o755, 0o750, 0o700, 0o2770, 0o711, 0o1777]
FILE_MODES = [0o644, 0o664, 0o640, 0o600, 0o755, 0o666]
FILE_COUNT = 40


@dataclasses.dataclass
class ModelFile:
    path: str
    mode: int
    content: bytearray = dataclasses.field(default_factory=bytearray)
    backup_path: str = ""
    operations: list[str] = dataclasses.field(default_factory=list)


class Workload:
    def __init__(self, cluster: Cluster, generator: random.Random, is_first_format: bool) -> None:
        self.cluster = cluster
        self.generator = generator
        self.is_first_format = is_first_format
        self.directories: list[str] = []
        self.files: list[ModelFile] = []
        self.mount = cluster.mount()
        client = cluster.start_client()
        for index in range(10):
            parent = generator.choice(["", "", *self.directories])
            self.directories.append(f"{parent}directory{index}/")
            client.make_directory("/" + self.directories[-1][:-1], stripe_unit=STRIPE_UNIT,
                                  stripe_count=generator.choice([1, 2, 4, 5]))
            self.change_directory(self.directories[-1])
        client.disconnect()
        for index in range(FILE_COUNT):
            file = ModelFile(f"{generator.choice(self.directories)}file{index}",
                             generator.choice(FILE_MODES))
            os.close(os.open(self.mount.path / file.path, os.O_CREAT | os.O_WRONLY, file.mode))
            self.files.append(file)

    def change_directory(self, directory: str) -> None:
        os.chown(self.mount.path / directory, -1, self.generator.choice([0, 0, 1234]))
        (self.mount.path / directory).chmod(self.generator.choice(DIRECTORY_MODES))

    def write_ranges(self, file: ModelFile, flags: int = 0) -> None:
        descriptor = os.open(self.mount.path / file.path, os.O_RDWR | flags)
        if flags & os.O_TRUNC:
            file.content.clear()
        for _ in range(self.generator.randint(1, 3)):
            offset = self.generator.randrange(7 * STRIPE_UNIT)
            data = self.generator.randbytes(self.generator.choice([1, 100, 5000, STRIPE_UNIT]))
            os.pwrite(descriptor, data, offset)
            os.fsync(descriptor)
            file.content.extend(bytes(max(0, offset - len(file.content))))
            file.content[offset:offset + len(data)] = data
            assert os.pread(descriptor, 1 << 20, 0) == file.content
        os.close(descriptor)

    def run_operations(self, operation_count: int, is_after_backup: bool) -> None:
        names = ["write"] * 4 + ["rewrite", "truncate", "rename", "link", "abort"]
        if not is_after_backup:
            names += ["chmod", "move", "chgrp", "change_directory"]
        for _ in range(operation_count):
            file, name = self.generator.choice(self.files), self.generator.choice(names)
            path = self.mount.path / file.path
            file.operations.append(name)
            if name in ("write", "rewrite"):
                self.write_ranges(file, os.O_TRUNC if name == "rewrite" else 0)
            elif name == "truncate" and any(file.content):
                size = self.generator.randrange(8 * STRIPE_UNIT)
                if self.is_first_format and is_after_backup and self.cluster.binary != BINARY:
                    size = min(size, len(file.content))  # Commit 8280f62 records no growth.
                os.truncate(path, size)
                file.content = file.content[:size].ljust(size, b"\0")
            elif name == "rename":
                file.path += "r"
                path.rename(self.mount.path / file.path)
            elif name == "move":
                file.path = self.generator.choice(self.directories) + path.name
                path.rename(self.mount.path / file.path)
            elif name == "link":
                link_path = self.mount.path / self.generator.choice(self.directories) / "link"
                os.link(path, link_path)
                self.write_ranges(file)
                link_path.unlink()
            elif name == "abort" and not self.is_first_format:
                client = self.cluster.start_client()
                handle = client.open_file("/" + file.path, "w")
                handle.write(0, b"aborted" * 100000)
                handle.abort()
                client.disconnect()
                self.write_ranges(file, os.O_TRUNC)
            elif name == "chmod":
                file.mode = self.generator.choice(FILE_MODES)
                path.chmod(file.mode)
            elif name == "chgrp":
                os.chown(path, -1, self.generator.choice([0, 1234]))
            elif name == "change_directory":
                self.change_directory(self.generator.choice(self.directories))

    def list_mismatches(self) -> list[str]:
        mismatches = []
        for file in self.files:
            path = self.mount.path / file.path
            mode = stat.S_IMODE(path.stat().st_mode)
            if mode != file.mode:
                mismatches.append(f"{file.path}: mode={mode:o} expected_mode={file.mode:o}")
            try:
                if path.read_bytes() != file.content:
                    mismatches.append(f"{file.path}: wrong content after {file.operations}")
            except OSError as error:
                mismatches.append(f"{file.path}: {error} after {file.operations}")
        return mismatches


def upgrade_nodes(cluster: Cluster, nodes: list[str]) -> None:
    cluster.binary = BINARY
    for node in nodes:
        cluster.reconfigure_node(node)


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("SEEDS", "0:3").split(":"))))
def test_restore_keeps_content_and_modes(
        start_cluster: Callable[..., Cluster],  # noqa: F811
        request: pytest.FixtureRequest, seed: int) -> None:
    request.node.has_failed = False
    os.umask(0)
    generator = random.Random(seed)
    binary = [BINARY, Path(os.environ["PREVIOUS_BUILD"]) / "bin/leasefs",
              get_release_binary("8280f62")][seed % 3]
    upgrade_step = generator.choice(["before_backup", "after_backup", "only_mds", "restore"])
    print(f"binary={binary} upgrade_step={upgrade_step}")
    cluster = start_cluster(data_servers=5, metadata_servers=1, binary=binary, snapshot_entries=200)
    workload = Workload(cluster, generator, is_first_format=seed % 3 == 2)
    all_nodes = cluster.list_nodes("mds") + cluster.list_nodes("ds")
    for restore_number in (1, 2, 3):
        is_upgrade_pending = restore_number == 1 and binary != BINARY
        workload.run_operations(70, is_after_backup=False)
        if is_upgrade_pending and upgrade_step == "before_backup":
            upgrade_nodes(cluster, all_nodes)
        needs_restart = restore_number == 3 and generator.random() >= 0.5
        backup_path = take_backup(cluster, f"{restore_number}.backup")
        if needs_restart:
            cluster.reconfigure_node("mds0")
        for file in workload.files:
            file.backup_path = file.path
            file.operations.append("backup")
        workload.run_operations(40, is_after_backup=True)
        if is_upgrade_pending and upgrade_step in ("after_backup", "only_mds"):
            upgrade_nodes(cluster, all_nodes[:1 if upgrade_step == "only_mds" else None])
        if restore_number == 2:
            node = generator.choice(cluster.list_nodes("ds"))
            cluster.run_command("drain", node)
            cluster.wait_for_server_state(node, "drained")
        workload.run_operations(40, is_after_backup=True)
        assert workload.list_mismatches() == []
        workload.mount.unmount()
        wait_until_fsck_passes(cluster)
        stop_data_servers(cluster)
        cluster.binary = BINARY
        restore_backup(cluster, backup_path, "--number", restore_number)
        start_in_turn(cluster, generator.sample(cluster.list_nodes("ds"), k=5))
        for file in workload.files:
            file.path = file.backup_path
            file.operations.append("restore")
        workload.mount = cluster.mount()
        workload.is_first_format = False
        assert workload.list_mismatches() == [], f"restore_number={restore_number}"
        wait_until_fsck_passes(cluster)
