"""etcd members with an empty, old, foreign or damaged directory."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from cluster.restores import finish_restore
from cluster.workloads import ExpectedFiles
from support.cluster import Cluster
from support.processes import kill_processes, wait_until

# Two members that start together have a leader in a quarter of this time.
QUORUM_OBSERVATION_SECONDS = 8
MARKER = "name-in-a-journal-entry"

pytestmark = pytest.mark.etcd_disk


@pytest.fixture
def cluster(cluster: Cluster) -> Cluster:
    """A new cluster serves as soon as two members vote; the third may have no log yet."""
    cluster.wait_until_etcd_is_healthy()
    return cluster


def initialize_member(cluster: Cluster, node: str) -> subprocess.CompletedProcess[str]:
    return cluster.run_command("etcd", "init", "--config", cluster.directory / node / "config.toml",
                               check=False)


def get_client_address(cluster: Cluster, node: str) -> tuple[str, int]:
    members = dict(member.split("=") for member in cluster.read_node_config(node)["members"])
    host, port, _ = members[node].split(":")
    return host, int(port)


def get_member_header(cluster: Cluster, node: str) -> dict[str, int]:
    """Returns an empty header if the member does not answer."""
    endpoint = ":".join(map(str, get_client_address(cluster, node)))
    statuses = json.loads(cluster.run_etcdctl("endpoint", "status", "-w", "json").stdout or "[]")
    return next((status["Status"]["header"] for status in statuses or []
                 if status["Endpoint"].endswith(endpoint)), {})


def wait_until_started(cluster: Cluster, *nodes: str) -> None:
    for node in nodes:
        wait_until(lambda: Path(f"/proc/{cluster.get_pid(node)}/comm").read_text() == "etcd\n",
                   f"{node} has finished its start")


def is_listening_for_clients(cluster: Cluster, node: str) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(get_client_address(cluster, node)) == 0


def assert_no_quorum(cluster: Cluster) -> None:
    time.sleep(QUORUM_OBSERVATION_SECONDS)
    assert cluster.run_etcdctl("get", "any").returncode != 0


def write_files_without_etcd2(cluster: Cluster) -> ExpectedFiles:
    """Leaves the metadata servers and all members stopped."""
    cluster.kill_nodes("etcd2")
    files = ExpectedFiles(cluster).write_files(count=2)
    cluster.kill_nodes("etcd0", "etcd1", *cluster.list_nodes("mds"))
    return files


def verify_with_all_nodes(cluster: Cluster, files: ExpectedFiles) -> None:
    cluster.start_all_nodes()
    files.verify_files()
    wait_until_started(cluster, *cluster.list_nodes("etcd"))
    cluster.wait_until_etcd_is_healthy()


@pytest.mark.parametrize("start_order", [("etcd1", "etcd2"), ("etcd2", "etcd1")])
def test_initialized_empty_member_forms_no_quorum_with_a_lagging_one(cluster, start_order):
    files = write_files_without_etcd2(cluster)
    cluster.wipe_disk("etcd1")
    if start_order[0] == "etcd1":
        initialize_member(cluster, "etcd1")
    for node in start_order:
        cluster.start_node(node)
    for node in start_order:
        initialize_member(cluster, node)
    assert_no_quorum(cluster)
    verify_with_all_nodes(cluster, files)


def test_initialization_of_waiting_empty_members_creates_no_cluster(cluster):
    write_files_without_etcd2(cluster)
    for node in ("etcd1", "etcd2"):
        cluster.wipe_disk(node)
    initialize_member(cluster, "etcd1")
    cluster.start_nodes(["etcd1", "etcd2"])
    result = initialize_member(cluster, "etcd2")
    assert_no_quorum(cluster)
    assert "is empty and may lack entries" in result.stderr


def test_initialization_of_a_waiting_copy_is_refused(cluster):
    cluster.copy_disk("etcd1")
    cluster.start_node("etcd1")
    wait_until_started(cluster, "etcd1")
    files = write_files_without_etcd2(cluster)
    cluster.restore_disk("etcd1")
    cluster.start_nodes(["etcd1", "etcd2"])
    assert "is a copy" in initialize_member(cluster, "etcd1").stderr
    assert initialize_member(cluster, "etcd2").returncode == 0
    assert_no_quorum(cluster)
    verify_with_all_nodes(cluster, files)


def test_rollback_does_not_bring_an_exemption_back(cluster):
    cluster.kill_nodes("etcd1")
    assert initialize_member(cluster, "etcd1").returncode == 0
    cluster.copy_disk("etcd1")
    cluster.start_node("etcd1")
    wait_until_started(cluster, "etcd1")
    files = write_files_without_etcd2(cluster)
    for name in ("wal", "snap"):
        subprocess.run(["rm", "-r", cluster.get_disk_path("etcd1") / "member" / name], check=True)
    cluster.roll_back_disk("etcd1")
    cluster.start_nodes(["etcd1", "etcd2"])
    assert initialize_member(cluster, "etcd2").returncode == 0
    assert_no_quorum(cluster)
    verify_with_all_nodes(cluster, files)


@pytest.mark.parametrize("refuses_handshake", [False, True])
def test_two_initialized_empty_members_do_not_replace_an_intact_one(cluster, refuses_handshake):
    cluster.kill_nodes(*cluster.list_nodes("mds"), *cluster.list_nodes("etcd"))
    if refuses_handshake:
        has_tls = cluster.read_node_config("etcd2").get("encryption") == "tls"
        cluster.write_node_config("etcd2", encryption="none" if has_tls else "tls")
    cluster.start_node("etcd2")
    for node in ("etcd0", "etcd1"):
        cluster.wipe_disk(node)
        initialize_member(cluster, node)
    cluster.start_nodes(["etcd0", "etcd1"])
    assert_no_quorum(cluster)
    cause = "etcd2 may have entries" if refuses_handshake else "that of etcd2 is not"
    wait_until(lambda: cause in cluster.read_log("etcd0"), "etcd0 names the cause")


def test_port_in_use_does_not_cost_an_intact_directory(cluster):
    files = ExpectedFiles(cluster).write_files(count=1)
    member_id = get_member_header(cluster, "etcd0")["member_id"]
    cluster.kill_nodes("etcd0")
    with socket.create_server(get_client_address(cluster, "etcd0")):
        process = cluster.start_command("etcd", "run", "--config",
                                        cluster.directory / "etcd0/config.toml")
        wait_until(lambda: process.poll() is not None, "the start fails", timeout=30)
    assert "cannot listen on" in cluster.get_client_log_path("etcd").read_text()
    cluster.wipe_disk("etcd1")
    verify_with_all_nodes(cluster, files)
    assert get_member_header(cluster, "etcd0")["member_id"] == member_id


def test_one_failed_trial_run_does_not_cost_an_intact_directory(cluster, work_directory):
    member_id = get_member_header(cluster, "etcd0")["member_id"]
    program = work_directory / "etcd-failing-once"
    program.write_text('#!/bin/sh\n[ "$1" != --version ] && mkdir "$0.failed" && exit 1\n'
                       'exec etcd "$@"\n')
    program.chmod(0o755)
    cluster.reconfigure_node("etcd0", program=str(program))
    wait_until_started(cluster, "etcd0")
    cluster.wait_until_etcd_is_healthy()
    assert "etcd exited on the data" in cluster.read_log("etcd0")
    assert get_member_header(cluster, "etcd0")["member_id"] == member_id


@pytest.mark.parametrize("version", ["3.3.25", "3.4.20", "3.5.0", "3.5.2", "3.5.5"])
def test_release_with_a_corruption_bug_is_refused(cluster, work_directory, version):
    program = work_directory / "old-etcd"
    program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    program.chmod(0o755)
    cluster.kill_nodes("etcd0")
    result = cluster.run_command("etcd", "run", "--program", program, "--config",
                                 cluster.directory / "etcd0/config.toml", check=False)
    assert result.returncode != 0
    assert f"is etcd {version}, which can" in result.stderr


@pytest.mark.parametrize("arrival", ["beside_quorum", "in_cold_start", "running_in_cold_start",
                                     "stalled_in_cold_start"])
def test_member_from_before_a_restore_rejoins_and_keeps_its_data(cluster, work_directory, arrival):
    files = ExpectedFiles(cluster).write_files(count=1)
    for _ in range(2):  # Raises the Raft term of the old log.
        cluster.kill_nodes(*cluster.list_nodes())
        cluster.start_all_nodes()
    wait_until_started(cluster, *cluster.list_nodes("etcd"))
    arguments = "--config", cluster.directory / "mds0/config.toml", work_directory / "backup"
    cluster.run_command("metadata", "backup", *arguments)
    cluster.kill_nodes(*cluster.list_nodes())
    old_log_size = len(cluster.read_log("etcd2"))
    for node in ("etcd0", "etcd1"):
        cluster.wipe_disk(node)
        initialize_member(cluster, node)
    cluster.start_nodes(["etcd0", "etcd1"])
    cluster.run_command("metadata", "restore", *arguments)
    cluster.start_nodes([*cluster.list_nodes("mds"), *cluster.list_nodes("ds")])
    finish_restore(cluster)
    files.write_range("/after_restore", 0, 100)

    if arrival != "beside_quorum":
        cluster.kill_nodes(*cluster.list_nodes())
    if arrival in ("running_in_cold_start", "stalled_in_cold_start"):
        cluster.start_node("etcd2")
        wait_until(lambda: "cannot start yet" in cluster.read_log("etcd2")[old_log_size:],
                   "etcd2 waits for the others")
    if arrival == "running_in_cold_start":
        assert initialize_member(cluster, "etcd2").returncode == 0
        wait_until_started(cluster, "etcd2")
        cluster.start_nodes(["etcd0", "etcd1"])
        wait_until_started(cluster, "etcd0", "etcd1")
        cluster.kill_nodes("etcd2")
    if arrival == "stalled_in_cold_start":
        cluster.pause_node("etcd2")
        starts = [cluster.start_command("cluster", "start", "--dir", cluster.directory, node)
                  for node in ("etcd0", "etcd1")]
        wait_until(lambda: any(is_listening_for_clients(cluster, f"etcd{i}") for i in (0, 1)),
                   "a member has taken the stalled one for a running one")
        os.kill(cluster.get_pid("etcd2"), signal.SIGCONT)
        assert [start.wait() for start in starts] == [0, 0]
    verify_with_all_nodes(cluster, files)
    assert list(cluster.get_disk_path("etcd2").glob("member.cluster-*/wal/*.wal"))
    cluster.kill_nodes("etcd0")
    files.write_range("/late", 0, 100)
    files.verify_files()


def damage_database(cluster: Cluster, node: str) -> bool:
    """Changes one bit of each occurrence of MARKER; returns false if there is none yet."""
    with open(cluster.get_disk_path(node) / "member/snap/db", "r+b") as file:
        offsets = [match.start() for match in re.finditer(MARKER.encode(), file.read())]
        for offset in offsets:
            os.pwrite(file.fileno(), b"o", offset)
    return bool(offsets)


def test_damaged_entry_on_the_etcd_leader_is_read_from_another_member(cluster, work_directory):
    files = ExpectedFiles(cluster)
    files.write_range(f"/{MARKER}", 0, 100)
    wait_until(lambda: damage_database(cluster, "etcd0"), "the entry is in the database")
    member_id = get_member_header(cluster, "etcd0")["member_id"]
    assert cluster.run_etcdctl("move-leader", f"{member_id:x}").returncode == 0
    cluster.run_command("metadata", "backup", "--config", cluster.directory / "mds0/config.toml",
                        work_directory / "backup")
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    cluster.start_nodes(cluster.list_nodes("mds"))
    files.verify_files()


def test_member_with_a_damaged_database_rejoins_at_its_start(cluster):
    ExpectedFiles(cluster).write_range(f"/{MARKER}", 0, 100)
    wait_until(lambda: damage_database(cluster, "etcd0"), "the entry is in the database")
    cluster.kill_nodes("etcd0")
    cluster.start_node("etcd0")
    wait_until_started(cluster, "etcd0")
    assert b"o" + MARKER[1:].encode() not in (
        cluster.get_disk_path("etcd0") / "member/snap/db").read_bytes()
    assert not (cluster.get_disk_path("etcd0") / "member.replaced").exists()


def damage_journal_head(cluster: Cluster, node: str) -> None:
    """Each later append then fails its condition on this member."""
    with open(cluster.get_disk_path(node) / "member/snap/db", "r+b") as file:
        matches = list(re.finditer(rb"leasefs/head.{6,16}?\x2a\x14(\d{20})", file.read(), re.S))
        assert matches, f"the database of {node} has no value of leasefs/head"
        for match in matches:
            os.pwrite(file.fileno(), b"%020d" % 1, match.start(1))


def read_journal_head(cluster: Cluster, node: str) -> int:
    endpoint = cluster.list_etcd_endpoints()[cluster.list_nodes("etcd").index(node)]
    return int(cluster.run_etcdctl("get", "--print-value-only", "leasefs/head",
                                   endpoints=[endpoint], check=True).stdout)


def test_damaged_member_that_has_missed_a_compaction_rejoins(cluster):
    def get_revision(node: str) -> int:
        return get_member_header(cluster, node).get("revision", 0)

    wait_until(lambda: get_revision("etcd0") > 10, "the journal has entries")
    cluster.stop_node("etcd0")
    damage_journal_head(cluster, "etcd0")
    for index in range(10):
        cluster.run_command("mkdir", f"/directory{index}")
    revision = get_revision("etcd1")
    cluster.run_etcdctl("compaction", str(revision), check=True)
    cluster.start_node("etcd0")
    wait_until_started(cluster, "etcd0")
    wait_until(lambda: get_revision("etcd0") >= revision, "etcd0 has every revision", timeout=30)


def test_backup_is_current_although_one_member_applies_no_entries(cluster, work_directory):
    arguments = "--config", cluster.directory / "mds0/config.toml", work_directory / "backup"

    def get_backup_index() -> int:
        return cluster.run_json_command("metadata", "backup", *arguments)["index"]

    wait_until(lambda: get_backup_index() > 10, "the journal has entries")
    wait_until_started(cluster, "etcd0")
    command = Path(f"/proc/{cluster.get_pid('etcd0')}/cmdline").read_text().split("\0")[:-1]
    cluster.stop_node("etcd0")
    damage_journal_head(cluster, "etcd0")
    cluster.start_process(command, "plain-etcd")  # `leasefs etcd run` would repair the member.
    cluster.wait_until_etcd_is_healthy()
    assert read_journal_head(cluster, "etcd0") == 1
    head = read_journal_head(cluster, "etcd1")
    assert min(get_backup_index() for _ in range(5)) >= head > 10
    assert read_journal_head(cluster, "etcd0") == 1


def move_etcd2(cluster: Cluster) -> None:
    """Starts the stopped member with other ports and another directory, and waits for its vote."""
    members = cluster.read_node_config("etcd2")["members"]
    members[2] = f"etcd2={get_client_address(cluster, 'etcd2')[0]}:19000:19001"
    process = cluster.start_process(
        [cluster.binary, "etcd", "run", "--config", cluster.directory / "etcd2/config.toml",
         "--members", ",".join(members), "--data-dir", cluster.directory / "moved"], "moved")
    wait_until(lambda: Path(f"/proc/{process.pid}/comm").read_text() == "etcd\n",
               "the moved member votes", timeout=60)


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_old_machine_does_not_displace_a_moved_member(cluster, disk):
    cluster.kill_nodes("etcd2")
    move_etcd2(cluster)
    wait_until(lambda: socket.socket().connect_ex(
        (get_client_address(cluster, "etcd2")[0], 19001)) == 0, "the moved member listens")
    if disk == "empty":
        cluster.wipe_disk("etcd2")
    process = cluster.start_command("etcd", "run", "--config",
                                    cluster.directory / "etcd2/config.toml")
    wait_until(lambda: process.poll() is not None, "the old machine is refused", timeout=60)
    assert "member etcd2 is at" in cluster.get_client_log_path("etcd").read_text()
    assert ":19001" in cluster.run_etcdctl("member", "list").stdout


def test_member_moves_after_an_interrupted_rejoin(cluster, work_directory):
    cluster.wipe_disk("etcd2")
    program = work_directory / "etcd-hanging"
    program.write_text('#!/bin/sh\n[ "$1" = --version ] && exec etcd "$@"\nexec sleep 600\n')
    program.chmod(0o755)
    process = cluster.start_command("etcd", "run", "--program", program, "--config",
                                    cluster.directory / "etcd2/config.toml")
    wait_until(lambda: "unstarted" in cluster.run_etcdctl("member", "list").stdout,
               "the learner is a member")
    process.kill()
    move_etcd2(cluster)


def test_second_of_three_members_waits_for_a_dead_one_until_it_is_initialized(cluster):
    files = ExpectedFiles(cluster).write_files(count=1)
    cluster.kill_nodes("etcd1", "etcd2")
    cluster.start_node("etcd1")
    wait_until(lambda: "etcd2 may have entries that the others lack" in cluster.read_log("etcd1"),
               "etcd1 names the dead member")
    assert initialize_member(cluster, "etcd1").returncode == 0
    wait_until_started(cluster, "etcd1")
    files.verify_files()


def test_second_of_five_members_restarts_while_another_one_is_dead(cluster, work_directory):
    cluster.kill_nodes(*cluster.list_nodes())
    host, indexes = get_client_address(cluster, "etcd0")[0], range(5)
    endpoints = [f"{host}:{19000 + index}" for index in indexes]
    members = ",".join(f"m{index}={endpoints[index]}:{19100 + index}" for index in indexes)

    def start_member(index: int) -> subprocess.Popen:
        return cluster.start_command(
            "etcd", "run", "--key-file", cluster.directory / "server.key", "--members", members,
            "--name", f"m{index}", "--data-dir", work_directory / f"m{index}")

    def wait_until_voting(index: int) -> None:
        wait_until(lambda: Path(f"/proc/{processes[index].pid}/comm").read_text() == "etcd\n"
                   and cluster.run_etcdctl("put", "key", "value",
                                           endpoints=[endpoints[index]]).returncode == 0,
                   f"m{index} votes")

    for index in indexes:
        cluster.run_command("etcd", "init", "--data-dir", work_directory / f"m{index}")
    processes = [start_member(index) for index in indexes]
    for index in indexes:
        wait_until_voting(index)
    kill_processes([processes[0].pid, processes[1].pid])
    processes[1] = start_member(1)
    wait_until_voting(1)
    kill_processes([processes[2].pid])
    wait_until_voting(1)


def test_missing_journal_entry_fails_a_backup_and_allows_a_restore(cluster, work_directory):
    arguments = "--config", cluster.directory / "mds0/config.toml", work_directory / "backup"
    cluster.run_command("metadata", "backup", *arguments)
    cluster.kill_nodes(*cluster.list_nodes("mds"))
    cluster.run_etcdctl("del", "--prefix", "leasefs/entry/", check=True)
    result = cluster.run_command("metadata", "backup", *arguments, check=False, timeout=120)
    assert "journal entry 1 is missing" in result.stderr
    cluster.start_node("mds0")
    wait_until(lambda: "journal entry 1 is missing" in cluster.read_log("mds0"),
               "mds0 names the entry")
    cluster.kill_nodes("mds0")
    cluster.run_command("metadata", "restore", "--force", *arguments)
