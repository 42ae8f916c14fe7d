"""A reader with `partial=ok` resumes though a query that its subscription once had has failed."""

import time

import pytest
from harness import Cluster, events

FILES = {
    "s.dl": ".decl e, f(t: symbol, k: number)\n",
    "p.dl": ".decl e, o(t: symbol, k: number)\n.input e\n.output o\no(t, k * k) :- e(t, k).\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.e = "s.e"\n'
    '[views.v]\nfrom = "p.o"\ntenant_column = "t"\n[views.f]\nfrom = "s.f"\ntenant_column = "t"\n',
}
RULES = ".decl q(t: symbol, k: number)\n.output q\nq(t, k) :- v(t, k).\n"
PATH = "/v1/subscriptions/u"


@pytest.mark.bug(394)
@pytest.mark.parametrize("case", ["trigger", "control"])
def test_a_partial_cursor_resumes_though_a_former_query_has_failed(case: str) -> None:
    with Cluster(FILES) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/a", RULES)
        cluster.write("s", insert={"e": [["t1", 1], ["t2", 2]]})
        cluster.ok("operator", "PUT", PATH, {"queries": ["a"]})
        stream = events(response := cluster.open("operator", "GET", f"{PATH}/events?partial=ok"))
        next(cursor for _, cursor, _ in stream if cursor)
        cluster.write("s", insert={"e": [["t2", 2**40]]})
        cursor = next(cursor for _, cursor, data in stream if cursor and "behind" in data)
        cluster.ok("operator", "POST", f"{PATH}/acks", {"cursor": cursor})
        response.close()

        cluster.ok("operator", "PUT", "/v1/queries/x", RULES + "q(t, k * k) :- f(t, k).")
        for queries in ["a", "x"], ["a"]:
            cluster.ok("operator", "PUT", PATH, {"queries": queries})
            time.sleep(0.4)
        position = cluster.write("s", delete={"e": [["t2", 2**40]]})
        cluster.ok("operator", "GET", f"/v1/queries/x/answer?at_least=s:{position}")
        time.sleep(1)
        position = cluster.write("s", insert={"f": [["t1", 2**40 if case == "trigger" else 5]], "e": [["t1", 3]]})
        time.sleep(1)

        seen, end = [], time.monotonic() + 20
        while time.monotonic() < end:
            response = cluster.open("operator", "GET", f"{PATH}/events?partial=ok&after=acked")
            seen.append(response.status)
            for kind, cursor, data in events(response):
                seen.append(kind)
                if cursor and data["positions"]["s"] == position:
                    return
                if time.monotonic() > end:
                    break
            time.sleep(0.2)
        pytest.fail(f"the reader never gets the last write: {len(seen)} responses and events, all of {set(seen)}")
