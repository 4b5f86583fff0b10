"""Each rule of the checker accepts a legal history and rejects a minimally different one."""

import os
import socket
import threading
import time

import pytest

from history import clock, content
from history.events import HistoryLog, load_operations
from history.scenarios import calls, descriptors  # noqa: F401 (registers the scenarios)
from history.scenarios.builder import PATH, SCENARIOS, HistoryBuilder


@pytest.mark.parametrize("is_wrong", [False, True])
def test_mapped_reader_may_lag_but_not_go_back(is_wrong):
    history = HistoryBuilder()
    old_id = history.save()
    handle = history.open("r")
    new_id = history.save()
    for write_id in (new_id, old_id) if is_wrong else (old_id, new_id):
        history.read(write_id, handle=handle, is_mapped=True)
    assert history.find_broken_rules() == ({"monotonic-read"} if is_wrong else set())


@pytest.mark.parametrize(("scenario", "rule"), SCENARIOS)
def test_rule_separates_legal_from_wrong_history(scenario, rule):
    legal_history, wrong_history = HistoryBuilder(), HistoryBuilder()
    scenario(legal_history, is_wrong=False)
    scenario(wrong_history, is_wrong=True)
    assert legal_history.find_broken_rules() == set()
    assert rule in wrong_history.find_broken_rules()


def test_content_identifies_its_write_only_at_its_own_offset_and_file():
    data = bytes(8) + content.encode_write(5, PATH, 24, 16)
    assert content.decode_runs(PATH, 16, data) == [[16, 24, content.HOLE], [24, 40, 5]]
    for path, offset in ((PATH, 24), ("/other", 16)):
        assert 5 not in [run[2] for run in content.decode_runs(path, offset, data)]


def test_unaligned_content_reveals_a_change_of_any_byte():
    path = "/unaligned"
    data = content.encode_write(5, path, 33, 22)
    assert content.decode_runs(path, 22, bytes(11) + data) == [[22, 33, content.HOLE], [33, 55, 5]]
    for index in range(len(data)):
        changed_data = data[:index] + bytes([data[index] ^ 1]) + data[index + 1:]
        assert content.decode_runs(path, 33, changed_data) != [[33, 55, 5]]


def test_operation_without_an_intact_result_has_no_end(tmp_path):
    log = HistoryLog(tmp_path, clock.LocalClock())
    for _ in range(2):
        with log.record_operation("sync"):
            pass
    [path] = tmp_path.iterdir()
    os.truncate(path, path.stat().st_size - 3)
    assert [operation.is_successful for operation in load_operations([tmp_path])] == [True, False]


def test_remote_clock_bounds_the_reference_clock():
    server_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server_socket.bind(("127.0.0.1", 0))
    threading.Thread(target=clock.serve_clock, args=[server_socket], daemon=True).start()
    remote_clock = clock.RemoteClock(server_socket.getsockname())
    for _ in range(1000):
        assert (remote_clock.get_earliest_time() <= time.monotonic_ns()
                <= remote_clock.get_latest_time())
