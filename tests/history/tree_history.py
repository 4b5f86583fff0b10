"""Lookups in trees that a mount has leased, and that its kernel caches, while they change.

One thread changes the trees in turn, and repeats each change on a local disk. Reader processes
repeat the calls whose results the current change affects. A result must equal the local one after
some change that had not been superseded before the call.
"""

import contextlib
import multiprocessing
import os
import stat
import time

POLL_DURATION = 0.06  # Before each change, so that the readers lease and cache its subject.
READER_COUNT = 2


def describe_inode(path):
    status = os.stat(path)
    return status.st_mode, status.st_nlink, 0 if stat.S_ISDIR(status.st_mode) else status.st_size


def list_names(path):
    return tuple(sorted(os.listdir(path)))


def read_content(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 100)
    finally:
        os.close(descriptor)


def write_content(path, content):
    with open(path, "r+b", buffering=0) as file:
        file.write(content)


# Each has a function that changes a new tree atomically, and the calls whose results it changes.
CHANGES = [
    (lambda tree: (tree / "sub/new").touch(0o644), [(describe_inode, "sub/new")]),
    (lambda tree: (tree / "sub/new").mkdir(), [(describe_inode, "sub"), (list_names, "sub")]),
    (lambda tree: (tree / "sub/file").unlink(), [(describe_inode, "sub/file")]),
    (lambda tree: (tree / "sub/file").chmod(0o600), [(describe_inode, "sub/file")]),
    (lambda tree: (tree / "sub").chmod(0o700), [(describe_inode, "sub")]),
    (lambda tree: os.truncate(tree / "sub/file", 1), [(describe_inode, "sub/file")]),
    (lambda tree: write_content(tree / "sub/file", b"longer"),
     [(describe_inode, "sub/file"), (read_content, "sub/file")]),
    (lambda tree: (tree / "other").rename(tree / "sub/file"), [(read_content, "sub/file")]),
    (lambda tree: (tree / "sub").rename(tree / "moved"),
     [(describe_inode, "sub/file"), (describe_inode, "moved/file")]),
    (lambda tree: (tree / "other_link").rename(tree / "link"),
     [(os.readlink, "link"), (describe_inode, "link")]),
    (lambda tree: os.link(tree / "sub/file", tree / "new"), [(describe_inode, "sub/file")]),
]


def create_tree(tree):
    (tree / "sub").mkdir(parents=True)
    (tree / "sub/file").write_bytes(b"old")
    (tree / "other").write_bytes(b"other")
    (tree / "link").symlink_to("sub/file")
    (tree / "other_link").symlink_to("other")


def run_calls(directory, index):
    """Yields the result of each call that change `index` affects."""
    for function, path in CHANGES[index % len(CHANGES)][1]:
        try:
            yield function(f"{directory}/{index}/{path}")
        except OSError as error:
            yield error.errno


def run_reader(directory, progress, results):
    """`progress` is 3 * index before change `index`, 1 more during it and 2 more after it."""
    observations = set()
    listed_index = None
    while (start := progress.value) >= 0:
        index = start // 3
        if index != listed_index:
            listed_index = index
            for _ in os.walk(f"{directory}/{index}"):
                pass
        for call_index, result in enumerate(run_calls(directory, index)):
            end = progress.value
            may_precede, may_follow = start % 3 < 2, end < 0 or end > 3 * index
            observations.add((index, call_index, may_precede, may_follow, result))
    results.put(observations)


def check_observations(observations, expected_results):
    """`expected_results` has the results of each change's calls before and after it."""
    for index, call_index, may_precede, may_follow, result in sorted(observations, key=repr):
        before, after = (results[call_index] for results in expected_results[index])
        if not (may_precede and result == before or may_follow and result == after):
            function, path = CHANGES[index % len(CHANGES)][1][call_index]
            yield (f"{function.__name__} of {index}/{path} returned {result!r}; it is {before!r} "
                   f"before the change and {after!r} after it")


def record_history(writer_directory, reader_directory, local_directory, faults):
    """Makes one change under each of `faults`, which are functions that return a context manager.

    Returns the arguments of check_observations().
    """
    expected_results = []
    for index in range(len(faults)):
        create_tree(writer_directory / str(index))
        create_tree(local_directory / str(index))
        before = list(run_calls(local_directory, index))
        CHANGES[index % len(CHANGES)][0](local_directory / str(index))
        expected_results.append((before, list(run_calls(local_directory, index))))
    time.sleep(1.1)  # Inodes get no lease in the second after a change.

    context = multiprocessing.get_context("spawn")
    progress, results = context.RawValue("i", 0), context.Queue()
    started = context.Barrier(READER_COUNT + 1)
    readers = [context.Process(target=start_reader, daemon=True,
                               args=(started, reader_directory, progress, results))
               for _ in range(READER_COUNT)]
    with contextlib.ExitStack() as stack:
        for reader in readers:
            reader.start()
            stack.callback(reader.kill)
        started.wait(120)
        for index, fault in enumerate(faults):
            progress.value = 3 * index
            time.sleep(POLL_DURATION)
            with fault():
                progress.value += 1
                CHANGES[index % len(CHANGES)][0](writer_directory / str(index))
                progress.value += 1
                time.sleep(POLL_DURATION / 3)
            time.sleep(POLL_DURATION / 3)
        progress.value = -1
        return set().union(*(results.get(timeout=120) for _ in readers)), expected_results


def start_reader(started, *arguments):
    started.wait(120)
    run_reader(*arguments)
