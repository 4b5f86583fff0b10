"""The tables of where a checkpoint's time goes."""

import json
import subprocess
from pathlib import Path

from support.build import REPOSITORY
from support.processes import wait_until

MEGABYTE = 10**6


def run_time_table(directory, result):
    output = subprocess.run([REPOSITORY / "tools/time_table.py", directory, "--link-mbit-s=8"],
                            input=json.dumps(result), text=True, check=True,
                            stdout=subprocess.PIPE).stdout
    rows = [line.strip("| ").split(" | ") for line in output.splitlines()]
    return output, {row[0]: row[1:] for row in rows}


def write_record(path, **rates):
    """Each rate is a pair of a counter's increase per second and the time at which it ends."""
    path.write_text("".join(json.dumps({"time": 100 + time, "cores": 1} | {
        name: rate * min(max(time, 0), end) for name, (rate, end) in rates.items()}) + "\n"
        for time in range(-2, 23)))


def test_table_shows_a_server_that_is_limited_by_its_processor(tmp_path):
    for index in range(9):
        write_record(tmp_path / f"data-{index}.jsonl", received_bytes=(MEGABYTE, 10))
    write_record(tmp_path / "data-9.jsonl", received_bytes=(MEGABYTE / 2, 20), cpu_s=(1, 20))
    write_record(tmp_path / "client-0.jsonl", sent_bytes=(5 * MEGABYTE, 20))
    # 500 per second, from two seconds before the start until two seconds after it.
    bucket = 'leasefs_metadata_request_duration_seconds_bucket{method="LayoutCommit",le="+Inf"}'
    (tmp_path / "metadata-0.jsonl").write_text("".join(
        json.dumps({"time": 100 + time, "cores": 1, bucket: 500 * min(time + 2, 4)}) + "\n"
        for time in range(-2, 23)))
    machine_times = {"opened_s": 1, "written_s": 5, "closed_s": 20}
    output, rows = run_time_table(tmp_path, {
        "size_bytes": 50 * MEGABYTE, "clients": 1, "verified": True,
        "repeats": [{"stall_s": 20, "create_s": 0, "start_unix_s": 100, "calls": {},
                     "machine_times": [machine_times]}]})
    assert "2.00 times the 10.0 s" in output
    assert rows["Data servers received"] == ["10.0", "10.0", "20.0", "10.0"]
    assert rows["Data servers"][:4] == ["45%", "10%", "0%", "45%"]
    assert rows["LayoutCommit, in the server"][:2] == ["1,000", "500"]
    assert rows["data-9"][-1] == "50%, 100%, 0%"


def test_table_is_made_from_a_recorded_checkpoint(start_cluster, tmp_path):
    cluster = start_cluster(data_servers=2)
    record_path = tmp_path / "data-0.jsonl"
    with record_path.open("w") as record, subprocess.Popen(
            [REPOSITORY / "tools/record_machine.py", "--interface=lo",
             f"--disk={next(Path('/sys/block').iterdir()).name}",
             f"--metrics-address={cluster.read_node_config('ds0')['metrics_address']}"],
            stdout=record) as recorder:
        def wait_for_lines(line_count):
            expected_count = record_path.read_text().count("\n") + line_count
            wait_until(lambda: record_path.read_text().count("\n") >= expected_count,
                       f"the record has {expected_count} lines")

        try:
            wait_for_lines(6)
            result = json.loads(cluster.run_command(
                "bench", "checkpoint", "--clients=8", "--size=128M", "--json").stdout)
            wait_for_lines(6)
        finally:
            recorder.kill()
    for name in ("client-0", "metadata-0"):
        (tmp_path / f"{name}.jsonl").symlink_to(record_path)
    (repeat,) = result["repeats"]
    (times,) = repeat["machine_times"]
    assert 0 < times["opened_s"] < times["written_s"] < times["closed_s"] < repeat["stall_s"]
    assert all(0 < call["p50_s"] <= call["p99_s"] < repeat["stall_s"]
               for call in repeat["calls"].values())
    _, rows = run_time_table(tmp_path, result)
    assert rows["Sync and close"][2] == f"{times['closed_s']:.1f}"
    assert "leasefs_data_write_duration_seconds_bucket" in record_path.read_text()
