"""No `progress` of an earlier cut follows a notice that a watch waits, as any event ends that wait."""

import time

import pytest
from harness import Cluster, events

FILES = {
    "s.dl": ".decl kv(t: symbol, k: number, v: number)\n",
    "p.dl": ".decl kv(t: symbol, k: number, v: number)\n.decl tot(t: symbol, n: number)\n.input kv\n.output tot\n"
    "tot(t, n) :- kv(t, _, _), n = sum v : { kv(t, _, v) }.\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.kv = "s.kv"\n'
    '[views.tot]\nfrom = "p.tot"\ntenant_column = "t"\n',
}


@pytest.mark.bug(430)
@pytest.mark.parametrize(
    "path",
    ["/v1/watch?queries=q&notices=true", "/v1/subscriptions/u/events?notices=true"],
    ids=["watch", "subscription"],
)
@pytest.mark.parametrize("case", ["trigger", "trigger_resumed", "control"])
def test_a_watch_that_waits_says_so(case: str, path: str) -> None:
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(n: number)\n.output q\nq(n) :- tot(_, n).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/u", {"queries": ["q"]})
        stream = events(cluster.open("tenant:t", "GET", path))
        cursor = next(cursor for _, cursor, _ in stream if cursor)
        position = cluster.write("s", insert={"kv": [["other", 1, 1]]})
        cluster.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
        cluster.write("s", insert={"kv": [["t", 1, 2**62], ["t", 2, 2**62]]})
        if case != "trigger":
            next(kind for kind, _, _ in stream if kind == "waiting")
            if case == "control":
                cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?stale=ok")["cursor"]
            stream = events(cluster.open("tenant:t", "GET", f"{path}&after={cursor}"))
        seen, end = [], time.monotonic() + 10
        for kind, _, data in stream:
            if data:
                seen.append((kind, data.get("cut", data.get("since_cut"))))
            if time.monotonic() > end:
                break
        assert "the tenant t waits" in cluster.cli("status").stdout
        assert seen[-1][0] == "waiting", f"the tenant still waits, but its stream has ended the wait: {seen}"
