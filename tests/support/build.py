"""Locations of the programs under test."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("LEASEFS_BINARY", REPOSITORY / "build/release/bin/leasefs")).resolve()
TEST_CLIENT = BINARY.parent / "leasefs_test_client"
PRELOAD_LIBRARY = BINARY.parents[1] / "lib/libleasefs_preload.so"
