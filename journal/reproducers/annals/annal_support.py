"""Makes the harness of ../histories importable, and defines the checkpoints' geometry."""
import json
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "histories"))

from histories_support import create_interface, run_check, start_cluster  # noqa: E402,F401

Event = dict[str, Any]
RANK_COUNT = 6
ROW_COUNT = 8
BLOCK_SIZE = 300_007
CHECKPOINT_PERIOD = 3  # Seconds.
RETAINED_COUNT = 12


def load_events(directory: str, pattern: str) -> list[Event]:
    events = [json.loads(line) for path in Path(directory).glob(pattern) for line in open(path)
              if line.endswith("\n")]
    return sorted(events, key=lambda event: event["start"])
