"""The setting `encryption`: what a relay can see and change, and peers with another value."""

import re
import shutil

import pytest

from cluster.workloads import (MIB, Checkpoint, ExpectedFiles, assert_same_bytes, generate_bytes,
                               run_benchmark)
from support.cluster import get_server_status
from support.processes import wait_until
from support.relay import Relay

NAME_MARKER = "marker-in-a-file-name"
DATA_MARKER = b"marker-in-file-data"
OTHER_VALUES = {"none": "tls", "tls": "none"}


@pytest.fixture
def relay():
    with Relay() as relay:
        yield relay


def describe_mismatch(own_value):
    return (f'the peer has encryption = "{OTHER_VALUES[own_value]}", and this program has '
            f'encryption = "{own_value}"')


def relay_data_servers(cluster, relay):
    for node in cluster.list_nodes("ds"):
        address = relay.add_target(cluster.read_node_config(node)["listen_address"])
        cluster.reconfigure_node(node, advertised_address=address)
        # The previous process can still count as up, and its address bypasses the relay.
        cluster.wait_for_status(
            lambda status: get_server_status(status, node).get("address") == address,
            f"{node} has registered the relay's address")
    cluster.wait_until_healthy()


def set_encryption(config_path, value):
    text = re.sub(r"(?m)^encryption = .*\n", "", config_path.read_text())
    config_path.write_text(f'{text}encryption = "{value}"\n')


@pytest.mark.parametrize("encryption", ["none", "tls"])
@pytest.mark.parametrize("interface", ["library", "command", "mount"])
def test_relay_sees_names_and_data_only_without_tls(start_cluster, relay, work_directory, interface,
                                                    encryption):
    cluster = start_cluster(data_servers=2, metadata_servers=1, encryption=encryption)
    relay_data_servers(cluster, relay)
    config_path = cluster.write_client_config(
        metadata_servers=[relay.add_target(cluster.read_node_config("mds0")["listen_address"])])
    data = b"".join(generate_bytes(MIB) + DATA_MARKER for _ in range(3))
    path = f"/{NAME_MARKER}"
    if interface == "library":
        cluster.start_client(config_path=config_path).write_file(path, data)
        content = cluster.start_client(config_path=config_path).read_file(path)
    elif interface == "command":
        (work_directory / "source").write_bytes(data)
        cluster.run_command("put", "--config", config_path, work_directory / "source", path)
        cluster.run_command("get", "--config", config_path, path, work_directory / "copy")
        content = (work_directory / "copy").read_bytes()
    else:
        (cluster.mount(config_path=config_path).path / NAME_MARKER).write_bytes(data)
        content = (cluster.mount(config_path=config_path).path / NAME_MARKER).read_bytes()
    assert_same_bytes(content, data, path)
    assert relay.count_forwarded_bytes() > 2 * len(data)
    assert relay.has_forwarded(NAME_MARKER.encode()) == (encryption == "none")
    assert relay.has_forwarded(DATA_MARKER) == (encryption == "none")


@pytest.mark.parametrize("encryption", ["none", "tls"])
def test_relay_sees_copies_between_servers_only_without_tls(start_cluster, relay, encryption):
    cluster = start_cluster(data_servers=2, metadata_servers=1, encryption=encryption)
    data = b"".join(generate_bytes(MIB) + DATA_MARKER for _ in range(3))
    cluster.start_client().write_file("/file", data)
    cluster.wait_until_healthy()
    cluster.start_node("ds2")
    relay_data_servers(cluster, relay)
    cluster.run_command("drain", "ds0", "--wait")
    assert relay.count_forwarded_bytes() > len(data)
    assert relay.has_forwarded(DATA_MARKER) == (encryption == "none")
    cluster.kill_nodes("ds0", "ds1")
    assert_same_bytes(cluster.start_client().read_file("/file"), data, "/file")


