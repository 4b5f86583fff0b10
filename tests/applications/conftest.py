"""Fixtures that run unmodified programs on several mounts."""

import pytest

from applications.machines import Machines

MOUNT_COUNT = 3


@pytest.fixture
def machines(cluster):
    return Machines(cluster, MOUNT_COUNT)
