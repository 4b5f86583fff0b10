"""Probes of mappings, renames and buffers. Copy this file to tests/applications to run it."""

import ctypes
import mmap
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from applications.machines import Machines
from support.build import LIBRARY_BUILD_DIRECTORY
from support.cluster import Cluster

DURATION = 12


@pytest.fixture
def machines(start_cluster: Callable[..., Cluster]) -> Machines:
    return Machines(start_cluster(data_servers=2, metadata_servers=1), 2)


def grow_file(descriptor: int, call: str, size: int, increment: int) -> bytes:
    """Returns the added bytes."""
    if call == "ftruncate":
        os.ftruncate(descriptor, size + increment)
    elif call == "fallocate":
        os.posix_fallocate(descriptor, size, increment)
    else:
        data = b"w" * (increment if call == "write" else 1)
        os.pwrite(descriptor, data, size + increment - len(data))
        return data.rjust(increment, b"\0")
    return bytes(increment)


@pytest.mark.parametrize("history", ["local", "remote", "remote_growth", "remote_then_truncate"])
@pytest.mark.parametrize("is_concurrent", [False, True])
def test_stores_survive_local_growth(machines: Machines, history: str, is_concurrent: bool) -> None:
    deadline, seed, failures = time.monotonic() + DURATION, 0, []
    with ThreadPoolExecutor(1) as executor:
        while time.monotonic() < deadline:
            seed += 1
            generator = random.Random(seed)
            local, remote = [path / str(seed) for path in machines.paths]
            call = ["ftruncate", "fallocate", "write", "gap"][seed % 4]
            expected = bytearray(b"a" * 100)
            (local if history == "local" else remote).write_bytes(expected)
            try:
                with open(local, "r+b", buffering=0) as file:
                    descriptor = file.fileno()
                    if history.startswith("remote_"):
                        with mmap.mmap(descriptor, 100) as mapping:
                            mapping[0] = expected[0] = 1
                            mapping.flush()
                        with open(remote, "ab") as other:
                            other.write(b"r" * 3000)
                        expected += b"r" * 3000
                        expected += grow_file(descriptor, call, len(expected), 10)
                        os.fsync(descriptor)
                    if history == "remote_then_truncate":
                        file.truncate(100)
                        del expected[100:]
                    for _ in range(6):
                        size = len(expected)
                        with mmap.mmap(descriptor, size) as mapping:
                            growth = executor.submit(grow_file, descriptor, call, size,
                                                     generator.randrange(2, 300))
                            if not is_concurrent:
                                growth.result()
                            for _ in range(4):
                                if generator.random() < 0.5:
                                    time.sleep(generator.random() / 2000)
                                offset = generator.randrange(size)
                                mapping[offset] = expected[offset] = generator.randrange(3)
                                if generator.random() < 0.3:
                                    mapping.flush()
                            expected += growth.result()
                            mapping.flush()
                if remote.read_bytes() != expected:
                    failures.append((seed, call, "wrong bytes"))
            except OSError as error:
                executor.submit(int).result()
                failures.append((seed, call, str(error.errno)))
    print(f"RESULT {history=} {is_concurrent=}: {len(failures)} of {seed}: {failures[:8]}")
    assert not failures


def test_renames_of_files_that_both_mounts_map(machines: Machines) -> None:
    for index in range(2):
        (machines.paths[0] / f"{index}-0").write_bytes(bytes(2 << 20))
    files = [[open(path / f"{index}-0", "r+b") for index in range(2)] for path in machines.paths]

    def store_and_rename(index: int) -> tuple[int, float]:
        mappings = [mmap.mmap(file.fileno(), 0) for file in files[index]]
        deadline, count, max_latency = time.monotonic() + DURATION, 0, 0.0
        while (start := time.monotonic()) < deadline:
            count += 1
            for mapping in mappings:
                mapping[index << 20] = count % 256
            target = machines.paths[index] / f"{index}-{count}"
            target.write_bytes(b"old")
            target.with_name(f"{index}-{count - 1}").rename(target)
            max_latency = max(max_latency, time.monotonic() - start)
        for mapping, file in zip(mappings, files[index]):
            mapping.flush()
            mapping.close()
            file.close()
        return count, max_latency

    with ThreadPoolExecutor(2) as executor:
        results = list(executor.map(store_and_rename, range(2)))
    print("RESULT renames", results)
    for path in machines.paths[0].glob("?-*"):
        assert list(path.read_bytes()[::1 << 20]) == [count % 256 for count, _ in results]


@pytest.mark.parametrize("source,target", [("d/file", "state"), ("d/file", "absent"), ("d", "e")])
def test_rename_after_crash_of_a_mount_that_only_read(
        start_cluster: Callable[..., Cluster], source: str, target: str) -> None:
    machines = Machines(start_cluster(data_servers=2, metadata_servers=1, lease="4s"), 2)
    root = machines.paths[1]
    (root / "d").mkdir()
    (root / "state").write_bytes(b"old")
    (root / "d/file").write_bytes(b"new")
    assert os.read(os.open(machines.paths[0] / "d/file", os.O_RDWR), 3) == b"new"
    (root / "d/file").write_bytes(b"newer")  # The truncate recalls the segment of mount 0.
    machines.mounts[0].process.kill()
    start, errors = time.monotonic(), []
    for _ in range(2):
        try:
            (root / source).rename(root / target)
            break
        except OSError as error:
            errors.append(error.errno)
    print(f"RESULT {source} to {target}: {errors=} after {time.monotonic() - start:.2f} s")
    assert not errors


def test_library_transfers_with_mapped_buffers(machines: Machines,
                                               monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in machines.cluster.environment.items():
        monkeypatch.setenv(name, str(value))
    expected, root = bytearray(os.urandom(30000)), machines.paths[0]
    (root / "file").write_bytes(expected)
    (root / "buffer").write_bytes(os.urandom(65536))
    library = ctypes.CDLL(str(LIBRARY_BUILD_DIRECTORY / "lib/libleasefs.so"))
    client, file, buffer_file = [ctypes.c_void_p() for _ in range(3)]
    assert library.leasefs_connect(None, ctypes.byref(client)) == 0
    for path, handle in ((b"/file", file), (b"/buffer", buffer_file)):
        assert library.leasefs_open(client, path, os.O_RDWR, 0, None, ctypes.byref(handle)) == 0
    deadline, call_count = time.monotonic() + 6, 0
    with open(root / "buffer", "r+b") as stream, mmap.mmap(stream.fileno(), 0) as mapping:
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        while time.monotonic() < deadline:
            call_count += 1
            is_write, expected_buffer, fields = call_count % 3 == 0, bytearray(mapping), []
            for start in range(0, 65536, 8192):
                offset = random.randrange(20000 if is_write else 40000)
                size = random.choice([0, 1, 2048, 4096, random.randrange(8192)])
                fields += [offset, address + start, size]
                if is_write:
                    expected[offset:offset + size] = expected_buffer[start:start + size]
                else:
                    data = expected[offset:offset + size]
                    expected_buffer[start:start + len(data)] = data
            function = library.leasefs_pwritev if is_write else library.leasefs_preadv
            assert function(file, (ctypes.c_uint64 * 24)(*fields), ctypes.c_size_t(8)) >= 0
            is_equal = mapping[:] == expected_buffer
            assert is_equal
            mapping[:] = os.urandom(65536)
    assert library.leasefs_close(file) == library.leasefs_close(buffer_file) == 0
    library.leasefs_disconnect(client)
    print(f"RESULT {call_count=}")