@pytest.mark.parametrize("is_from_server", [False, True])
def test_flipped_bit_never_gives_wrong_data(start_cluster, relay, is_from_server):
    cluster = start_cluster(data_servers=2, metadata_servers=1, encryption="tls")
    relay_data_servers(cluster, relay)
    files = ExpectedFiles(cluster)
    # In the Hello or Challenge, in the TLS handshake, and in file data.
    for offset in (9, 120, 300, 20_000, 700_001):
        relay.schedule_flip(is_from_server, offset)
        files.write_range("/file", 0, 4 * MIB)
        files.verify_files()
        assert not relay.has_pending_flip()
    files.verify_without_each_server()


@pytest.mark.parametrize("encryption", ["none", "tls"])
def test_peer_with_another_value_is_refused(start_cluster, work_directory, encryption):
    cluster = start_cluster(data_servers=2, metadata_servers=1, encryption=encryption)
    other_value = OTHER_VALUES[encryption]
    config_path = cluster.write_client_config(encryption=other_value)
    for arguments in (["ls", "/"], ["mount", "--foreground", work_directory]):
        result = cluster.run_command(*arguments, "--config", config_path, check=False)
        assert result.returncode != 0 and describe_mismatch(other_value) in result.stderr
    wait_until(lambda: describe_mismatch(encryption) in cluster.read_log("mds0"),
               "the metadata server logs the cause")

    cluster.stop_node("ds1")
    cluster.wait_for_server_state("ds1", "down")
    set_encryption(cluster.directory / "ds1/config.toml", other_value)
    cluster.start_node("ds1")
    wait_until(lambda: describe_mismatch(other_value) in cluster.read_log("ds1"),
               "the data server logs the cause")
    cluster.wait_for_server_state("ds1", "down")


def test_etcd_member_with_another_value_does_not_count_as_running(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=1, encryption="tls")
    cluster.kill_nodes("etcd0", "etcd1", "etcd2")
    set_encryption(cluster.directory / "etcd0/config.toml", "none")
    cluster.start_nodes(["etcd0", "etcd2"])  # Without etcd1, neither can reach a quorum.
    wait_until(lambda: re.search(f"there is no quorum.*{describe_mismatch('none')}",
                                 cluster.read_log("etcd0")), "the member waits and logs the cause")
    cluster.kill_nodes("etcd0")
    set_encryption(cluster.directory / "etcd0/config.toml", "tls")
    cluster.start_nodes(["etcd0", "etcd1"])
    cluster.wait_until_etcd_is_healthy()


def test_checkpoint_survives_a_killed_data_server_and_a_failover(start_cluster):
    cluster = start_cluster(encryption="tls", repair_delay="1s")
    files = ExpectedFiles(cluster).write_files(count=2)
    with Checkpoint(files) as checkpoint:
        cluster.kill_nodes("ds1")
        checkpoint.wait_for_progress()
        cluster.kill_nodes(cluster.get_active_metadata_server())
    cluster.wait_until_healthy()
    files.verify_files()
    run_benchmark(cluster, "checkpoint", "--clients=8", "--size=64M")


def test_stopped_cluster_is_switched_in_both_directions(start_cluster):
    cluster = start_cluster(data_servers=2, metadata_servers=1)
    files = ExpectedFiles(cluster).write_files(count=1)
    for value, new_node in ((" TLS ", "ds2"), ("none", "ds3")):
        cluster.run_command("cluster", "down", "--dir", cluster.directory)
        for path in [*cluster.directory.glob("*/config.toml"), cluster.config_path]:
            set_encryption(path, value)
        cluster.run_command("cluster", "up", "--dir", cluster.directory)
        cluster.start_node(new_node)
        cluster.wait_for_server_state(new_node, "up")
        files.verify_files()


def test_invalid_value_is_refused_with_the_choices(cluster, work_directory):
    server_config_path = work_directory / "ds.toml"
    shutil.copy(cluster.directory / "ds0/config.toml", server_config_path)
    set_encryption(server_config_path, "ssl")
    for arguments in (["status", "--config", cluster.write_client_config(encryption="ssl")],
                      ["status", "--config", cluster.write_client_config(encryption=True)],
                      ["data-server", "--config", server_config_path],
                      ["cluster", "up", "--dir", cluster.directory, "--encryption", "ssl"]):
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode != 0
        assert "encryption" in result.stderr and '"none" or "tls"' in result.stderr
