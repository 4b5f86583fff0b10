"""The file, inspection and benchmark commands, as a user types them."""

import json
import os
import random
import signal
import subprocess

import pytest

from support.build import BINARY
from support.processes import wait_until

MIB = 1 << 20


def list_names(cluster, path="/"):
    return [entry["name"] for entry in cluster.run_json_command("ls", path)["entries"]]


def get_error(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def test_put_and_get_keep_every_byte(cluster, work_directory):
    source, copy = work_directory / "source", work_directory / "copy"
    for size in [0, 1, 8 * MIB, 70 * MIB + 3, 5]:
        source.write_bytes(random.randbytes(size))
        cluster.run_command("put", source, "/")
        cluster.run_command("get", "/source", copy)
        assert copy.read_bytes() == source.read_bytes()
        assert cluster.run_json_command("stat", "/source")["size"] == size
    cluster.run_command("put", "-", "/piped", input="from a pipe")
    assert cluster.run_command("get", "/piped", "-").stdout == "from a pipe"
    assert list_names(cluster) == ["piped", "source"]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_interrupted_put_keeps_the_old_file(cluster, signal_number):
    cluster.run_command("put", "-", "/file", input="old")
    process = cluster.start_process([BINARY, "put", "-", "/file"], "put", stdin=subprocess.PIPE)
    process.stdin.write(random.randbytes(20 * MIB))
    process.stdin.flush()
    assert len(list_names(cluster)) == 2
    process.send_signal(signal_number)
    process.stdin.close()
    assert process.wait() != 0
    assert cluster.run_command("get", "/file", "-").stdout == "old"
    if signal_number == signal.SIGTERM:
        assert list_names(cluster) == ["file"]


def test_errors_name_their_cause(cluster, work_directory):
    cluster.run_command("mkdir", "-p", "/a/b")
    missing = work_directory / "missing"
    for arguments, expected in [
            (["get", "/missing", missing], "/missing"), (["put", missing, "/x"], str(missing)),
            (["put", work_directory, "/x"], "directory"), (["put", __file__, "/no/x"], "/no/x"),
            (["put", __file__, "/no/"], "/no/"), (["mkdir", "/a"], "exists"),
            (["rm", "/a"], "not empty"), (["rm", "-r", "/a/b/.."], "cannot be removed"),
            (["mv", "/a", "/a/b"], "/a/b/a"), (["drain", "ds99"], "ds99"),
            (["evict", "nobody"], "nobody"), (["recall"], "PATH")]:
        assert expected in get_error(cluster, *arguments), arguments
    assert not missing.exists()
    assert list_names(cluster) == ["a"]


def test_directories_striping_and_usage(cluster):
    cluster.run_command("mkdir", "-p", "/a/b/", "--stripe-unit=64K", "--mirrors=3")
    for path in ["/a/one", "/a/b/two", "/a/b/line\nbreak"]:
        cluster.run_command("put", "-", path, input="12345")
    layout = cluster.run_json_command("layout", "/a/b/two")
    assert (layout["stripe_unit"], len(layout["stripes"][0]["servers"])) == (65536, 3)
    assert "line\\nbreak" in cluster.run_command("ls", "/a/b").stdout

    usage = cluster.run_json_command("du", "/", "--depth=2")
    assert {row["path"]: row["size_bytes"] for row in usage["directories"]} == {
        "/": 15, "/a": 15, "/a/b": 10}
    cluster.run_command("mv", "/a/one", "/a/b")
    assert list_names(cluster, "/a/b") == ["line\nbreak", "one", "two"]
    assert "exists" in get_error(cluster, "mv", "-n", "/a/b/one", "/a/b/two")
    assert cluster.run_json_command("fsck")["file_count"] == 3
    assert cluster.run_json_command("rm", "-rf", "/a", "/missing")["removed_count"] == 5
    assert list_names(cluster) == []


def test_names_that_are_not_utf8_give_valid_json(cluster):
    cluster.run_command("mkdir", os.fsdecode(b"/\xff\"x"))
    assert list_names(cluster) == ["\ufffd\"x"]


def test_evicted_writer_shows_as_a_lost_transaction(cluster):
    client = cluster.start_client()
    client.open_file("/file", "w").write(0, b"uncommitted")
    assert cluster.run_json_command("stat", "/file")["open_transaction_count"] == 1
    [holder] = cluster.run_json_command("layout", "/file")["holders"]
    cluster.run_command("evict", holder["client_name"])
    attributes = cluster.run_json_command("stat", "/file")
    assert (attributes["open_transaction_count"], attributes["lost_transaction_count"]) == (0, 1)
    assert cluster.run_json_command("fsck")["lost_transaction_paths"] == ["/file"]


def test_top_reports_the_write_rate(cluster, work_directory):
    output_path = work_directory / "top.json"
    with open(output_path, "w") as output:
        cluster.start_process([BINARY, "top", "--json", "--interval=100ms"], "top", stdout=output)
    wait_until(output_path.read_text, "top prints a sample")
    cluster.run_command("put", BINARY, "/file")
    wait_until(lambda: any(json.loads(line)["write_mib_s"] > 0
                           for line in output_path.read_text().split("\n")[:-1]),
               "top shows a write rate above 0")


@pytest.mark.parametrize("arguments", ["metadata --files-per-client=5",
                                       "history --records=10 --readers=2"])
def test_benchmark_verifies_and_removes_its_files(cluster, arguments):
    assert cluster.run_json_command("bench", *arguments.split(), "--clients=6")["verified"]
    assert list_names(cluster) == []


def test_scrub_names_a_server_that_stays_down(cluster):
    cluster.run_command("put", BINARY, "/file")
    cluster.kill_nodes("ds1")
    cluster.wait_for_server_state("ds1", "down")
    assert "ds1" in get_error(cluster, "scrub", "--wait")


def test_scrub_obeys_its_rate_until_another_scrub_lifts_it(cluster):
    cluster.start_client().write_file("/file", random.randbytes(40 * MIB))
    limited_scrub = cluster.start_command("scrub", "--wait", "--rate=1K")
    with pytest.raises(subprocess.TimeoutExpired):
        limited_scrub.wait(3)
    assert cluster.run_json_command("scrub", "--wait")["checked_bytes"] >= 80 * MIB
    assert limited_scrub.wait(60) == 0


def test_malformed_address_is_refused_although_another_one_works(cluster):
    addresses = cluster.read_node_config("ds0")["metadata_servers"]
    for address in ["127.0.0.1", f" {addresses[0]}", ",".join(addresses)]:
        config_path = cluster.write_client_config(metadata_servers=[*addresses, address])
        error = get_error(cluster, "ls", "--config", config_path)
        assert f"{config_path}: metadata_servers: invalid address '{address}'" in error


@pytest.mark.parametrize("arguments", [["stauts"], ["cluster", "upp"]])
def test_misspelled_command_is_named(arguments):
    result = subprocess.run([BINARY, *arguments], text=True, capture_output=True)
    assert result.returncode != 0 and arguments[-1] in result.stderr
