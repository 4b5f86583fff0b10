"""The packaged alert rules and dashboard, against what the servers export."""

import json
import re
import subprocess

from support.build import REPOSITORY
from support.metrics import fetch_metrics_page
from support.processes import wait_until

RULES_PATH = REPOSITORY / "packaging/monitoring/alerts.yml"
DASHBOARD_PATH = REPOSITORY / "packaging/monitoring/dashboard.json"


def list_dashboard_queries():
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    return [target for panel in panels for target in panel.get("targets", [])]


def test_alerts_fire_for_their_faults_only():
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "tests/cluster/alert_cases.yml"],
                   check=True)


def test_dashboard_queries_parse(tmp_path):
    rules = [{"record": f"query{index}", "expr": query["expr"].replace("$__rate_interval", "1m")}
             for index, query in enumerate(list_dashboard_queries())]
    assert rules
    (tmp_path / "rules.json").write_text(json.dumps({"groups": [{"name": "all", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.json"], check=True)


def test_servers_export_each_name_that_is_used(cluster):
    cluster.run_command("bench", "checkpoint", "--clients=1", "--size=1M")
    active_node = cluster.get_active_metadata_server()
    wait_until(lambda: "leasefs_job_bytes_total{" in fetch_metrics_page(cluster, active_node),
               "a client has reported its calls")
    page = fetch_metrics_page(cluster, active_node) + fetch_metrics_page(cluster, "ds0")
    exported_names = set(re.findall(r"^leasefs_\w+", page, re.MULTILINE))
    for path in (RULES_PATH, DASHBOARD_PATH, REPOSITORY / "docs/reference/monitoring.md"):
        used_names = set(re.findall(r"leasefs_\w+", path.read_text()))
        assert used_names and used_names - exported_names == set()

    for label in re.findall(r'method="\w+"', RULES_PATH.read_text()):
        assert label in page
    for query in list_dashboard_queries():
        name = re.search(r"leasefs_\w+", query["expr"])[0]
        for label in set(re.findall(r"{{(\w+)}}", query["legendFormat"])) - {"instance"}:
            assert re.search(rf'^{name}{{(.*,)?{label}="', page, re.MULTILINE), query
