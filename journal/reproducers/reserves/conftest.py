"""Provides the fixtures and hooks of tests/conftest.py."""

import runpy
from pathlib import Path

from cluster.test_move_estimates import mount_disks  # noqa: F401

definitions = runpy.run_path(str(Path(__file__).parents[3] / "tests" / "conftest.py"))
start_cluster = definitions["start_cluster"]
work_directory = definitions["work_directory"]
pytest_runtest_makereport = definitions["pytest_runtest_makereport"]
