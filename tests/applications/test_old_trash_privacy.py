"""Trash entries of commit 8280f62 have neither the ids nor the modes of their directories."""

from collections.abc import Callable

import pytest

from applications.test_trash_directories import start_trash_cluster
from applications.test_undelete_selection import run_script
from support.cluster import Cluster
from support.releases import get_release_binary
from support.users import needs_root, run_as_user


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the entry equals one from a directory that others could read")
@pytest.mark.parametrize(("creation", "last_command", "reader"), [
    pytest.param("touch", ":", "ls", id="name"),
    pytest.param("ln -s secret", ":", "readlink", id="symlink_target"),
    pytest.param("touch", "rmdir run", "cat", id="deleted_replacement")])
def test_undelete_of_an_old_entry_exposes_nothing(
        start_cluster: Callable[..., Cluster], creation: str, last_command: str,
        reader: str) -> None:
    cluster = start_trash_cluster(start_cluster, binary=get_release_binary("8280f62"))
    root = cluster.mount().path
    run_script(2000, root, f"""
        umask 022; mkdir next; mkdir -m 700 run; {creation} run/entry
        rm run/entry; mv run previous; mv next run; {last_command}""")
    cluster.upgrade()
    cluster.run_command("undelete", "/run", check=False)
    assert run_as_user(2002, reader, root / "run/entry").returncode != 0
