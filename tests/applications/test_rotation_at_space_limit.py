"""A deleted file's space is available to the next one, also across failovers."""

import concurrent.futures
import os
import random
import threading
import time

import pytest

from cluster.workloads import MIB, assert_same_bytes

FAILOVER_COUNT = 10


@pytest.mark.parametrize("limit", ["capacity", "quota"])
def test_rotation_with_room_for_one_file_survives_failovers(start_cluster, limit: str) -> None:
    """An unlinked file stays open throughout, and idle mounts crash."""
    cluster = start_cluster(data_servers=2, **({"capacity": "48MiB"} if limit != "quota" else {}))
    if limit == "quota":
        cluster.run_command("quota", "set", "--directory", "/", "--bytes", 40 * MIB)
    writer, reader = cluster.mount(), cluster.mount()
    generator = random.Random(1)
    is_finished = threading.Event()

    def rotate_files() -> int:
        file_count = 0
        while not is_finished.is_set():
            name, data = f"file{file_count}", os.urandom(28 * MIB)
            (writer.path / name).write_bytes(data)
            assert_same_bytes((reader.path / name).read_bytes(), data, name)
            (writer.path / name).unlink()
            file_count += 1
        return file_count

    with (open(reader.path / "unlinked", "w+b", buffering=0) as file,
          concurrent.futures.ThreadPoolExecutor(1) as executor):
        (reader.path / "unlinked").unlink()
        file.write(b"data")
        rotation = executor.submit(rotate_files)
        try:
            for index in range(FAILOVER_COUNT):
                time.sleep(generator.uniform(1, 4))
                if index % 4 == 1:
                    cluster.mount().process.kill()
                node = cluster.get_active_metadata_server()
                (cluster.stop_node if index % 2 else cluster.kill_nodes)(node)
                cluster.start_node(node)
        finally:
            is_finished.set()
        assert rotation.result() > 1
        assert os.pread(file.fileno(), 4, 0) == b"data"
