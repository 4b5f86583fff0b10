"""The caches of a mount and its kernel never return a result from before a completed change."""

import contextlib
import time

import pytest

from history import tree_history
from support.processes import pause_process

CHANGE_COUNT = len(tree_history.CHANGES)


def check_changes(writer, reader, work_directory, faults):
    history = tree_history.record_history(writer.path, reader.path, work_directory / "local",
                                          faults)
    assert not list(tree_history.check_observations(*history))


def mount_reader(cluster, trust_clock=True):
    return cluster.mount(name="reader",
                         config_path=cluster.write_client_config(trust_clock=trust_clock))


@pytest.mark.parametrize("trust_clock", [True, False])
def test_changes_of_another_mount(cluster, work_directory, trust_clock):
    check_changes(cluster.mount(), mount_reader(cluster, trust_clock), work_directory,
                  [contextlib.nullcontext] * 3 * CHANGE_COUNT)


def test_changes_of_the_same_mount(cluster, work_directory):
    reader = mount_reader(cluster)
    check_changes(reader, reader, work_directory, [contextlib.nullcontext] * 3 * CHANGE_COUNT)


def test_changes_while_the_reader_is_paused(cluster, work_directory):
    reader = mount_reader(cluster)
    check_changes(cluster.mount(), reader, work_directory,
                  [lambda: pause_process(reader.process.pid)] * CHANGE_COUNT)


def test_changes_while_the_reader_is_cut_off(start_cluster, work_directory):
    cluster = start_cluster(is_partitionable=True)
    check_changes(cluster.mount(), mount_reader(cluster), work_directory,
                  [lambda: cluster.isolate_node("reader")] * CHANGE_COUNT)


def test_repeated_opens_keep_files_that_are_removed_during_a_pause(cluster):
    writer, reader = cluster.mount(), mount_reader(cluster)
    names = [str(index) for index in range(100)]  # More than the mount keeps closed handles for.
    for name in names:
        (writer.path / name).write_text("old")
    time.sleep(1.1)  # Inodes get no lease in the second after a change.
    for name in names * 2:
        assert (reader.path / name).read_text() == "old"
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(reader.path / name, "rb", 0)) for name in names[-10:]]
        with pause_process(reader.process.pid):
            for name in names[-10:]:
                tree_history.write_content(writer.path / name, b"new")
                (writer.path / name).unlink()
        assert [file.read() for file in files] == [b"new"] * len(files)


@pytest.mark.parametrize("may_precede, may_follow, result, is_valid", [
    (True, False, "old", True), (True, True, "new", True), (False, True, "new", True),
    (False, True, "old", False), (True, False, "new", False), (True, True, "other", False)])
def test_checker_accepts_only_current_results(may_precede, may_follow, result, is_valid):
    violations = list(tree_history.check_observations(
        {(0, 0, may_precede, may_follow, result)}, [(["old"], ["new"])]))
    assert (not violations) == is_valid
