"""Fixtures that run unmodified programs on several mounts, with and without the preload library."""

import pytest

from applications.machines import Machines

MOUNT_COUNT = 3


@pytest.fixture(params=[False, True], ids=["fuse", "preload"])
def is_preloaded(request):
    return request.param


@pytest.fixture
def machines(cluster, is_preloaded):
    return Machines(cluster, MOUNT_COUNT, is_preloaded)
