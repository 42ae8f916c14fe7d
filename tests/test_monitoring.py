"""The metrics and the files in deploy/prometheus, with a real Prometheus and its `promtool`."""

import re
import shutil
import signal
import subprocess
from contextlib import suppress

import httpx
import pytest
from cluster import BINARY, PORTS_PER_CLUSTER, ROOT, Cluster, wait_for

FILES = ROOT / "deploy/prometheus"
METRIC = r"\bcutwater_[a-z_]+"


@pytest.fixture
def prometheus(demo, port, tmp_path):
    """Runs the example's configuration against the demo. Gives the labels of the series that an expression finds."""
    folder = shutil.copytree(FILES, tmp_path / "prometheus")
    config = folder / "prometheus.yml"
    config.write_text(config.read_text().replace(":7400", f":{port}").replace(":7401", f":{port + 1}"))
    (folder / "monitor.token").write_text(demo.token("monitor"))
    address = f"127.0.0.1:{port + PORTS_PER_CLUSTER - 2}"

    def query(expression):
        with suppress(httpx.HTTPError):
            response = httpx.get(f"http://{address}/api/v1/query", params={"query": expression}, trust_env=False)
            return [series["metric"] for series in response.raise_for_status().json()["data"]["result"]]

    flags = [f"--config.file={config}", f"--storage.tsdb.path={folder}/data", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *flags]) as process:
        try:
            yield query
        finally:
            process.kill()


def test_every_alert_has_a_test_and_passes_it():
    subprocess.run(["promtool", "test", "rules", FILES / "alerts.test.yml"], check=True)
    alerts = set(re.findall(r"alert: (\w+)", (FILES / "alerts.yml").read_text()))
    assert alerts == set(re.findall(r'alertname="(\w+)"', (FILES / "alerts.test.yml").read_text()))
    assert alerts == set(re.findall(r"`(Cutwater\w+)`", (ROOT / "docs/monitoring.md").read_text()))


def test_the_metrics_pass_promtool_and_are_those_that_the_guide_and_the_rules_name(demo):
    def once_all_have_loaded():
        text = demo.request("GET", "/metrics", demo.token("monitor")).raise_for_status().text
        return text.count("cutwater_node_cut{") == len(demo.nodes()) and text

    # So that there is a refusal to count.
    assert demo.request("PUT", "/v1/queries/long", demo.token("tenant:acme"), content=" " * 300_000).status_code == 413
    text = wait_for(once_all_have_loaded)
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    served = set(re.findall(rf"# HELP ({METRIC})", text))
    documented = set(re.findall(METRIC, (ROOT / "docs/monitoring.md").read_text()))
    with_flags = {"identity_provider_up", "tls_reload_successful", "audit_log_lost_lines_total"}
    # The next test and system/gateways/test_metrics.py see these served.
    after_a_failure = {"program_failure_cut", "program_failure_is_final"}
    under_a_ulimit = {"program_process_limit_bytes"}
    during_a_hold = {"floor_held_cut", "floor_held_seconds"}
    with_relays = {"skipped_cuts_total"}  # system/programs/test_relays.py
    with_subscriptions = {"subscription_lag_seconds", "subscription_held"}  # system/subscriptions
    at_times = with_subscriptions | with_flags | after_a_failure | under_a_ulimit | during_a_hold | with_relays
    at_times |= {"archive_lag_seconds", "archive_gaps_total", "archive_writes_lost"}  # system/archive
    assert documented == served | {f"cutwater_{name}" for name in at_times}
    used = re.findall(METRIC, (FILES / "alerts.yml").read_text())
    assert {re.sub("_(bucket|count)$", "", name) for name in used} <= documented


def test_a_failed_program_has_a_metric_of_its_own(tmp_path, port):
    metric = re.compile(r'^cutwater_program_failure_cut\{program="depth",relation="hops"\} \d+$', re.MULTILINE)
    with Cluster.up(tmp_path, port, network=ROOT / "crates/cli/tests/cluster/runaway/network.toml") as cluster:
        cluster.run("write", "cloud", "-i", "edge(root, a)", "-i", "edge(a, root)", check=True)
        token = cluster.token("monitor")
        wait_for(lambda: metric.search(cluster.request("GET", "/metrics", token).text))


def test_a_monitor_s_token_does_for_the_status_command(demo):
    command = [BINARY, "status", "--url", demo.gateways[0], "--token", demo.token("monitor")]
    assert "firewall-0" in subprocess.check_output(command, text=True)


def test_an_alert_fires_while_a_view_is_held_back(demo, prometheus):
    held_back = 'ALERTS{alertname="CutwaterViewHeldBack", alertstate="firing"}'
    wait_for(lambda: len(prometheus("up == 1") or []) == 2)
    assert prometheus(held_back) == []
    demo.signal(signal.SIGSTOP, "firewall-0", "firewall-1")
    assert [alert["view"] for alert in wait_for(lambda: prometheus(held_back))] == ["exposed"]
    demo.signal(signal.SIGCONT, "firewall-0", "firewall-1")
    wait_for(lambda: prometheus(held_back) == [])
