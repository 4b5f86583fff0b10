"""The main job, and the durability of what it commits."""

import json
import os
import random
import subprocess

import pytest

from cluster.workloads import (MIB, ExpectedFiles, assert_same_bytes, generate_bytes, run_benchmark,
                               scale_count)
from support.build import REPOSITORY


@pytest.mark.parametrize("pattern_flags", [
    "--pattern=segmented --skew=1", "--pattern=strided", "--pattern=grid",
    "--pattern=strided --record-size=47 --size=8M"])
def test_checkpoint_is_verified(start_cluster, is_soak, pattern_flags):
    cluster = start_cluster(data_servers=8)
    size_flags = [] if "--size" in pattern_flags else ["--size=2G" if is_soak else "--size=128M"]
    run_benchmark(cluster, "checkpoint", "--clients=32", "--files=4", "--readers=2", "--repeat=2",
                  *pattern_flags.split(), *size_flags)


@pytest.mark.parametrize("uses_mount", [False, True])
def test_timeline_covers_servers_and_clients_and_is_plotted(start_cluster, tmp_path, uses_mount):
    cluster = start_cluster(data_servers=3)
    flags = ["--mount", cluster.mount().path] if uses_mount else []
    output = cluster.run_command("bench", "checkpoint", "--clients=5", "--size=32M", "--timeline",
                                 "--json", *flags).stdout
    repeat = json.loads(output)["repeats"][0]
    servers, clients = repeat["timeline"]["servers"], repeat["timeline"]["clients"]
    assert len(servers) == 3
    assert all(server["receive_window_bytes"][-1] > 0 for server in servers.values())
    assert len(clients["closed_s"]) == 5
    for times in zip(clients["opened_s"], clients["written_s"], clients["closed_s"]):
        assert [*times, repeat["stall_s"]] == sorted([*times, repeat["stall_s"]])
    subprocess.run([REPOSITORY / "tools/plot_timeline.py", tmp_path / "timeline.svg"], input=output,
                   text=True, check=True)
    assert "Queue delay" in (tmp_path / "timeline.svg").read_text()


def test_checkpoint_with_many_clients_and_servers_is_verified(start_cluster, is_soak):
    cluster = start_cluster(data_servers=max(8, scale_count(200, is_soak)))
    for pattern in ("segmented", "strided", "grid"):
        run_benchmark(cluster, "checkpoint", f"--clients={scale_count(4000, is_soak)}", "--files=4",
                      f"--size={scale_count(2048, is_soak)}M", f"--pattern={pattern}")


def test_process_overloaded_with_tiny_batches_keeps_its_leases(start_cluster):
    cluster = start_cluster(lease="1s")
    cluster.run_command("mkdir", "/narrow", "--stripe-count=1024", "--stripe-unit=64")
    core = random.choice(sorted(os.sched_getaffinity(0)))
    result = cluster.run_json_command(
        "bench", "checkpoint", "--directory=/narrow", "--files=1", "--clients=96",
        "--clients-per-process=96", "--pattern=strided", "--record-size=64K", "--size=6M",
        preexec_fn=lambda: os.sched_setaffinity(0, {core}))
    assert result["verified"] is True, result


def test_committed_data_survives_sigkill_of_every_process(start_cluster):
    cluster = start_cluster(snapshot_entries=20)
    files = ExpectedFiles(cluster)
    for index in range(3):
        files.write_files(count=3 + index, size=(5 - index) * MIB + index)
        data = generate_bytes(3 * MIB)
        client = cluster.start_client()
        file = client.open_file("/file0", "w")
        file.write(77, data)
        file.sync()
        cluster.kill_nodes(*cluster.list_nodes())
        client.process.kill()
        files.record_write("/file0", 77, data)
        cluster.start_all_nodes()
        files.verify_files()
    files.verify_without_each_server()


def test_data_survives_cluster_down_and_up(cluster):
    files = ExpectedFiles(cluster).write_files()
    cluster.run_command("cluster", "down", "--dir", cluster.directory)
    assert cluster.find_exited_nodes() == cluster.list_nodes()
    cluster.start_all_nodes()
    files.verify_files()


def test_three_mirrors_survive_two_destroyed_servers(start_cluster):
    cluster = start_cluster(data_servers=5, mirrors=3)
    files = ExpectedFiles(cluster).write_files()
    cluster.kill_nodes("ds1", "ds2")
    files.verify_files()


def test_byte_exact_writes_of_several_clients_match_a_byte_array(cluster):
    """No commit separates the writes, so only the order of the calls decides (I3)."""
    files = ExpectedFiles(cluster)
    handles = [cluster.start_client().open_file("/file", "rw", striping={"stripe_unit": 1000})
               for _ in range(4)]
    for _ in range(60):
        for _ in range(random.randint(1, 40)):
            offset, data = random.randrange(20000), generate_bytes(int(5000 ** random.random()))
            random.choice(handles).write(offset, data)
            files.record_write("/file", offset, data)
        assert_same_bytes(random.choice(handles).read(0, MIB), files.contents["/file"], "/file")
        if random.random() < 0.2:
            size = random.randrange(len(files.contents["/file"]))
            random.choice(handles).truncate(size)
            del files.contents["/file"][size:]
    for handle in random.sample(handles, len(handles)):
        handle.close()
    files.verify_without_each_server()


def test_put_and_get_round_trip(cluster, work_directory):
    data = generate_bytes(20 * MIB + 1)
    (work_directory / "input").write_bytes(data)
    cluster.run_command("mkdir", "/directory")
    cluster.run_command("put", work_directory / "input", "/temporary")
    cluster.run_command("mv", "/temporary", "/directory/file")
    cluster.run_command("get", "/directory/file", work_directory / "output")
    assert_same_bytes((work_directory / "output").read_bytes(), data, "the output of get")
    assert "file" in cluster.run_command("ls", "/directory").stdout
    cluster.run_command("rm", "/directory/file")
    assert cluster.run_command("stat", "/directory/file", check=False).returncode != 0
