"""Wrong histories that the rule `failed-handle` must reject. Run with PYTHONPATH=tests."""
import sys
from history.scenarios.builder import HistoryBuilder

MOUNT, LOST = {"interface": "mount", "instance_id": "first"}, {"error": "[Errno 5] lost"}


def build_history(case):
    history = HistoryBuilder()
    other = history.open("w", **MOUNT)
    handle = None if case == "opened_after_loss" else history.open("w", **MOUNT)
    write_id = history.write(other, **({"error": "[Errno 28] full"} if case == "other_write_refused" else {}))
    if case == "other_write_committed":
        history.read(write_id)
    if case in ("opened_after_loss", "own_write_before_loss"):
        if handle:
            history.write(handle, offset=8)
        history.add("close", other, **LOST)
    handle = handle or history.open("w", **MOUNT)
    history.add("sync", handle, **LOST)
    history.add("close", handle)
    return history


results = {case: build_history(case).find_broken_rules()
           for case in ["opened_after_loss", "other_write_refused", "other_write_committed", "own_write_before_loss"]}
print(results)
sys.exit(0 if all(results.values()) else 1)
