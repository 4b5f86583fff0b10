"""`accept-loss`, `stat`, `du` and `layout` through a mount, for a user without a key."""

import contextlib
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from applications.test_loss_states import RANK_ENVIRONMENT, refuse_write
from support.cluster import Cluster
from support.processes import wait_until
from support.users import needs_root, run_as_user

OWNER_ID = 1000
OTHER_ID = 1001
pytestmark = needs_root


class KeylessUser:
    def __init__(self, cluster: Cluster, work_directory: Path) -> None:
        self.program = shutil.copy(cluster.binary, work_directory)  # The build may be private.
        self.root = cluster.mount().path

    def run_command(self, *arguments: object,
                    user_id: int = OWNER_ID) -> subprocess.CompletedProcess[str]:
        return run_as_user(user_id, "env", "-C", self.root, self.program, *arguments, "--json")

    def run_json_command(self, *arguments: object) -> dict:
        result = self.run_command(*arguments)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)


@pytest.fixture
def user(cluster: Cluster, work_directory: Path) -> KeylessUser:
    return KeylessUser(cluster, work_directory)


def test_owner_sees_and_accepts_losses(cluster: Cluster, user: KeylessUser) -> None:
    (user.root / "run/step").mkdir(parents=True)
    owner_ids = {"run/first": OWNER_ID, "run/step/second": OWNER_ID, "run/step/third": OWNER_ID,
                 "run/foreign": OTHER_ID}
    for name, owner_id in owner_ids.items():
        (user.root / name).write_bytes(b"saved")
        os.chown(user.root / name, owner_id, owner_id)
        refuse_write(cluster, user.root / name, {} if "third" in name else RANK_ENVIRONMENT)
    (user.root / "link").symlink_to("run/first")

    assert user.run_json_command("stat", "run/first")["is_incomplete"]
    assert user.run_json_command("stat", "run/step/third")["may_be_incomplete"]
    assert user.run_json_command("stat", "link")["symlink_target"] == "run/first"
    assert "not permitted" in user.run_command("accept-loss", "run/foreign").stderr
    assert "-r" in user.run_command("accept-loss", "run").stderr
    assert user.run_json_command("accept-loss", "link")["was_incomplete"]
    result = user.run_command("accept-loss", "-r", "run")
    assert result.returncode != 0 and "run/foreign" in result.stderr
    assert json.loads(result.stdout)["accepted_paths"] == ["/run/step/second", "/run/step/third"]
    assert cluster.run_json_command("accept-loss", "-r", "/")["accepted_paths"] == ["/run/foreign"]
    assert [(user.root / name).read_bytes() for name in owner_ids] == [b"saved"] * 4
    os.rename(user.root / "run", user.root / "finished")


def test_du_equals_that_with_a_key_and_enters_no_private_directory(
        cluster: Cluster, user: KeylessUser) -> None:
    (user.root / "tree/inner").mkdir(parents=True)
    for index in range(450):  # Several pages, with names that differ only after the cursor's limit.
        (user.root / "tree/inner" / f"{'n' * 250}{index}").write_bytes(bytes(index % 3))
    (user.root / "tree/file").write_bytes(bytes(1000))
    expected = cluster.run_json_command("du", "/tree")
    assert user.run_json_command("du", "tree") == expected and expected["file_count"] == 451

    (user.root / "tree/inner").chmod(0o700)
    result = user.run_command("du", "tree")
    assert result.returncode != 0 and json.loads(result.stdout)["file_count"] == 1


def test_layout_equals_that_with_a_key(cluster: Cluster, user: KeylessUser) -> None:
    (user.root / "file").write_bytes(b"data")
    wait_until(lambda: not cluster.run_json_command("layout", "/file")["holders"],
               "the mount has released the file")
    clients = [cluster.start_client(f"reader{index}") for index in range(2)]
    with contextlib.ExitStack() as stack:
        for index in range(2000):  # More holders than one attribute has room for.
            stack.enter_context(clients[index % 2].open_file("/file", "r"))
        layout, expected = (user.run_json_command("layout", "file"),
                            cluster.run_json_command("layout", "/file"))
    expected["holders"].sort(key=lambda holder: holder["layout_id"])
    assert layout == expected and len(layout["holders"]) == 2000
