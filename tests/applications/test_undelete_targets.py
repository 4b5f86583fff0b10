"""Targets of `undelete --to` whose directory is in the trash."""

import subprocess
from collections.abc import Callable

from applications.test_trash_directories import start_trash_cluster
from support.cluster import Cluster


def test_undelete_accepts_a_chosen_target_below_a_deleted_directory(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_trash_cluster(start_cluster)
    root = cluster.mount().path
    subprocess.run(["sh", "-ec", """
        umask 077; mkdir -p run/output; touch run/output/file run/output/other; rm -r run
        umask 022; mkdir run"""], cwd=root, check=True)
    cluster.run_command("undelete", "/run/output/file", "--to", "/run/output/file")
    cluster.run_command("undelete", "/run/output/other", check=False)
    assert [path.name for path in (root / "run/output").iterdir()] == ["file"]
