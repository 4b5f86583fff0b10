"""POSIX behaviour across several mounts."""

import os

import pytest

from applications.scenarios import (caches, data, directories, locks, mappings, namespace,
                                    permissions, processes, sizes)


@pytest.mark.parametrize("module",
                         [namespace, directories, data, caches, sizes, mappings, locks, processes],
                         ids=lambda module: module.__name__.split(".")[-1])
def test_scenarios(machines, module):
    machines.run_scenarios(module)


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as other users needs root")
def test_permissions(machines):
    machines.run_scenarios(permissions)
