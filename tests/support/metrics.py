"""The Prometheus metrics of a node."""

import re
import urllib.request


def fetch_metrics_page(cluster, node):
    url = f"http://{cluster.read_node_config(node)['metrics_address']}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(url).read().decode()


def fetch_metrics(cluster, node, label=""):
    """Returns the sum over the labels of each metric, or only over those that contain `label`."""
    totals = {}
    for name, labels, value in re.findall(r"^(\w+)({.*})? (\S+)$",
                                          fetch_metrics_page(cluster, node), re.MULTILINE):
        if label in labels:
            totals[name] = totals.get(name, 0) + float(value)
    return totals
