"""The cursor of a reader with `partial=ok`, at which a tenant is behind, outlasts a late start of the evaluators.

A program sets the tenant `cy` aside for an overflow. The operator's reader goes on with `partial=ok`, and
acknowledges a cursor at which `cy` is behind. A storm is then too much for the 512 MiB of the operator's evaluators,
and is undone, so they start late. `cy` is repaired, and the reader resumes from `acked`. In the control the storm is
small, and the evaluators are killed instead. `cy` may also be repaired before the storm, by a write or by a revision.
"""

import pytest
from harness import Cluster, events, eventually
from harness.faults import limit
from harness.steps import apply

PROGRAMS = range(12)
REACH = """.decl open(t: symbol, n: number) .input open .decl reach(t: symbol, a: number, b: number, p: number)
    .output reach reach(t, i / 1000, i %% 1000, %d) :- open(t, n), i = range(0, n)."""
PROGRAM = """programs.pN = { rules = "pN.dl", inputs = "s.*", tenant_turn = "10m" }
    views.reachN = { from = "pN.reach", tenant_column = "t" }
"""
FILES = {
    "s.dl": ".decl open, e(t: symbol, n: number)",
    "copy.dl": ".decl e, o(t: symbol, n: number) .input e .output o o(t, n) :- e(t, n), n * n > 0.",
    "network.toml": """sources.s.schema = "s.dl"
        programs.copy = { rules = "copy.dl", inputs = "s.*" }
        views.o = { from = "copy.o", tenant_column = "t" }
        """
    + "".join(PROGRAM.replace("N", str(n)) for n in PROGRAMS),
} | {f"p{n}.dl": REACH % n for n in PROGRAMS}
BIG = ".decl q(p: number) .output q " + "".join(f"q(p) :- reach{n}(_, 0, 0, p). " for n in PROGRAMS)
WATCH, BAD = "/v1/watch?queries=q&partial=ok", {"e": [["cy", 2**62]]}


@pytest.mark.slow
@pytest.mark.bug(1204)
@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    ("trigger", "repair"), [(True, "afterwards"), (True, "write"), (True, "revision"), (False, "afterwards")]
)
def test_a_partial_cursor_outlasts_a_late_start(trigger, repair, monkeypatch):
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    with limit(Cluster(FILES), "-d", 512 * 1024) as cluster:

        def is_served(name, position):
            target = f"/v1/queries/{name}/answer?at_least=s:{position}"
            return cluster.once("operator", "GET", target, timeout=3)[0] == 200

        cluster.ok("operator", "PUT", "/v1/queries/big", BIG)
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(t: symbol, n: number) .output q q(t, n) :- o(t, n).")
        position = cluster.write("s", insert={"e": [["cy", 1], ["bob", 1]]})
        with cluster.open("operator", "GET", f"{WATCH}&at_least=s:{position}") as response:
            cluster.write("s", insert=BAD)
            position = cluster.write("s", insert={"e": [["bob", 2]]})
            cursor, event = next((id, it) for _, id, it in events(response) if id and it["positions"]["s"] >= position)
        assert list(event["behind"]) == ["cy"]
        cluster.ok("operator", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})

        position = cluster.write("s", insert={"e": [["cy", 3], ["bob", 3]]}, delete={"e": [["cy", 1]]})
        if repair == "write":
            position = cluster.write("s", delete=BAD)
        elif repair == "revision":
            apply(cluster, {"copy.dl": FILES["copy.dl"].replace("n * n > 0", "n < 9")})
        eventually(lambda: repair == "afterwards" or is_served("q", position), 60)

        storm = {"open": [["big", 1_500_000 if trigger else 1_500]]}
        cluster.write("s", insert=storm)
        for name in [] if trigger else ["query-operator-0", "query-operator-1"]:
            cluster.signal(name)
        eventually(lambda: cluster.log().count("a node has ended") >= 2, 60)
        position = cluster.write("s", delete=storm)
        eventually(lambda: is_served("big", position), 120)
        position = cluster.write("s", delete=BAD)
        eventually(lambda: is_served("q", position), 60)
        with cluster.open("operator", "GET", f"{WATCH}&after=acked&replay=false") as response:
            assert response.status == 200, f"the acknowledged cursor gets {response.status}: {response.read()}"
            rows = {("cy", 1), ("bob", 1), ("bob", 2)}
            for _, id, event in events(response):
                change = event["changes"].get("q", {}) if id else {}
                inserts, deletes = ({tuple(row) for row in change.get(sign, [])} for sign in ("insert", "delete"))
                assert deletes <= rows and not inserts & rows, event
                rows = rows - deletes | inserts
                if id and event["positions"]["s"] >= position and not event.get("behind"):
                    break
        assert rows == {("cy", 3), ("bob", 1), ("bob", 2), ("bob", 3)}
