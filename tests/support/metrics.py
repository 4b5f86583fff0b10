"""The Prometheus metrics of a node."""

import re
import time
import urllib.request

# A server closes a connection whose request has not arrived within this time.
REQUEST_TIMEOUT_SECONDS = 0.5


def fetch_metrics_page(cluster, node):
    """Connects again if this process may have stalled between its connect and its request."""
    url = f"http://{cluster.read_node_config(node)['metrics_address']}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    start_time = time.monotonic()
    try:
        reply = opener.open(url)
    except OSError:
        if time.monotonic() - start_time < REQUEST_TIMEOUT_SECONDS:
            raise
        reply = opener.open(url)
    return reply.read().decode()


def fetch_metrics(cluster, node, label=""):
    """Returns the sum over the labels of each metric, or only over those that contain `label`."""
    totals = {}
    for name, labels, value in re.findall(r"^(\w+)({.*})? (\S+)$",
                                          fetch_metrics_page(cluster, node), re.MULTILINE):
        if label in labels:
            totals[name] = totals.get(name, 0) + float(value)
    return totals
