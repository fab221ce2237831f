"""The alert rules, the Grafana dashboard and the documented metrics."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from programs import REPOSITORY

GRAFANA_PATH = "deploy/grafana/barrow.json"


def test_alerts_fire_on_faults_and_only_then():
    cases_path = Path(__file__).with_name("alert_cases.yml")
    assert subprocess.call(["promtool", "test", "rules", cases_path]) == 0


def test_grafana_queries_are_valid(tmp_path):
    panels = json.loads((REPOSITORY / GRAFANA_PATH).read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [
        {"record": f"query{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(queries)
    ]
    rules_path = tmp_path / "rules.yml"
    rules_path.write_text(json.dumps({"groups": [{"name": "grafana", "rules": rules}]}))
    assert subprocess.call(["promtool", "check", "rules", rules_path]) == 0


@pytest.mark.parametrize("path", [GRAFANA_PATH, "deploy/prometheus/alerts.yml"])
def test_named_metrics_exist(path):
    source = "".join(file.read_text() for file in REPOSITORY.glob("crates/*/src/**/*.rs"))
    exported_names = set(re.findall(r'(?:counter|gauge|histogram)!\(\s*"(barrow_\w+)"', source))
    names = re.findall(r"\bbarrow_\w+", (REPOSITORY / path).read_text())
    assert names
    assert {name.removesuffix("_bucket") for name in names} - exported_names == set()
