"""Wrong histories that the rule `failed-handle` must reject. Run with PYTHONPATH=tests."""
import sys
from history.scenarios.builder import HistoryBuilder


def build_history(is_other_write_refused):
    """The other descriptor has lost nothing: its write was refused, or is committed."""
    history = HistoryBuilder()
    other, handle = (history.open("w", interface="mount", instance_id="first") for _ in range(2))
    if is_other_write_refused:
        history.write(other, error="[Errno 28] full")
    else:
        history.read(history.write(other))
    history.write(handle, offset=8)
    history.add("sync", handle, error="[Errno 5] lost")
    history.add("close", handle)
    return history


results = [build_history(is_refused).find_broken_rules() for is_refused in (True, False)]
print(results)
sys.exit(0 if all(results) else 1)
