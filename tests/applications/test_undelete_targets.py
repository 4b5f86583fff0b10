"""Targets of `undelete --to` whose directory is in the trash."""

import subprocess
from collections.abc import Callable

import pytest

from applications.test_trash_directories import start_trash_cluster
from support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a deleted directory above the target has no chosen_prefix_length")
def test_undelete_accepts_a_chosen_target_below_a_deleted_directory(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_trash_cluster(start_cluster)
    subprocess.run(["sh", "-ec", """
        umask 077; mkdir -p run/output; touch run/output/file; rm -r run
        umask 022; mkdir run"""], cwd=cluster.mount().path, check=True)
    cluster.run_command("undelete", "/run/output/file", "--to", "/run/output/file")
