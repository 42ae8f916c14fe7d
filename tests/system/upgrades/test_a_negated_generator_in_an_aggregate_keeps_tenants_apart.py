"""A program that kept tenants apart in 0.8.0 still does, so its cluster opens after the upgrade.

A program counts the required settings, from a public list, that no tag of a machine provides: `n = count : {
required(k), !provides(t, json_keys(d, "/Tags"), k) }`. Its view has `explain = true`. Run it with 0.8.0, stop it,
and start the new build. The control has `id` in place of the generator.
"""

import os

import pytest
from harness import BINARY, Cluster, wait_for

EARLIER = os.environ.get("EARLIER_BINARY", "")
pytestmark = pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
QUERY = ".decl q(id: symbol, n: number) .output q q(id, n) :- o(_, id, n)."
ROWS = {
    "vm": [[tenant, "web", '{"Tags":{"Owner":"ann"}}'] for tenant in "tu"],
    "required": [["owner"], ["cost"]],
    "provides": [[tenant, key, "owner"] for tenant in "tu" for key in ("Owner", "web")],
}


def files(trigger, explain):
    key = 'json_keys(d, "/Tags")' if trigger else "id"
    return {
        "s.dl": ".decl vm(t: symbol, id: symbol, d: symbol) .decl required(k: symbol)\n"
        ".decl provides(t: symbol, key: symbol, k: symbol) .decl size(t: symbol, id: symbol, n: number)\n",
        "p.dl": ".input vm, required, provides, size .decl o(t: symbol, id: symbol, n: number) .output o\n"
        f'o(t, id, n) :- vm(t, id, d), d != "", n = count : {{ required(k), !provides(t, {key}, k) }}.\n'
        "o(t, id, 2 * n) :- size(t, id, n).\n",
        "network.toml": "sources.s.schema = 's.dl'\nprograms.p = { rules = ['s.dl', 'p.dl'], inputs = 's.*' }\n"
        "views.required = { from = 's.required', public = true }\n"
        f"views.o = {{ from = 'p.o', tenant_column = 't', explain = {str(explain).lower()} }}\n",
    }


@pytest.mark.bug(1190)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_the_cluster_opens(trigger):
    with Cluster(files(trigger, explain=True), binary=EARLIER) as cluster:
        cluster.write("s", insert=ROWS)
        cluster.register("t", "q", QUERY)
        assert cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["rows"] == [["web", 1]]
        cluster.stop()
        cluster.binary = BINARY
        cluster.launch()
        wait_for(lambda: cluster.ups[1].poll() is not None or cluster.once(None, "GET", "/readyz")[0] == 200, 60)
        assert cluster.ups[1].poll() is None, "`up` has ended: " + cluster.log().rpartition("error: ")[2][:120]
        assert cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["rows"] == [["web", 1]]
