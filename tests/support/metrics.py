"""The Prometheus metrics of a node."""

import re
import urllib.request


def fetch_metrics(cluster, node):
    """Returns the sum over the labels of each metric."""
    url = f"http://{cluster.read_node_config(node)['metrics_address']}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    totals = {}
    for name, value in re.findall(r"^(\w+)(?:{.*})? (\S+)$", opener.open(url).read().decode(),
                                  re.MULTILINE):
        totals[name] = totals.get(name, 0) + float(value)
    return totals
