"""An acknowledged cursor resumes, also if a tenant is behind there and it is the last cut before another gap.

The operator reads with `partial=ok`, and has a small quota `history`. One tenant is set aside, and then a query fails.
The reader acknowledges its last event, so that cut has two saved answers of different sizes. It resumes once both
causes are gone. The control acknowledges an earlier event.
"""

import itertools
import time

import pytest
from harness import Cluster, events, eventually
from harness.steps import status

FILES = {
    "s.dl": ".decl open, size, big(t: symbol, n: number)",
    "p.dl": """.input open, size .decl exposed(t: symbol, vm: number) .output exposed
        exposed(t, vm) :- open(t, vm).
        exposed(t, -1) :- size(t, n), n * n > 100.""",
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = ["s.dl", "p.dl"], inputs = "s.*" }
        views.exposed = { from = "p.exposed", tenant_column = "t" }
        views.big = { from = "s.big", tenant_column = "t" }
        quotas."" = { rows = 20000, history = "1KiB" }""",
}
HEAD = ".decl q(t: symbol, n: number) .output q "
OVERFLOW, TOO_MANY = {"size": [["t1", 2**62]]}, {"big": [["t2", 30000]]}
EVENTS = "/v1/subscriptions/x/events?partial=ok&progress_ms=10"


@pytest.mark.bug(1100)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_cursor_acknowledged_just_before_a_second_gap_resumes(trigger):
    with Cluster(FILES) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/a", HEAD + "q(t, vm) :- exposed(t, vm).")
        cluster.ok("operator", "PUT", "/v1/queries/b", HEAD + "q(t, i) :- big(t, n), i = range(0, n).")
        cluster.ok("operator", "PUT", "/v1/subscriptions/x", {"queries": ["a", "b"]})
        cluster.write("s", insert={"open": [["t1", 0], ["t2", 0]], "big": [["t1", 1], ["t2", 1]]})
        cluster.write("s", insert=OVERFLOW)
        eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"))
        time.sleep(4)

        ids = []
        with cluster.open("operator", "GET", EVENTS) as response:
            for kind, cursor, _ in events(response):
                if kind == "snapshot":
                    cluster.append("s", insert={"open": [["t2", 1]]})
                    cluster.append("s", insert=TOO_MANY, alone=True)
                if kind == "waiting":
                    break
                ids += [cursor] if cursor else []
        cluster.ok("operator", "POST", "/v1/subscriptions/x/acks", {"cursor": ids[-1 if trigger else -2]})

        numbers = itertools.count(1)
        for _ in range(40):
            cluster.append("s", insert={"open": [["t3", 7919 * next(numbers)] for _ in range(300)]})
            time.sleep(0.2)
        cluster.write("s", delete=OVERFLOW | TOO_MANY)
        eventually(lambda: all(cluster.call("operator", "GET", f"/v1/queries/{q}/answer")[0] == 200 for q in "ab"))

        for _ in range(2):
            with cluster.send("operator", "GET", EVENTS + "&after=acked&replay=true") as response:
                if response.status == 200:
                    assert next(kind for kind, cursor, _ in events(response) if cursor) in ("snapshot", "diff")
                    return
                refusal = response.status, response.read()
        pytest.fail(f"{refusal}, and the problems are {status(cluster)['problems']}")
