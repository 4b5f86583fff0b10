"""Compares the modes of restored files with the restore table of docs/operations.md.

The files are moved, linked, trashed, undeleted and written, also through descriptors that outlive
their names. Needs PYTHONPATH=tests and LEASEFS_BUILD. SEEDS is FIRST:END.
"""

import dataclasses
import os
import random
import stat
from collections.abc import Callable

import pytest

if "LEASEFS_BUILD" in os.environ:
    os.environ["LEASEFS_BINARY"] = f"{os.environ['LEASEFS_BUILD']}/bin/leasefs"

from cluster.restores import take_backup, wait_until_fsck_passes  # noqa: E402
from cluster.test_restore_evidence import restore_cluster  # noqa: E402
from conftest import start_cluster, work_directory, work_directory_parent  # noqa: E402, F401
from support.build import BINARY  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.releases import get_release_binary  # noqa: E402

FILE_COUNT = 60
DIRECTORY_MODES = [0o755, 0o750, 0o700]  # The index is the restriction.
EXPOSED_MODE_BITS = [0, 0o007, 0o077]


@dataclasses.dataclass
class ModelFile:
    """Each file has its own directories FILE/0 to FILE/2, and at most one name in each."""

    name: str
    restrictions: list[int]
    directories: set[int]
    last_directory: int
    last_restriction: int = 0
    content: bytes = b""
    written_restriction: int | None = None
    trash_directories: list[int] = dataclasses.field(default_factory=list)
    operations: list[str] = dataclasses.field(default_factory=list)

    def get_restriction(self) -> int:
        return min((self.restrictions[index] for index in self.directories),
                   default=self.last_restriction)


class Workload:
    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self.cluster = cluster
        self.generator = generator
        self.root = cluster.mount().path
        (self.root / "tree").mkdir()
        cluster.run_command("trash", "set", "/tree", "--retention", "7d")
        self.files = []
        for index in range(FILE_COUNT):
            directory = generator.randrange(3)
            file = ModelFile(f"tree/{index}", [0, 1, 2], {directory}, directory)
            (self.root / file.name).mkdir()
            for restriction, mode in enumerate(DIRECTORY_MODES):
                (self.root / file.name / str(restriction)).mkdir(mode)
            (self.root / f"{file.name}/{directory}/file").touch(0o644)
            file.operations.append(f"create:{directory}")
            self.files.append(file)

    def run_operations(self, operation_count: int) -> None:
        for _ in range(operation_count):
            file = self.generator.choice(self.files)
            file.operations.append(self.run_operation(file))

    def append_bytes(self, file: ModelFile, descriptor: int) -> None:
        os.write(descriptor, b"x")
        os.close(descriptor)
        file.content += b"x"
        file.written_restriction = file.get_restriction()

    def run_operation(self, file: ModelFile) -> str:
        name = self.generator.choice(["write", "write", "move", "link", "remove", "chmod",
                                      "remove_and_write", "replace_and_write"])
        target = self.generator.randrange(3)
        if name == "chmod":
            file.restrictions[target] = restriction = self.generator.randrange(3)
            (self.root / f"{file.name}/{target}").chmod(DIRECTORY_MODES[restriction])
            return f"chmod:{target}={restriction}"
        if not file.directories:
            self.cluster.run_command("undelete", f"/{file.name}/{file.last_directory}/file")
            file.directories.add(file.last_directory)
            file.trash_directories.pop()
            return "undelete"
        source = self.generator.choice(sorted(file.directories))
        path, target_path = (self.root / f"{file.name}/{index}/file" for index in (source, target))
        if name in ("move", "link"):
            if target in file.directories:
                return ""
            (os.rename if name == "move" else os.link)(path, target_path)
            file.directories = file.directories - {source if name == "move" else -1} | {target}
            return f"{name}:{source}>{target}"
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND) if "write" in name else None
        if name != "write":
            if name == "replace_and_write":
                path.with_name("new").touch()
                path.with_name("new").rename(path)
                path.rename(path.with_name(f"other{len(file.operations)}"))
            else:
                path.unlink()
            file.last_directory, file.last_restriction = source, file.get_restriction()
            file.directories = file.directories - {source}
            file.trash_directories.append(source)
        if descriptor is not None:
            self.append_bytes(file, descriptor)
        return f"{name}:{source}"


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("SEEDS", "0:2").split(":"))))
def test_restore_restricts_exactly_the_exposed_files(
        start_cluster: Callable[..., Cluster],  # noqa: F811
        request: pytest.FixtureRequest, seed: int) -> None:
    request.node.has_failed = False
    cluster = start_cluster(data_servers=2, metadata_servers=1, snapshot_entries=200,
                            binary=get_release_binary("8280f62") if seed % 2 else BINARY)
    workload = Workload(cluster, random.Random(seed))
    workload.run_operations(FILE_COUNT * 2)
    backup_path = take_backup(cluster)
    backup_files = [dataclasses.replace(file, restrictions=list(file.restrictions),
                                        directories=set(file.directories),
                                        trash_directories=list(file.trash_directories))
                    for file in workload.files]
    for file in workload.files:
        file.written_restriction = None
        file.operations.append("BACKUP")
    cluster.binary = BINARY
    for node in cluster.list_nodes("mds") + cluster.list_nodes("ds"):
        cluster.reconfigure_node(node)
    workload.run_operations(FILE_COUNT * 4)
    wait_until_fsck_passes(cluster)
    restore_cluster(cluster, backup_path)
    root = cluster.mount().path
    mismatches = []
    for file, backup_file in zip(workload.files, backup_files):
        directory = min(backup_file.directories, default=backup_file.last_directory)
        path = f"{file.name}/{directory}/file"
        if not backup_file.directories:
            cluster.run_command("undelete", "/" + path)
            backup_file.directories.update(backup_file.trash_directories)
        expected_mode = 0o644
        if (file.written_restriction or 0) > backup_file.get_restriction():
            expected_mode &= ~EXPOSED_MODE_BITS[file.written_restriction]
        mode = stat.S_IMODE((root / path).stat().st_mode)
        if (mode, (root / path).read_bytes()) != (expected_mode, file.content):
            mismatches.append(f"mode={mode:o} expected_mode={expected_mode:o} "
                              + " ".join(file.operations))
    print("\n".join(mismatches))
    assert not mismatches
