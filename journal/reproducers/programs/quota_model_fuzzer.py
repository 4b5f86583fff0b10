"""Changes files through two mounts near a quota, and compares with a model. Usage: SEED SECONDS"""

import errno
import os
import random
import sys
import time
from pathlib import Path

from harness import Cluster, run_cluster

LIMIT_BYTES = 300_000
FILE_COUNT = 3


def run_round(cluster: Cluster, roots: list[Path], seed: int) -> None:
    """Written bytes are nonzero, so the zeros of a model are its holes."""
    generator = random.Random(seed)
    name = f"round-{seed}"
    (roots[0] / name).mkdir()
    cluster.run_command("quota", "set", "--directory", f"/{name}", "--bytes", LIMIT_BYTES)
    models = [bytearray() for _ in range(FILE_COUNT)]
    descriptors = {(index, root_index, flags): os.open(root / name / str(index),
                                                       os.O_RDWR | os.O_CREAT | flags)
                   for index in range(FILE_COUNT) for root_index, root in enumerate(roots)
                   for flags in (0, os.O_APPEND) if generator.random() < 0.5 or not flags}
    history = []
    has_holes = seed % 2 == 1
    try:
        for _ in range(60):
            (index, root_index, flags), descriptor = generator.choice(list(descriptors.items()))
            model = models[index]
            offset = generator.randrange(len(model) + (50_000 if has_holes else 1))
            length = generator.choice([100, 20_000, 70_000])
            kind = generator.choice(["write"] * 6 + ["truncate", "sync"])
            history.append((kind, index, root_index, flags, offset, length))
            if kind == "truncate":
                os.ftruncate(descriptor, offset)
                model[:] = model[:offset].ljust(offset, b"\0")
            elif kind == "sync":
                os.fsync(descriptor)
            else:
                offset = len(model) if flags else offset
                growth = max(0, offset + length - len(model))
                try:
                    assert os.pwrite(descriptor, b"x" * length, offset) == length
                except OSError as error:
                    history.append(errno.errorcode[error.errno])
                    assert error.errno == errno.EDQUOT
                    required_bytes = length if has_holes else growth
                    assert sum(map(len, models)) + required_bytes > LIMIT_BYTES, "early EDQUOT"
                    continue
                model[:] = model.ljust(offset, b"\0")
                model[offset:offset + length] = b"x" * length
            assert sum(model.count(b"x") for model in models) <= LIMIT_BYTES, "limit exceeded"
        while descriptors:
            os.close(descriptors.popitem()[1])
        for index, model in enumerate(models):
            assert (roots[1] / name / str(index)).read_bytes() == model, "wrong content"
        quota, = cluster.run_json_command("quota", "show", "--directory", f"/{name}")["quotas"]
        data_bytes = sum(model.count(b"x") for model in models)
        assert data_bytes <= quota["used_bytes"], f"{quota} for {data_bytes} bytes"
        assert has_holes or quota["used_bytes"] == data_bytes, f"{quota} for {data_bytes} bytes"
    except (AssertionError, OSError) as error:
        print(f"FAILED seed {seed}: {error!r}; sizes {[*map(len, models)]}; {history[-8:]}")
    for descriptor in descriptors.values():
        os.close(descriptor)


def run_fuzzer(first_seed: int, duration: float) -> None:
    with run_cluster(data_servers=2, metadata_servers=1) as cluster:
        roots = [cluster.mount().path for _ in range(2)]
        deadline = time.monotonic() + duration
        seed = first_seed
        while time.monotonic() < deadline:
            run_round(cluster, roots, seed)
            seed += 1
        print(f"{seed - first_seed} rounds")


if __name__ == "__main__":
    run_fuzzer(int(sys.argv[1]), float(sys.argv[2]))
