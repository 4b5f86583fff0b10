"""Random writes and truncates through two mounts near a quota, compared with a model."""

import contextlib
import errno
import os
import random
from pathlib import Path

import pytest

from support.cluster import Cluster

LIMIT_BYTES = 300_000
FILE_COUNT = 3
CALL_COUNT = 60
SEED_COUNT = 20


def make_random_call(generator: random.Random, descriptor: int, is_append: bool, model: bytearray,
                     total_size: int, has_holes: bool) -> None:
    """Applies the call to `model`. Written bytes are nonzero, so its zeros are the holes."""
    offset = generator.randrange(len(model) + (50_000 if has_holes else 1))
    length = generator.choice([100, 20_000, 70_000])
    call = generator.choice(["write"] * 6 + ["truncate", "sync"])
    if call == "truncate":
        os.ftruncate(descriptor, offset)
        model[:] = model[:offset].ljust(offset, b"\0")
    elif call == "sync":
        os.fsync(descriptor)
    else:
        offset = len(model) if is_append else offset
        try:
            assert os.pwrite(descriptor, b"x" * length, offset) == length
        except OSError as error:
            required_bytes = length if has_holes else max(0, offset + length - len(model))
            assert error.errno == errno.EDQUOT and total_size + required_bytes > LIMIT_BYTES
            return
        model[:] = model.ljust(offset, b"\0")
        model[offset:offset + length] = b"x" * length


def count_data_bytes(models: list[bytearray]) -> int:
    return sum(model.count(b"x") for model in models)


def check_seed(cluster: Cluster, roots: list[Path], seed: int, has_holes: bool) -> None:
    generator = random.Random(seed)
    name = f"seed{seed}"
    (roots[0] / name).mkdir()
    cluster.run_command("quota", "set", "--directory", f"/{name}", "--bytes", LIMIT_BYTES)
    models = [bytearray() for _ in range(FILE_COUNT)]
    with contextlib.ExitStack() as stack:
        handles = [(os.open(root / name / str(index), os.O_RDWR | os.O_CREAT | flags), bool(flags),
                    model)
                   for index, model in enumerate(models) for root in roots
                   for flags in (0, os.O_APPEND) if generator.random() < 0.5 or not flags]
        for descriptor, _, _ in handles:
            stack.callback(os.close, descriptor)
        for _ in range(CALL_COUNT):
            make_random_call(generator, *generator.choice(handles), sum(map(len, models)),
                             has_holes)
            assert count_data_bytes(models) <= LIMIT_BYTES, name
    for index, model in enumerate(models):
        is_equal = (roots[1] / name / str(index)).read_bytes() == model
        assert is_equal, f"{name}/{index}"
    [quota] = cluster.run_json_command("quota", "show", "--directory", f"/{name}")["quotas"]
    assert quota["used_bytes"] >= count_data_bytes(models), name
    assert has_holes or quota["used_bytes"] == count_data_bytes(models), name


@pytest.mark.parametrize("has_holes", [False, True])
def test_random_calls_near_a_quota_match_a_model(start_cluster, has_holes: bool) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    roots = [cluster.mount().path for _ in range(2)]
    for seed in range(SEED_COUNT):
        check_seed(cluster, roots, seed, has_holes)


def test_overwrite_waits_for_the_commit_that_fills_a_hole(start_cluster) -> None:
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    cluster.run_command("quota", "set", "--directory", "/", "--bytes", 150_000)
    with contextlib.ExitStack() as stack:
        first, second = (stack.enter_context(open(cluster.mount().path / "file", "wb", buffering=0))
                         for _ in range(2))
        os.pwrite(second.fileno(), b"x" * 70_000, 60_000)
        os.pwrite(first.fileno(), b"x" * 60_000, 0)
        os.fsync(second.fileno())
        assert os.pwrite(second.fileno(), b"y" * 100_000, 0) == 100_000
