"""Ways in which a node can fail for the duration of a context. All need a partitionable cluster."""

import contextlib

from support.processes import pause_process


@contextlib.contextmanager
def kill_node(cluster, node):
    cluster.kill_nodes(node)
    yield
    cluster.start_node(node)


def pause_node(cluster, node):
    return pause_process(cluster.get_pid(node))


def isolate_node(cluster, node):
    return cluster.isolate_node(node)


def block_incoming_traffic(cluster, node):
    return cluster.firewall.block_traffic(cluster.firewall.list_other_endpoints(node), [node])


def block_outgoing_traffic(cluster, node):
    return cluster.firewall.block_traffic([node], cluster.firewall.list_other_endpoints(node))


def partition_from_clients(cluster, node):
    return cluster.partition_from_group(node, "client")


def partition_from_metadata_servers(cluster, node):
    return cluster.partition_from_group(node, "mds")


def partition_from_etcd(cluster, node):
    return cluster.partition_from_group(node, "etcd")
