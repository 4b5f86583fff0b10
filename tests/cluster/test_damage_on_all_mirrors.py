"""With random damage on every mirror, a read returns the saved bytes or an error."""

import contextlib
import os
import random
import time
from pathlib import Path

import pytest

from cluster.workloads import MIB, ExpectedFiles, assert_same_bytes
from support.client import Client, ClientError
from support.cluster import Cluster

FILE_COUNT = 14
READ_SIZE = MIB // 2
HEADER_SIZE = 9000


def write_random_file(files: ExpectedFiles, client: Client, generator: random.Random,
                      path: str) -> None:
    max_size = generator.choice([MIB, 3 * MIB, 12 * MIB])
    with client.open_file(path, "w", striping={"stripe_count": 1}) as file:
        for _ in range(generator.choice([3, 20, 150])):
            if (content := files.contents.get(path)) and generator.random() < 0.05:
                del content[generator.randrange(len(content)):]
                file.truncate(len(content))
            size = generator.choice([100, 5000, 70_000, 600_000])
            offset = generator.randrange(max_size - size)
            period = generator.choice([size, 100])
            data = generator.randbytes(period) * (size // period)
            file.write(offset, data)
            files.record_write(path, offset, data)
            if generator.random() < 0.6:
                file.sync()


def damage_segment(generator: random.Random, path: Path, size: int) -> None:
    damage = generator.choice(["flip", "flip", "zero", "cut", "cut_at_block", "unlink"])
    edge_distance = generator.randrange(min(size, HEADER_SIZE))
    offset = generator.choice([generator.randrange(size), generator.randrange(size),
                               edge_distance, size - 1 - edge_distance])
    print(f"{damage} at {offset} of {size} in {path}")
    if damage == "unlink":
        path.unlink()
    elif damage.startswith("cut"):
        os.truncate(path, offset if damage == "cut" else offset & ~4095)
    else:
        with open(path, "r+b", buffering=0) as file:
            old_bytes = os.pread(file.fileno(), 1 if damage == "flip" else 4096, offset)
            os.pwrite(file.fileno(), bytes(byte ^ 4 if damage == "flip" else 0
                                           for byte in old_bytes), offset)
            os.fsync(file.fileno())


def damage_replicas(cluster: Cluster, generator: random.Random, file_id: int) -> int:
    """Damages one segment of each replica, and returns their number."""
    damaged_count = 0
    for node in cluster.list_nodes("ds"):
        # A running server can remove a segment after a compaction.
        with contextlib.suppress(FileNotFoundError):
            segments = [(path, size)
                        for path in sorted(cluster.get_disk_path(node).glob(f"{file_id}-*"))
                        if (size := path.stat().st_size)]
            if segments:
                damage_segment(generator, *generator.choice(segments))
                damaged_count += 1
    return damaged_count


def verify_readable_ranges(files: ExpectedFiles, client: Client) -> int:
    """Returns the number of successful reads. It reads no further in a file after an error."""
    read_count = 0
    for path, content in files.contents.items():
        with contextlib.suppress(ClientError), client.open_file(path) as file:
            for offset in range(0, len(content), READ_SIZE):
                assert_same_bytes(file.read(offset, READ_SIZE), content[offset:offset + READ_SIZE],
                                  f"{path} from offset {offset}")
                read_count += 1
    return read_count


@pytest.mark.parametrize("are_servers_stopped", [False, True])
def test_damage_on_all_mirrors_returns_no_wrong_bytes(start_cluster,
                                                      are_servers_stopped: bool) -> None:
    cluster = start_cluster(data_servers=3, metadata_servers=1, repair_delay="5s")
    generator = random.Random(int(are_servers_stopped))
    files, nodes = ExpectedFiles(cluster), cluster.list_nodes("ds")
    writer = cluster.start_client()
    for index in range(FILE_COUNT):
        write_random_file(files, writer, generator, f"/file{index}")
    file_ids = [cluster.run_json_command("layout", path)["file_id"] for path in files.contents]
    if are_servers_stopped:
        cluster.kill_nodes(*nodes)
    assert sum(damage_replicas(cluster, generator, file_id) for file_id in file_ids) > FILE_COUNT
    cluster.start_all_nodes()

    reader = cluster.start_client("reader", cluster.write_client_config(operation_timeout="4s"))
    for step in ("read", "scrub", "drain", "restart"):
        if step == "scrub":
            cluster.run_command("scrub", "--wait", check=False)
        elif step == "drain":
            cluster.run_command("drain", "ds0")
            time.sleep(5)
            cluster.run_command("undrain", "ds0")
        elif step == "restart":
            cluster.kill_nodes(*nodes)
            cluster.start_all_nodes()
        assert verify_readable_ranges(files, reader) > 0, step
