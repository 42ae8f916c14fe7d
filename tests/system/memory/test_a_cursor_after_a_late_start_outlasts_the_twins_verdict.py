"""A cursor that an evaluator has served after a late start stays valid when its twin comes to the cuts passed over.

A storm of the tenant `big` is too much for an evaluator's 512 MiB, and is undone. Its twin has more memory, but is
paused meanwhile. In those cuts the query of the tenant `t` also exceeds `rows`, for one cut. (Its program is paused
until the late start, so that the first copy does not get that far before it aborts.) The first copy starts late and
serves `t`, which gets a diff and acknowledges it. The twin goes on, and `t` resumes from `acked`. In the control the
query of `t` stays within its quota.
"""

import resource
import signal
import time

import pytest
from harness import Cluster, events, eventually
from harness.faults import limit
from harness.steps import is_served, read

PROGRAMS = range(12)
REACH = """.decl open(t: symbol, n: number) .input open .decl reach(t: symbol, a: number, b: number, p: number)
    .output reach reach(t, i / 1000, i %% 1000, %d) :- open(t, n), i = range(0, n)."""
PROGRAM = """programs.pN = { rules = "pN.dl", inputs = "s.*", tenant_turn = "10m" }
    views.reachN = { from = "pN.reach", tenant_column = "t" }
"""
FILES = {
    "s.dl": ".decl open, e(t: symbol, n: number)",
    "copy.dl": ".decl e, o(t: symbol, n: number) .input e .output o o(t, n) :- e(t, n).",
    "network.toml": """sources.s.schema = "s.dl"
        programs.copy = { rules = "copy.dl", inputs = "s.*" }
        views.o = { from = "copy.o", tenant_column = "t" }
        quotas.t.rows = 1000
        """
    + "".join(PROGRAM.replace("N", str(n)) for n in PROGRAMS),
} | {f"p{n}.dl": REACH % n for n in PROGRAMS}
BIG = ".decl q(p: number) .output q " + "".join(f"q(p) :- reach{n}(_, 0, 0, p). " for n in PROGRAMS)


@pytest.mark.slow
@pytest.mark.bug(1202)
@pytest.mark.timeout(300)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_cursor_after_a_late_start_outlasts_the_twins_verdict(trigger, monkeypatch):
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    with limit(Cluster(FILES, "--shards", 1), "-S -d", 512 * 1024) as cluster:
        cluster.register("big", "q", BIG)
        cluster.register("t", "q", ".decl q(x: number) .output q q(i) :- o(_, n), i = range(0, n).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}))
        resource.prlimit(cluster.node("query-0-1")["pid"], resource.RLIMIT_DATA, (4 << 30, resource.RLIM_INFINITY))
        copies = [node["name"] for node in cluster.nodes("program") if node["program"] == "copy"]
        for name in ["query-0-1", *copies]:
            cluster.signal(name, signal.SIGSTOP)

        storm = {"open": [["big", 1_500_000]], "e": [["t", 2000 if trigger else 200]]}
        cluster.write("s", insert=storm)
        eventually(lambda: "a node has ended" in cluster.log(), 60)
        cluster.write("s", delete=storm)
        eventually(lambda: "starts at the latest cut" in cluster.log(), 90)
        for name in copies:
            cluster.signal(name, signal.SIGCONT)

        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 2]]}))
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=q") as response:
            cluster.write("s", insert={"e": [["t", 3]]})
            cursor = next(cursor for _, cursor, it in events(response) if cursor and [2] in inserted(it))
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})

        cluster.signal("query-0-1", signal.SIGCONT)
        position, deadline = cluster.write("s", insert={"e": [["t", 4]]}), time.monotonic() + 20
        while time.monotonic() < deadline and read(cluster, position)[0] == 200:
            time.sleep(0.1)
        eventually(lambda: is_served(cluster, position), 60)
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=q&after=acked&replay=false") as response:
            assert response.status == 200, f"the acknowledged cursor gets {response.status}: {response.read()}"


def inserted(event):
    return event["changes"].get("q", {}).get("insert", [])
