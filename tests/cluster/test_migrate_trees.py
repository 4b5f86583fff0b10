"""What `leasefs migrate` leaves alone: access times, converted files and unreadable directories."""

import os
import time

import pytest

from support.cluster import Cluster
from support.processes import wait_until
from support.users import needs_root, run_as_user

OLD_TIME = 1_000_000_000


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(data_servers=3, metadata_servers=1)


@pytest.mark.parametrize("reader", ["migrate", "noatime"])
def test_read_that_keeps_the_access_time_is_no_use(cluster: Cluster, reader: str) -> None:
    cluster.run_command("put", "-", "/file", input="content")
    path = cluster.mount().path / "file"
    os.utime(path, (OLD_TIME, OLD_TIME))

    def list_old_files() -> list[dict]:
        return cluster.run_json_command("find", "/", "--older-than", "1ms")["entries"]

    [entry] = wait_until(list_old_files, "the file is closed")
    time.sleep(1)  # The resolution of last_use_time.
    if reader == "migrate":
        cluster.run_command("migrate", "/file", "--mirrors", 3)
    else:
        with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
            assert file.read() == b"content"
    assert wait_until(list_old_files, "the file is closed again") == [entry]
    assert (cluster.mount().path / "file").stat().st_atime == OLD_TIME
    assert path.read_text() == "content"
    assert (cluster.mount().path / "file").stat().st_atime > OLD_TIME


def test_migration_to_the_default_converts_a_file_once(cluster: Cluster) -> None:
    cluster.run_command("put", "-", "/file", "--mirrors", 3, input="content")
    arguments = "migrate", "/file", "--mirrors=default", "--stripe-count=default"
    assert [cluster.run_json_command(*arguments)["migrated_file_count"]
            for _ in range(2)] == [1, 0]


@needs_root
def test_unreadable_directory_does_not_end_the_migration_of_a_tree(cluster: Cluster) -> None:
    root, user_id = cluster.mount().path, 2000
    (root / "tree/other").mkdir(0o700, parents=True)
    for name in ("a", "z"):
        (root / "tree" / name).write_text("content")
        os.chown(root / "tree" / name, user_id, user_id)
    config_path = cluster.write_client_config()
    cluster.directory.chmod(0o755)
    for path in (config_path, *cluster.directory.glob("*.key")):
        os.chown(path, user_id, user_id)
    result = run_as_user(user_id, cluster.binary, "migrate", "--config", config_path, "-r",
                         "leasefs:/tree", "--mirrors", 3)
    assert result.returncode == 1 and "/tree/other" in result.stderr, result.stderr
    for name in ("a", "z"):
        assert cluster.run_json_command("striping", "show", f"/tree/{name}")["mirror_count"] == 3
