"""Rates and latency by client machine, job and user, in `leasefs top` and in the metrics."""

import os
import socket
import subprocess
import sys

import pytest

from support.metrics import fetch_metrics_page
from support.processes import wait_until

MIB = 1 << 20
OTHER_USER_ID = 54321


@pytest.fixture
def cluster(start_cluster):
    """Its clients renew, and so report, every 0.75 s."""
    return start_cluster(data_servers=2, lease="3s")


def fetch_rows(cluster, grouping):
    sample = cluster.run_json_command("top", "--by", grouping, "--count=1", "--interval=1ms")
    return {row[grouping]: row for row in sample[grouping + "s"]}


def wait_for_totals(cluster, grouping, expected):
    """`expected` has the written and the read bytes by the name of the row."""
    def has_totals():
        rows = fetch_rows(cluster, grouping)
        return all(name in rows and (rows[name]["written_bytes"], rows[name]["read_bytes"]) == sizes
                   for name, sizes in expected.items())

    wait_until(has_totals, f"top --by {grouping} shows {expected}")


def run_in_job(job, mount, *command, **options):
    """The child changes its directory before exec, so the mount first sees it outside the job."""
    subprocess.run(command, cwd=mount.path, env={"PATH": os.defpath, "SLURM_JOB_ID": job},
                   check=True, capture_output=True, **options)


def write_in_job(job, mount, name, size, **options):
    run_in_job(job, mount, "dd", "if=/dev/urandom", f"of={name}", f"bs={size}", "count=1",
               "iflag=fullblock", **options)


def test_bytes_are_attributed_to_their_job_and_machine(cluster, work_directory):
    first_mount, second_mount = cluster.mount(), cluster.mount()
    write_in_job("101", first_mount, "first", 3 * MIB)
    write_in_job("101", second_mount, "second", MIB)
    write_in_job("102", first_mount, "third", 1000)
    run_in_job("102", second_mount, "cat", "first")
    (first_mount.path / "no-job").write_bytes(b"1234567")
    # A program that ends before its first renewal reports with its disconnect.
    cluster.environment["SLURM_JOB_ID"] = "103"
    cluster.run_command("get", "/third", work_directory / "copy")

    wait_for_totals(cluster, "job", {"101": (4 * MIB, 0), "102": (1000, 3 * MIB), "103": (0, 1000),
                                     "": (7, 0)})
    wait_for_totals(cluster, "client", {socket.gethostname(): (4 * MIB + 1007, 3 * MIB + 1000)})
    page = fetch_metrics_page(cluster, cluster.get_active_metadata_server())
    assert f'leasefs_job_bytes_total{{job_id="101",kind="write"}} {4 * MIB}' in page
    assert 'leasefs_job_calls_total{job_id="101",kind="commit"} 2' in page


def test_waits_of_write_calls_are_counted_by_reason(cluster):
    first, second = (cluster.mount().path / "file" for _ in range(2))
    server = cluster.get_active_metadata_server()
    zero_line = 'leasefs_write_wait_seconds_total{reason="ordering"} 0\n'
    assert zero_line in fetch_metrics_page(cluster, server)
    with open(first, "wb", 0) as file, open(second, "r+b", 0):
        def write_and_check_metrics():
            for _ in range(10):
                os.pwrite(file.fileno(), b"x", 1)
            return zero_line not in fetch_metrics_page(cluster, server)

        wait_until(write_and_check_metrics, "a wait is reported")


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")
def test_bytes_are_attributed_to_their_user(cluster):
    mount = cluster.mount()
    mount.path.chmod(0o777)
    write_in_job("7", mount, "own", 100)
    write_in_job("8", mount, "other", 200, user=OTHER_USER_ID)
    wait_for_totals(cluster, "user", {"root": (100, 0), str(OTHER_USER_ID): (200, 0)})
    assert fetch_rows(cluster, "job")["8"]["user"] == str(OTHER_USER_ID)


def test_running_job_has_rates_across_a_failover_and_none_after_its_end(cluster):
    mount = cluster.mount()
    source = ("import os\nwhile True:\n"
              "  with open('file', 'wb+', 0) as f: f.write(b'x'); os.pread(f.fileno(), 1, 0)")
    job = subprocess.Popen([sys.executable, "-c", source], cwd=mount.path,
                           env={"SLURM_JOB_ID": "5"})
    keys = ["write_mib_s", "read_mib_s", "meta_s", "write_ms", "read_ms", "commit_ms", "max_ms"]

    def get_figures():
        row = fetch_rows(cluster, "job").get("5", {})
        return [row.get(key, 0) for key in keys]

    try:
        wait_until(lambda: all(get_figures()), "the job has rates")
        cluster.kill_nodes(cluster.get_active_metadata_server())
        wait_until(lambda: all(get_figures()), "the job has rates in the next term")
    finally:
        job.kill()
        job.wait()
    wait_until(lambda: not any(get_figures()), "the job's rates are 0")


def test_job_names_stay_text_and_the_series_are_bounded(cluster):
    mount = cluster.mount()
    names = {b'a"b\\c} 1': 'a"b\\c} 1', b"line\nbreak\x1b[2J": "line\\nbreak\\x1b[2J",
             b"\xff": "\\xff", b"9" * 5000: "9" * 64}
    for name in names:
        write_in_job(name, mount, "file", 10)
    wait_for_totals(cluster, "job", dict.fromkeys(names.values(), (10, 0)))
    active_node = cluster.get_active_metadata_server()
    page = fetch_metrics_page(cluster, active_node)
    assert 'job_id="a\\"b\\\\c} 1"' in page
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)

    for index in range(120):
        run_in_job(f"many{index}", mount, "cat", "file")
    wait_for_totals(cluster, "job", {f"many{index}": (0, 10) for index in range(120)})
    assert fetch_metrics_page(cluster, active_node).count("leasefs_job_bytes_total{") == 2 * 100


def test_unknown_grouping_is_refused(cluster):
    result = cluster.run_command("top", "--by", "rack", check=False)
    assert result.returncode != 0 and "rack not in {server,client,job,user}" in result.stderr
