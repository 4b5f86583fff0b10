"""The Prometheus metrics of a node."""

import re
import urllib.request


def fetch_metrics(cluster, node, label=""):
    """Returns the sum over the labels of each metric, or only over those that contain `label`."""
    url = f"http://{cluster.read_node_config(node)['metrics_address']}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    totals = {}
    for name, labels, value in re.findall(r"^(\w+)({.*})? (\S+)$",
                                          opener.open(url).read().decode(), re.MULTILINE):
        if label in labels:
            totals[name] = totals.get(name, 0) + float(value)
    return totals
