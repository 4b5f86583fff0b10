"""Compares the commands with coreutils on a mount, for random trees and spellings of paths.

A command must have the effect that coreutils has on a copy of the tree, or fail without an effect.
"""

import json
import os
import random
import stat
import subprocess
from pathlib import Path

import pytest

from support.cluster import Cluster

NAMES = ("a", "b", "c")
# The arguments of leasefs and of coreutils. PATH is a random spelling.
CHANGES = (
    ("rm PATH", "rm -d PATH"), ("rm -r PATH", "rm -r PATH"), ("rm -rf PATH", "rm -rf PATH"),
    ("mv PATH PATH", "mv PATH PATH"), ("mv PATH PATH", "mv PATH PATH"),
    ("put ORIGIN/a PATH", "cp ORIGIN/a PATH"), ("get ORIGIN/b PATH", "cp ORIGIN/b PATH"),
    ("get PATH LOCAL", "cp PATH LOCAL"), ("mkdir PATH", "mkdir PATH"),
    ("mkdir -p PATH", "mkdir -p PATH"))


class Tree:
    """A random tree on a mount, and a local directory with links into it and from it."""

    def __init__(self, seed: int, root: Path, local: Path) -> None:
        self.root, self.local = root / "1/2/3/4/5/6/7/8/9", local
        self.top = root
        self.random = random.Random(seed)
        self.paths, self.directories = ["."], ["."]
        self.root.mkdir(parents=True)
        local.mkdir()
        (local / "link").symlink_to(self.root)
        (local / "a").write_text("local")
        for index in range(14):
            self.add_entry(f"{self.random.choice(self.directories)}/{self.random.choice(NAMES)}",
                           index)

    def add_entry(self, path: str, index: int) -> None:
        if path in self.paths:
            return
        kind = self.random.random()
        if kind < 0.35 or index == 0:
            (self.root / path).mkdir()
            self.directories.append(path)
        elif kind < 0.65:
            (self.root / path).write_text("x" * index)
            (self.root / path).chmod(self.random.choice([0o600, 0o644, 0o750]))
        else:
            target = self.root / self.random.choice(self.paths)
            (self.root / path).symlink_to(self.random.choice(
                [target, os.path.relpath(target, (self.root / path).parent)] * 3
                + ["missing", self.local, Path(path).name]))
        self.paths.append(path)

    def spell_path(self, working_directory: str) -> str:
        path = self.random.choice(self.paths[1:])
        path += self.random.choice([""] * 8 + ["/", "/", "/.", "//", "/..", "/a", "/new", "/new/",
                                               "/../b", "/new/a"])
        upward = "../" * working_directory.count("/")
        return self.random.choice([f"{self.root}/{path}", f"{self.local}/link/{path}",
                                   upward + path[2:], upward + path] * 8 + [""])

    def expand_arguments(self, template: str, origin: Path) -> tuple[list[str], Path]:
        """Also returns the working directory."""
        directory = self.random.choice(
            [path for path in self.directories if is_plain_directory(self.root / path)])
        return [self.spell_path(directory) if word == "PATH" else
                word.replace("ORIGIN", str(origin)).replace("LOCAL", str(self.local))
                for word in template.split()], self.root / directory

    def take_snapshot(self) -> list[object]:
        return [describe_tree(path, self.top.name) for path in (self.top, self.local)]


def is_plain_directory(path: Path) -> bool:
    return os.path.isdir(path) and os.path.realpath(path) == str(path)


def describe_tree(path: Path, tree_name: str) -> tuple[int, object]:
    mode = path.lstat().st_mode
    if stat.S_ISDIR(mode):
        return mode, {entry.name: describe_tree(entry, tree_name) for entry in path.iterdir()}
    if stat.S_ISLNK(mode):
        return mode, os.readlink(path).replace(tree_name, "TREE")
    return mode, path.read_text()


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(data_servers=2, metadata_servers=1)


