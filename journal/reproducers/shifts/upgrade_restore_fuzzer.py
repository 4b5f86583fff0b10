"""Changes the bytes, modes and owners of files during an upgrade, and then restores a backup.

Usage: upgrade_restore_fuzzer.py SEED [RELEASE]. Needs root and LEASEFS_BUILD.
Each file must have its last bytes, and the permissions of the restore table in docs/operations.md.
"""
import dataclasses
import os
import random
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "upgrades"))

from fuzzer_support import Cluster, run_cluster  # noqa: E402
from cluster import restores  # noqa: E402
from support.build import BINARY  # noqa: E402
from support.releases import get_release_binary  # noqa: E402

generator = random.Random(int(sys.argv[1]))
STRIPE_UNIT = 1 << 20


@dataclasses.dataclass
class ExpectedFile:
    """Permissions are pairs of a mode and a user id."""

    content: bytearray = dataclasses.field(default_factory=bytearray)
    permissions: tuple[int, int] = (0o644, 0)
    backup_permissions: tuple[int, int] = (0o644, 0)
    written_permissions: tuple[int, int] | None = None
    history: list[str] = dataclasses.field(default_factory=list)


def change_file(path: Path, expected: ExpectedFile, phase: str) -> None:
    operation = generator.choice(["write", "write", "rewrite", "shrink", "chmod", "chown"])
    mode, user_id = expected.permissions
    if operation == "chmod":
        path.chmod(mode := generator.choice([0o600, 0o640, 0o644, 0o666]))
    elif operation == "chown":
        os.chown(path, user_id := generator.choice([0, 1000, 1001]), -1)
    elif operation == "shrink":
        del expected.content[generator.randrange(len(expected.content)) + 1:]
        os.truncate(path, len(expected.content))
    else:
        if operation == "rewrite":
            expected.content.clear()
        offset = generator.randrange(len(expected.content) + 1)
        data = generator.randbytes(generator.choice([100, STRIPE_UNIT, 3 * STRIPE_UNIT]))
        with open(path, "wb" if operation == "rewrite" else "r+b") as file:
            file.seek(offset)
            file.write(data)
        expected.content[offset:offset + len(data)] = data
        expected.written_permissions = expected.permissions
    expected.permissions = mode, user_id
    expected.history.append(f"{phase}:{operation}({len(expected.content)},{mode:o},{user_id})")


def run_phase(cluster: Cluster, files: dict[str, ExpectedFile], phase: str) -> None:
    if phase == "metadata_upgrade":
        cluster.binary = BINARY
        cluster.stop_node("mds0")
        cluster.start_node("mds0")
    elif phase in ("ds0", "ds1", "ds2", "ds3"):
        cluster.stop_node(phase)
        cluster.start_node(phase)
    elif phase == "drain":
        cluster.run_command("drain", node := generator.choice(cluster.list_nodes("ds")), "--wait")
        cluster.run_command("undrain", node)
    elif phase == "backup":
        restores.take_backup(cluster)
        for expected in files.values():
            expected.backup_permissions, expected.written_permissions = expected.permissions, None
    cluster.wait_until_healthy()
    mount = cluster.mount()
    for name, expected in files.items():
        if not expected.content:
            (mount.path / name).write_bytes(data := generator.randbytes(2 * STRIPE_UNIT + 5))
            expected.content += data
        while generator.random() < 0.45:
            change_file(mount.path / name, expected, phase)
    mount.unmount()


def count_differences(mount_path: Path, files: dict[str, ExpectedFile]) -> int:
    difference_count = 0
    for name, expected in files.items():
        mode, user_id = expected.backup_permissions
        if expected.written_permissions:
            mode, user_id = mode & expected.written_permissions[0], expected.written_permissions[1]
        attributes = (mount_path / name).stat()
        try:
            problem = "" if (mount_path / name).read_bytes() == expected.content else "wrong bytes"
        except OSError as error:
            problem = str(error)
        if (attributes.st_mode & 0o777, attributes.st_uid) != (mode, user_id):
            problem += f" {attributes.st_mode:o} {attributes.st_uid}, expected {mode:o} {user_id}"
        if problem:
            print(name, problem, *expected.history)
            difference_count += 1
    return difference_count


def run_fuzzer() -> int:
    binary = get_release_binary(sys.argv[2]) if len(sys.argv) > 2 else BINARY
    phases = ["metadata_upgrade", "ds0", "ds1", "ds2", "ds3", "drain", "drain"]
    phases.insert(generator.randrange(len(phases)), "backup")
    print(*phases)
    files = {f"file{index}": ExpectedFile() for index in range(40)}
    with run_cluster(metadata_servers=1, binary=binary) as cluster:
        for phase in ["create", *phases]:
            run_phase(cluster, files, phase)
        time.sleep(1)  # The data servers apply the last records.
        cluster.kill_nodes("mds0")
        restores.stop_data_servers(cluster)
        restores.restore_backup(cluster, cluster.directory / "metadata.backup")
        restores.start_in_turn(cluster, cluster.list_nodes("ds"))
        cluster.wait_until_healthy()
        print(cluster.run_command("fsck", check=False).stdout)
        difference_count = count_differences(cluster.mount().path, files)
    print(f"{difference_count=}")
    return min(difference_count, 1)


if __name__ == "__main__":
    sys.exit(run_fuzzer())
