"""The upgrade from each earlier release, whose programs `make releases` has built."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest

from formats.generate_fixture import populate_directory
from formats.manifest import describe_tree
from support.build import BINARY
from support.cluster import Cluster
from support.processes import wait_until
from support.releases import RELEASES, get_release_binary

CHECKPOINT_COMMAND = ("bench", "checkpoint", "--clients=8", "--size=64M", "--pattern=strided",
                      "--seed=5")
VERSION_MESSAGE = re.compile(r"the peer has protocol version \d, and this program has version \d")


@pytest.mark.parametrize("release", RELEASES)
def test_upgraded_cluster_has_its_content_on_every_mirror(
        start_cluster: Callable[..., Cluster], release: str) -> None:
    cluster = start_cluster(binary=get_release_binary(release), repair_delay="1h")
    assert cluster.run_json_command(*CHECKPOINT_COMMAND, "--keep")["verified"]
    views = [cluster.mount().path / "tree" for _ in range(2)]
    populate_directory(views)
    expected = describe_tree(views[0])

    cluster.upgrade()
    for node in cluster.list_nodes("mds") + cluster.list_nodes("ds"):
        assert BINARY.samefile(f"/proc/{cluster.get_pid(node)}/exe")
    cluster.run_command("fsck")
    assert cluster.run_json_command("scrub", "--wait")["corrupt_count"] == 0
    for node in cluster.list_nodes("ds"):
        cluster.kill_nodes(node)
        assert describe_tree(cluster.mount().path / "tree") == expected, f"without {node}"
        assert cluster.run_json_command(*CHECKPOINT_COMMAND, "--verify-only")["verified"]
        cluster.start_node(node)
        cluster.wait_until_healthy()
    assert cluster.run_json_command(*CHECKPOINT_COMMAND[:-1])["verified"]


@pytest.mark.parametrize("release", RELEASES)
def test_programs_of_different_releases_refuse_each_other(
        start_cluster: Callable[..., Cluster], work_directory: Path, release: str) -> None:
    earlier_binary = get_release_binary(release)
    cluster = start_cluster(data_servers=2, metadata_servers=1, binary=earlier_binary)
    (work_directory / "mount").mkdir()
    for command in (["status"], ["ls", "/"], ["mount", work_directory / "mount"]):
        result = cluster.run_command(*command, binary=BINARY, check=False)
        assert result.returncode != 0 and VERSION_MESSAGE.search(result.stderr), result.stderr

    cluster.stop_node("ds0")
    data_server = cluster.start_process(
        [BINARY, "data-server", "--config", cluster.directory / "ds0/config.toml"], "early")
    wait_until(lambda: VERSION_MESSAGE.search(cluster.get_client_log_path("early").read_text()),
               "the new data server logs both versions")
    data_server.kill()
    data_server.wait()

    cluster.upgrade()
    assert cluster.run_command("ls", "/", binary=earlier_binary, check=False).returncode != 0
    wait_until(lambda: VERSION_MESSAGE.search(cluster.read_log("mds0")),
               "the metadata server logs both versions")
