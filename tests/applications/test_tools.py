"""Everyday programs write through one mount and verify through another."""

import os
import shutil

import pytest

from applications.marks import needs_shared_mappings
from support.build import REPOSITORY
from support.kernel import HAS_SHARED_MAPPINGS


@pytest.fixture
def source_tree(work_directory):
    """Small files, a file of several stripe units, and both kinds of link."""
    tree = shutil.copytree(REPOSITORY / "src/protocol", work_directory / "tree/protocol").parent
    (tree / "large").write_bytes(os.urandom(9_000_001))
    (tree / "large").chmod(0o640)
    os.link(tree / "large", tree / "hard_link")
    os.symlink("protocol/types.proto", tree / "symbolic_link")
    return tree


def assert_same_tree(machines, source_tree, name):
    """Compares contents, modes, times and links, as seen through another mount."""
    result = machines.run_command("rsync", "--archive", "--hard-links", "--checksum", "--delete",
                                  "--dry-run", "--itemize-changes", f"{source_tree}/", name,
                                  mount_index=1)
    assert result.stdout == ""


def test_cp_tar_and_rsync(machines, source_tree):
    machines.run_command("cp", "--archive", source_tree, "copy")
    assert_same_tree(machines, source_tree, "copy")

    machines.run_command("tar", "--create", "--file", "tree.tar", "copy", mount_index=2)
    machines.run_command("mkdir", "extracted", mount_index=1)
    machines.run_command("tar", "--extract", "--file", "tree.tar", "--directory", "extracted")
    assert_same_tree(machines, source_tree, "extracted/copy")

    with open(source_tree / "large", "r+b") as file:
        file.write(b"changed")
    with pytest.raises(AssertionError):
        assert_same_tree(machines, source_tree, "copy")
    machines.run_command("rsync", "--archive", "--hard-links", "--checksum", "--inplace",
                         "--no-whole-file", f"{source_tree}/", "copy", mount_index=2)
    assert_same_tree(machines, source_tree, "copy")


def test_git(machines, source_tree):
    def run_git(directory, *arguments, mount_index=0):
        return machines.run_command(
            "git", "-C", directory, "-c", "user.name=test", "-c", "user.email=test@localhost",
            *arguments, mount_index=mount_index).stdout

    machines.run_command("cp", "--archive", source_tree, "repository")
    run_git("repository", "init")
    run_git("repository", "add", ".")
    run_git("repository", "commit", "--message", "Add files", mount_index=1)
    run_git("repository", "gc", mount_index=2)
    run_git(".", "clone", "--no-local", "repository", "clone")
    # This command compares times and does not refresh the index.
    assert run_git("clone", "diff-index", "--name-only", "HEAD") == ""
    run_git("clone", "fsck", "--full", "--strict", mount_index=1)
    assert run_git("clone", "status", "--porcelain", mount_index=2) == ""
    machines.run_command("diff", "--recursive", "--exclude=.git", source_tree, "clone")


@needs_shared_mappings
def test_fio_with_concurrent_mappings(machines):
    job = ["fio", "--name=job", "--ioengine=mmap", "--rw=randwrite", "--bsrange=4k-64k",
           "--size=8M", "--numjobs=3", "--verify=crc32c", "--verify_state_save=0", "--end_fsync=1",
           "--output-format=terse"]  # Each job has a file of its own.
    machines.run_command(*job)
    machines.run_command(*job, "--verify_only", mount_index=1)


def test_fio_with_verification(machines):
    # The mmap engine of fio 3.33 ignores a job's offset, also on ext4, so it runs as one job.
    for engine, block_sizes, job_count in [("mmap", "4k-64k", 1), ("vsync", "4k-64k", 3),
                                           ("libaio", "4k-256k", 3), ("posixaio", "4k-256k", 3),
                                           ("psync", "1000-301000", 3)]:
        if engine == "mmap" and not HAS_SHARED_MAPPINGS:
            continue
        job = ["fio", "--name=job", f"--filename={engine}", f"--ioengine={engine}", "--iodepth=8",
               "--rw=randwrite", f"--bsrange={block_sizes}", "--size=8M", f"--numjobs={job_count}",
               "--offset_increment=8M", "--verify=crc32c", "--verify_state_save=0",
               "--end_fsync=1", "--output-format=terse"]
        # fio deletes a file that is too short for a job.
        machines.run_command("truncate", "--size=24M", engine)
        machines.run_command(*job)
        machines.run_command(*job, "--verify_only", mount_index=1)
    machines.run_command("dd", "if=/dev/zero", f"of={engine}", "bs=1M", "count=1", "conv=notrunc")
    assert machines.run_command(*job, "--verify_only", mount_index=1, check=False).returncode != 0