@pytest.mark.parametrize("seed", range(3))
def test_changes_equal_those_of_coreutils(cluster: Cluster, work_directory: Path,
                                          seed: int) -> None:
    root = cluster.mount().path
    # The sources of copies. They also show a path that is resolved from the wrong directory.
    for name in NAMES:
        (root / name).write_text(f"origin {name}")
    success_count = refusal_count = 0
    for tree_seed in range(seed * 100, seed * 100 + 12):
        actual, expected = (Tree(tree_seed, root / name, work_directory / name)
                            for name in (f"actual-{tree_seed}", f"expected-{tree_seed}"))
        for template, reference in random.Random(tree_seed).sample(CHANGES, 8):
            before = actual.take_snapshot()
            arguments, directory = actual.expand_arguments(template, root)
            result = cluster.run_command(*arguments, cwd=directory, check=False)
            command, reference_directory = expected.expand_arguments(reference, root)
            status = subprocess.run(command, cwd=reference_directory,
                                    capture_output=True).returncode
            context = (tree_seed, arguments, directory, result.stderr)
            after, expected_after = actual.take_snapshot(), expected.take_snapshot()
            if result.returncode == 0:
                assert status == 0 and after == expected_after, context
                success_count += 1
            else:
                assert after in (before, expected_after) and result.stderr, context
                refusal_count += status == 0
            assert [(root / name).read_text() for name in NAMES] == [
                f"origin {name}" for name in NAMES], context
            if after != expected_after or not is_plain_directory(actual.root):
                break
    assert success_count > 2 * refusal_count and success_count >= 20


def list_files(path: str) -> list[str]:
    if not os.path.isdir(path):
        return [path]
    paths = [f"{directory}/{name}" for directory, _, names in os.walk(path) for name in names]
    return [path for path in paths if not os.path.islink(path)]


def list_directories(path: str) -> list[str]:
    return [directory for directory, _, _ in os.walk(path)]


# For each command, a field of its result and the value that the kernel's view of the path gives.
QUERIES = {
    "stat PATH": ("file_id", lambda path: os.lstat(path).st_ino),
    "layout PATH": ("file_id", lambda path: os.stat(path).st_ino),
    "du PATH": ("size_bytes", lambda path: sum(map(os.path.getsize, list_files(path)))),
    "fsck PATH": ("file_count", lambda path: len(list_files(path))),
    "recall PATH": ("revoked_count", lambda path: int(not os.path.isfile(path))),
    "striping show PATH": ("mirror_count", lambda path: int(os.getxattr(
        path, "system.leasefs.effective_striping").split(b"mirrors=")[1][:1])),
    "striping set -r PATH --mirrors 1": (
        "directory_count", lambda path: len(list_directories(path))),
    "quota set --directory PATH --files 0": (
        "name", lambda path: os.getxattr(path, "system.leasefs.path").decode()),
    "trash set PATH --retention 1d": (
        "path", lambda path: os.getxattr(path, "system.leasefs.path").decode()),
}


def test_queries_name_the_same_entry(cluster: Cluster, work_directory: Path, monkeypatch) -> None:
    root = cluster.mount().path
    success_count = 0
    for seed in range(12):
        tree = Tree(seed, root / f"tree-{seed}", work_directory / f"tree-{seed}")
        for template in [*QUERIES, "ls PATH", "accept-loss PATH"]:
            arguments, directory = tree.expand_arguments(template, root)
            path = arguments[template.split().index("PATH")]
            monkeypatch.chdir(directory)
            result = cluster.run_command(*arguments, "--json", check=False)
            if result.returncode != 0:
                continue
            success_count += 1
            output, context = json.loads(result.stdout), (seed, arguments, directory)
            if template in QUERIES:
                field, get_expected = QUERIES[template]
                assert output[field] == get_expected(path), context
            elif os.path.isdir(path):
                assert [entry["name"] for entry in output["entries"]] == sorted(
                    os.listdir(path)), context
            else:
                name = output["entries"][0]["name"] if "entries" in output else output["path"]
                assert os.path.samefile(f"{root}{name}", path), context
    assert success_count >= 40


@pytest.mark.parametrize("has_key", [True, False])
def test_trash_commands_name_what_rm_has_removed(cluster: Cluster, work_directory: Path,
                                                 has_key: bool) -> None:
    root = cluster.mount().path
    cluster.run_command("trash", "set", "/", "--retention", "1d")
    if not has_key:
        del cluster.environment["LEASEFS_CONFIG"]
    restored_count = 0
    for seed in range(24):
        tree = Tree(seed, root / f"tree-{seed}", work_directory / f"tree-{seed}")
        before = tree.take_snapshot()
        (path,), directory = tree.expand_arguments("PATH", root)
        parent = directory / os.path.dirname(path)
        if not os.path.realpath(parent).startswith(str(root)) or subprocess.run(
                ["rm", "-d", path], cwd=directory, capture_output=True).returncode != 0:
            continue
        if not is_plain_directory(directory) or not parent.exists():
            continue
        assert cluster.run_json_command("trash", "list", path, cwd=directory)["entry_count"] == 1
        cluster.run_command("undelete", path, cwd=directory)
        assert tree.take_snapshot() == before, (seed, path, directory)
        subprocess.run(["rm", "-d", path], cwd=directory, check=True)
        assert cluster.run_json_command("trash", "purge", path, cwd=directory)["purged_count"] == 1
        restored_count += 1
    assert restored_count >= 4
