"""Within the retention, a cursor with a tenant behind can be acknowledged like any other."""

import pytest
from harness import Cluster, eventually

FILES = {
    "s.dl": ".decl w(t: symbol, x: number)",
    "p.dl": ".decl w, o(t: symbol, x: number) .input w .output o o(t, x * 2) :- w(t, x).",
    "network.toml": """
        sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.w = "s.w" }
        views.o = { from = "p.o", tenant_column = "t" }
        quotas.default.history = "4KiB"
    """,
}


@pytest.mark.slow
@pytest.mark.bug(549)
def test_a_trimmed_partial_cursor_can_be_acknowledged():
    def answer(position):
        return cluster.ok("operator", "GET", f"/v1/queries/q/answer?partial=ok&at_least=s:{position}")

    with Cluster(FILES) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(t: symbol, x: number) .output q q(t, x) :- o(t, x).")
        answer(cluster.write("s", insert={"w": [["bad", 1], ["good", 1]]}))
        partial = answer(cluster.write("s", insert={"w": [["bad", 2**62]]}))
        assert "bad" in partial["behind"]
        for n in range(1, 40):
            rows = [["bad", 2**62], *(["good", n * 10**9 + i**3] for i in range(300))]
            last = answer(cluster.write("s", clear=["w"], insert={"w": rows}))["cut"]
        # The evaluators race to tell the registry what they have trimmed.
        eventually(lambda: answer(1)["cut"] > last + 8)
        outcome = cluster.call("operator", "POST", "/v1/acks", {"queries": ["q"], "cursor": partial["cursor"]})
        assert outcome[0] == 204, str(outcome)
