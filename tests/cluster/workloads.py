"""Data and background load with a known expected result."""

import concurrent.futures
import contextlib
import random
import threading

import pytest

from support.client import ClientError
from support.processes import CORE_COUNT, wait_until

MIB = 1 << 20
RECORD_SIZE = 47008


def scale_count(full_count, is_soak):
    """Returns `full_count` for a soak run, and otherwise a share that depends on the machine."""
    return full_count if is_soak else max(1, full_count * min(CORE_COUNT, 32) // 128)


def generate_bytes(size):
    return b"".join(random.randbytes(min(16 * MIB, size - offset))
                    for offset in range(0, size, 16 * MIB))


def assert_same_bytes(actual, expected, description):
    if actual != expected:
        offset = next((index for index, pair in enumerate(zip(actual, expected))
                       if pair[0] != pair[1]), min(len(actual), len(expected)))
        pytest.fail(f"{description}: {len(actual)} bytes, expected {len(expected)}; at offset "
                    f"{offset}: {actual[offset:offset + 16].hex()}, expected "
                    f"{expected[offset:offset + 16].hex()}")


@contextlib.contextmanager
def expect_error(*codes):
    with pytest.raises(ClientError) as caught:
        yield caught
    assert not codes or caught.value.code in codes, f"{caught.value.code}: {caught.value}"


def run_benchmark(cluster, *arguments):
    result = cluster.run_json_command("bench", *arguments)
    assert result["verified"] is True, result
    return result


class ExpectedFiles:
    """Writes files, and keeps in `contents` what each of them must hold."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.contents = {}

    def write_range(self, path, offset, length):
        data = generate_bytes(length)
        client = self.cluster.start_client()
        client.write_file(path, data, offset)
        client.disconnect()
        self.record_write(path, offset, data)

    def record_write(self, path, offset, data):
        content = self.contents.setdefault(path, bytearray())
        content.extend(bytes(max(0, offset - len(content))))
        content[offset:offset + len(data)] = data

    def write_files(self, count=6, size=9 * MIB + 12345):
        for index in range(count):
            self.write_range(f"/file{index}", 0, size)
        return self

    def verify_files(self):
        """Reads through a new client, which has nothing cached."""
        client = self.cluster.start_client()
        for path, content in self.contents.items():
            assert_same_bytes(client.read_file(path), content, path)
        client.disconnect()

    def verify_without_each_server(self):
        """Shows that every byte has two good copies."""
        self.cluster.wait_until_healthy()
        for node in filter(self.cluster.get_pid, self.cluster.list_nodes("ds")):
            self.cluster.kill_nodes(node)
            self.verify_files()
            self.cluster.start_node(node)
            self.cluster.wait_until_healthy()


class Checkpoint:
    """Within the context, clients write interleaved records to one file. Then they close it.

    Each client keeps its transaction open throughout, or commits every `sync_interval` records.
    Any error fails the test.
    """

    def __init__(self, files, path="/checkpoint", client_count=4, sync_interval=None):
        self.client_names = [f"client{rank}" for rank in range(client_count)]
        self._files = files
        self._path = path
        self._sync_interval = sync_interval
        self._records = [[] for _ in range(client_count)]
        self._is_finished = threading.Event()
        self._futures = []

    def __enter__(self):
        clients = [self._files.cluster.start_client(name) for name in self.client_names]
        pool = concurrent.futures.ThreadPoolExecutor(len(clients))
        self._futures = [pool.submit(self._write_records, *pair) for pair in enumerate(clients)]
        self.wait_for_progress()
        return self

    def __exit__(self, exception_type, *_):
        try:
            if exception_type is None:
                self.wait_for_progress()
        finally:
            self._is_finished.set()
        if exception_type is None:
            for future in self._futures:
                future.result(300)
            for records in self._records:
                for offset, data in records:
                    self._files.record_write(self._path, offset, data)

    def wait_for_progress(self, record_count=50):
        """Waits until every client has written `record_count` more records."""
        targets = [len(records) + record_count for records in self._records]

        def has_progressed():
            for future in self._futures:
                if future.done():
                    future.result()
            return all(len(records) >= target for records, target in zip(self._records, targets))

        wait_until(has_progressed, "the checkpoint progresses")

    def _write_records(self, rank, client):
        records = self._records[rank]
        with client.open_file(self._path, "w") as file:
            while not self._is_finished.wait(0.015):
                offset = (len(records) * len(self._records) + rank) * RECORD_SIZE
                data = generate_bytes(RECORD_SIZE)
                file.write(offset, data)
                records.append((offset, data))
                if self._sync_interval and len(records) % self._sync_interval == 0:
                    file.sync()
        client.disconnect()
