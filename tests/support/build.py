"""Locations of the programs under test."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("LEASEFS_BINARY", REPOSITORY / "build/release/bin/leasefs")).resolve()
TEST_CLIENT = BINARY.parent / "leasefs_test_client"
# The build whose libraries are loaded into other programs, which have no sanitizer runtime.
LIBRARY_BUILD_DIRECTORY = Path(os.environ.get("LEASEFS_LIBRARY_BUILD", BINARY.parents[1])).resolve()
