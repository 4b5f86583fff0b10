"""Fixtures for the tests that run real leasefs processes."""

import contextlib
import shutil
import tempfile
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.etcd_directories import link_etcd_directories_to_tmpfs
from support.network import enter_private_network, has_network_privileges
from support.scheduling import DurationRecorder, LongestFirstScheduling, get_recorded_duration


def pytest_addoption(parser):
    parser.addoption("--soak", action="store_true", help="run the long, full-size variants")
    parser.addoption("--encryption", help="the value for the clusters whose tests set none")
    parser.addoption("--record-durations", type=Path, metavar="PATH",
                     help="write the durations to PATH, in the format of tests/durations.json")
    parser.addoption("--max-duration", type=int, metavar="SECONDS",
                     help="run only the tests whose recorded duration is at most SECONDS")


def pytest_configure(config):
    config.addinivalue_line("markers", "etcd_disk: keep etcd's directories on the disk, not tmpfs")
    durations_path = config.getoption("--record-durations")
    if durations_path and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder(durations_path))


def pytest_collection_modifyitems(config, items):
    max_seconds = config.getoption("--max-duration")
    if max_seconds is not None:
        config.hook.pytest_deselected(
            items=[item for item in items if get_recorded_duration(item.nodeid) > max_seconds])
        items[:] = [item for item in items if get_recorded_duration(item.nodeid) <= max_seconds]


def pytest_xdist_make_scheduler(config, log):
    return LongestFirstScheduling(config, log)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    item.has_failed = getattr(item, "has_failed", False) or report.failed


@pytest.fixture
def is_soak(request):
    return request.config.getoption("--soak")


@pytest.fixture
def work_directory_parent() -> str:
    return tempfile.gettempdir()


@pytest.fixture
def work_directory(request, work_directory_parent):
    """A new directory. After a failure its logs stay, and the data servers' disks go."""
    directory = Path(tempfile.mkdtemp(prefix="leasefs-test-", dir=work_directory_parent))
    directory.chmod(0o755)
    yield directory
    if not request.node.has_failed:
        shutil.rmtree(directory)
        return
    for disk in directory.glob("cluster*/*/data*"):
        shutil.rmtree(disk, ignore_errors=True)
    print(f"logs of the failed test: {directory}")


@pytest.fixture
def start_cluster(work_directory, request):
    """Returns a function that takes the arguments of Cluster and starts one.

    As root, the test runs in a network namespace of its own. Afterwards every cluster is stopped,
    and the test fails if a node has crashed.
    """
    clusters = []

    def start(**options):
        if options.get("is_partitionable") and not has_network_privileges():
            pytest.skip("partitions need root and network namespaces")
        if encryption := request.config.getoption("--encryption"):
            options.setdefault("encryption", encryption)
        cluster = Cluster(work_directory / f"cluster{len(clusters)}", **options)
        clusters.append(cluster)
        if not request.node.get_closest_marker("etcd_disk"):
            stack.enter_context(link_etcd_directories_to_tmpfs(cluster.directory))
        stack.callback(cluster.shut_down)
        cluster.start_all_nodes()
        return cluster

    with contextlib.ExitStack() as stack:
        if has_network_privileges():
            stack.enter_context(enter_private_network())
        yield start
        crashes = [f"{node} exited" for cluster in clusters for node in cluster.find_exited_nodes()]
    crashes += [line for cluster in clusters for line in cluster.find_crash_reports()]
    if crashes:
        request.node.has_failed = True
        pytest.fail("\n".join(crashes))


@pytest.fixture
def cluster(start_cluster):
    """A running cluster with 4 data servers, 3 metadata servers and default settings."""
    return start_cluster()
