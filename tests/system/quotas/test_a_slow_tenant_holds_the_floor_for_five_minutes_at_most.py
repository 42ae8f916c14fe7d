"""A slow tenant delays compaction for `tenant_lag` at most, whether or not it has acknowledged a cursor.

A tenant has a query that is cheap to keep up, and takes many minutes from scratch. With the trigger it acknowledges
a cursor. Its evaluator restarts without its folder, so the tenant stays at the floor. The retention is 10 s.
"""

import signal
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, wait_for
from harness.steps import await_floor, is_served, read, status

SIZE = 4000
FILES = {
    "s.dl": """.decl vm(t: symbol, tier: symbol, id: number, g: symbol)
        .decl link(t: symbol, g: symbol, id: number, h: symbol)
        .decl rule(t: symbol, h: symbol, port: number)""",
    "network.toml": 'sources.s.schema = "s.dl"\n'
    + "".join(f'views.{it} = {{ from = "s.{it}", tenant_column = "t" }}\n' for it in ("vm", "link", "rule")),
}
DEAR = """.decl a(id: number, l: number, port: number) .output a
a(id, l, port) :- vm(_, "prod", id, g), link(_, g, l, h), rule(_, h, port), match("2[0-9]", to_string(port))."""


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.bug(1053)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_slow_tenant_holds_the_floor_for_five_minutes_at_most(trigger):
    with Cluster(FILES, "--retention", "10s", "--replicas", 1) as cluster:
        cluster.register("t", "dear", DEAR)
        for rows in (
            {"vm": [["t", "prod", n, "web"] for n in range(SIZE)]},
            {"link": [["t", "web", n, "x"] for n in range(SIZE)]},
            {"rule": [["t", "x", 1024 + n] for n in range(SIZE)]},
        ):
            assert is_served(cluster, cluster.write("s", insert=rows), "dear")
        await_floor(cluster)
        cursor = read(cluster, cluster.write("s", insert={"vm": [["t", "test", 0, "web"]]}), "dear")[1]["cursor"]
        if trigger:
            cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["dear"], "cursor": cursor})
        assert is_served(cluster, cluster.write("s", insert={"vm": [["t", "test", 1, "web"]]}), "dear")
        cut = status(cluster)["cut"]

        (node,) = [node for node in cluster.nodes("query") if "operator" not in node["name"]]
        cluster.signal(node["name"], signal.SIGSTOP)
        Path(node["dir"]).rename(tempfile.mkdtemp(dir=cluster.folder))
        cluster.signal(node["name"])
        has_passed = wait_for(lambda: status(cluster)["floor"] > cut, 300 + 120, pause=1)
        assert has_passed, f"after seven minutes the floor is at {status(cluster)['floor']}, and not beyond {cut}"
