"""POSIX behaviour across several mounts."""

import errno
import mmap
import os

import pytest

from applications.marks import needs_shared_mappings
from applications.scenarios import (caches, data, directories, locks, mappings, namespace,
                                    permissions, processes, sizes)
from support.kernel import HAS_SHARED_MAPPINGS


@pytest.mark.parametrize("module",
                         [namespace, directories, data, caches, sizes, locks, processes,
                          pytest.param(mappings, marks=needs_shared_mappings)],
                         ids=lambda module: module.__name__.split(".")[-1])
def test_scenarios(machines, module):
    machines.run_scenarios(module)


def test_private_mapping_works_and_shared_one_works_or_is_refused(machines):
    (machines.paths[0] / "file").write_bytes(b"data")
    with open(machines.paths[1] / "file", "r+b") as file:
        with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
            mapping[:1] = b"x"
            assert mapping[:] == b"xata"
        try:
            with mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[:] == b"data"
        except OSError as error:
            assert error.errno == errno.ENODEV and not HAS_SHARED_MAPPINGS
    assert (machines.paths[0] / "file").read_bytes() == b"data"


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as other users needs root")
def test_permissions(machines):
    machines.run_scenarios(permissions)
