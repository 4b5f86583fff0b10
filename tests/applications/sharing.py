"""What the tests of quotas, the trash and key policies share."""

import contextlib

import pytest

from cluster.restores import restore_cluster, take_backup

KIB = 1024
MIB = 1024 * KIB


@contextlib.contextmanager
def expect_errno(error_number):
    with pytest.raises(OSError) as caught:
        yield
    assert caught.value.errno == error_number


def get_usage(cluster, *subject):
    (quota,) = cluster.run_json_command("quota", "show", *subject)["quotas"]
    return quota["used_bytes"], quota["file_count"]


def fail_over(cluster):
    node = cluster.get_active_metadata_server()
    cluster.kill_nodes(node)
    cluster.start_node(node)
    cluster.wait_until_healthy()


def back_up_and_restore(cluster):
    restore_cluster(cluster, take_backup(cluster))
    cluster.wait_until_healthy()
