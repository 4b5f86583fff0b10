"""Of the machines that make the same rename, exactly one succeeds."""

import collections
import concurrent.futures
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from applications.machines import Machines
from support.cluster import Cluster
from support.mount import NEW_PID_NAMESPACE
from support.users import needs_root

TASK_COUNT = 60
WORKER_SOURCE = """
import os, sys
for line in sys.stdin:
    try:
        os.rename(f"todo/{line.strip()}", f"running/{line.strip()}")
        print("success", flush=True)
    except OSError as error:
        print(type(error).__name__, flush=True)
"""


def create_replacing_file(source: Path, target: Path) -> None:
    source.touch()
    target.touch()


def create_linked_file(source: Path, target: Path) -> None:
    source.touch()
    os.link(source, target.with_suffix(".link"))


def create_replacing_directory(source: Path, target: Path) -> None:
    source.mkdir()
    target.mkdir()


CREATORS: list[Callable[[Path, Path], None]] = [
    lambda source, _: source.touch(), lambda source, _: source.symlink_to("missing"),
    create_replacing_file, create_linked_file, create_replacing_directory]


def check_winners(roots: list[Path]) -> None:
    for name in ("todo", "running"):
        (roots[0] / name).mkdir()
    for index in range(TASK_COUNT):
        CREATORS[index % len(CREATORS)](roots[0] / f"todo/{index}", roots[0] / f"running/{index}")
    barrier = threading.Barrier(len(roots))

    def claim_tasks(root: Path) -> list[str]:
        generator, results = random.Random(root.name), []
        with subprocess.Popen([sys.executable, "-c", WORKER_SOURCE], cwd=root, text=True, bufsize=1,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
            for index in range(TASK_COUNT):
                os.path.lexists(root / f"running/{index}")  # The kernel caches a replaced name.
                barrier.wait(120)
                time.sleep(generator.uniform(0, 0.003))
                print(index, file=worker.stdin)
                results.append(worker.stdout.readline().strip())
        return results

    with concurrent.futures.ThreadPoolExecutor(len(roots)) as executor:
        results_by_task = list(zip(*executor.map(claim_tasks, roots)))
    expected = collections.Counter(success=1, FileNotFoundError=len(roots) - 1)
    assert {index: results for index, results in enumerate(results_by_task)
            if collections.Counter(results) != expected} == {}


def test_one_rename_has_one_winner(cluster: Cluster) -> None:
    check_winners(Machines(cluster, 3).paths)


@needs_root
def test_one_rename_has_one_winner_among_unidentified_callers(cluster: Cluster) -> None:
    check_winners([cluster.mount(launcher=NEW_PID_NAMESPACE).path for _ in range(3)])


@pytest.mark.parametrize("is_source_kept", [True, False])
def test_lookups_of_two_names_of_one_inode_succeed(cluster: Cluster, is_source_kept: bool) -> None:
    root, other_root = Machines(cluster, 2).paths
    (root / "source").touch()
    if is_source_kept:
        os.link(other_root / "source", other_root / "target")
        os.rename(root / "source", root / "target")
    else:
        os.close(os.open(root / "source", os.O_PATH))
        subprocess.run(["mv", other_root / "source", other_root / "target"], check=True)
        os.close(os.open(root / "target", os.O_PATH))
    assert sorted(os.listdir(root)) == ["source"] * is_source_kept + ["target"]


@needs_root
def test_unidentified_caller_finds_a_name_that_another_machine_has_renamed(
        cluster: Cluster) -> None:
    root, other_root = cluster.mount(launcher=NEW_PID_NAMESPACE).path, cluster.mount().path
    (other_root / "old").write_bytes(b"content")
    with pytest.raises(FileExistsError):
        (root / "old").mkdir()  # No request follows its lookup.
    (other_root / "old").rename(other_root / "new")
    assert (root / "new").read_bytes() == b"content"
