"""A rule whose tenant comes only from its recursive atom keeps tenants apart, though it negates a generator.

So its view may have `explain = true`, and a tenant's explanation has nothing of another's.
"""

import json

import pytest
from harness import Cluster
from harness.steps import read, run


@pytest.mark.bug(1190)
@pytest.mark.parametrize(
    "body",
    [
        'step(d, e), !banned(json_keys(e, ""))',
        'step(d, e), !doc(t, json_keys(e, ""))',
        'step(d, e), !banned(json_keys(d, "")), !banned(json_keys(e, ""))',
        'step(_, e), !banned(json_keys(d, "")), !banned(json_keys(e, ""))',
    ],
)
def test_the_view_is_explained(body):
    files = {
        "s.dl": ".decl doc(t: symbol, d: symbol) .decl step(d: symbol, e: symbol) .decl banned(key: symbol)",
        "p.dl": f""".input doc, step, banned .decl w(t: symbol, d: symbol) .output w
            w(t, d) :- doc(t, d). w(t, e) :- w(t, d), {body}.""",
        "network.toml": """sources.s.schema = "s.dl"
            programs.p = { rules = ["s.dl", "p.dl"], inputs = "s.*" }
            views.step = { from = "s.step", public = true }
            views.banned = { from = "s.banned", public = true }
            views.w = { from = "p.w", tenant_column = "t", explain = true }""",
    }
    first, good, bad = "{}", '{"a":1}', '{"x":1}'
    with Cluster(files, "--replicas", 1) as cluster:
        cluster.register("t", "q", ".decl a(d: symbol) .output a a(d) :- w(_, d).")
        rows = {"doc": [["t", first], ["u", '{"secret":1}']], "step": [[first, good], [good, bad]], "banned": [["x"]]}
        answer = read(cluster, cluster.write("s", insert=rows))[1]["rows"]
        assert sorted(answer) == sorted([[first], [good], *([[bad]] if "!doc" in body else [])])
        why = run(cluster, "why", "q", json.dumps(good), "--tenant", "t")
        assert "step(" in why and "secret" not in why
