"""A late start loses no cursor from before a gap or within one, and no gap makes its evaluators abort again.

Every process may take 300 MiB. A program sets the tenant `cy` aside for an overflow. A storm of the tenant `big` is too
much for the evaluators, and is undone, so they start late. Each control lacks the overflow or the storm.
"""

import time
from contextlib import closing

import pytest
from harness import Cluster, events, eventually
from harness.faults import limit
from harness.steps import await_floor, status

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
BAD, STORM = {"e": [["cy", 2**62]]}, {"open": [["big", 900_000]]}
WATCH = "/v1/watch?queries=q&partial=ok"


@pytest.mark.bug(1492)
@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize("case", ["closed", "open", "control"])
def test_a_gap_within_a_storm_kills_no_late_starter(case, monkeypatch):
    """`cy` is set aside during the storm, and repaired within it ("closed") or after the late start ("open")."""
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    with limit(Cluster(FILES, "--retention", "10s"), "-d", 300 * 1024) as cluster:

        def is_served(name, position):
            target = f"/v1/queries/{name}/answer?at_least=s:{position}"
            return cluster.once("operator", "GET", target, timeout=3)[0] == 200

        def ends():
            return cluster.log().count("a node has ended")

        cluster.ok("operator", "PUT", "/v1/queries/big", BIG)
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(t: symbol, n: number) .output q q(t, n) :- o(t, n).")
        position = cluster.write("s", insert={"e": [["cy", 1], ["bob", 1]]})
        eventually(lambda: is_served("q", position) and is_served("big", position), 60)
        cursor = cluster.ok("operator", "GET", "/v1/queries/q/answer")["cursor"]
        cluster.ok("operator", "POST", "/v1/acks", {"queries": ["q"], "cursor": cursor})

        cluster.write("s", insert=STORM)
        eventually(lambda: ends() >= 2, 90)
        if case != "control":
            cluster.write("s", insert=BAD)
            time.sleep(1)
            cluster.write("s", delete=BAD if case == "closed" else {})
            time.sleep(2)
        position = cluster.write("s", delete=STORM)
        eventually(lambda: is_served("big", position), 120)
        cluster.write("s", delete=BAD)

        # The storm is undone and a copy has started late. Nothing more may be needed.
        goal, counts = status(cluster)["cut"], []
        for _ in range(12):
            time.sleep(5)
            counts.append(ends())
        state = status(cluster)
        try:
            with closing(
                cluster.send("operator", "GET", "/v1/watch?queries=q&after=acked&replay=false", timeout=15)
            ) as watch:
                resumed = watch.status
        except OSError as error:
            resumed = repr(error)
        assert counts[-1] == counts[5] and state["floor"] >= goal and resumed == 200, (
            counts,
            resumed,
            state["floor"],
            goal,
            state["problems"],
        )


@pytest.mark.bug(1493)
@pytest.mark.slow
@pytest.mark.timeout(400)
@pytest.mark.parametrize("case", ["repaired", "waiting", "young", "control"])
def test_an_old_partial_cursor_outlasts_a_late_start(case, monkeypatch):
    """`cy` is behind at an acknowledged cursor. The floor passes that before the storm, or only after it ("young")."""
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    with limit(Cluster(FILES, "--retention", "20s" if case == "young" else "3s"), "-d", 300 * 1024) as cluster:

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
        cluster.write("s", insert={"e": [["cy", 3], ["bob", 3]]}, delete={} if case == "waiting" else BAD)
        time.sleep(2)
        if case != "young":
            await_floor(cluster)

        cluster.write("s", insert=STORM if case != "control" else {})
        for name in ["query-operator-0", "query-operator-1"] if case == "control" else []:
            cluster.signal(name)
        eventually(lambda: cluster.log().count("a node has ended") >= 2, 90)
        position = cluster.write("s", delete=STORM)
        eventually(lambda: is_served("big", position), 120)
        time.sleep(8)
        await_floor(cluster)
        with cluster.open("operator", "GET", f"{WATCH}&after=acked&replay=false") as response:
            assert response.status == 200, f"the acknowledged cursor gets {response.status}: {response.read()}"
            event = next(event for kind, _, event in events(response) if kind != "progress")
            assert ["bob", 3] in event["changes"]["q"]["insert"], event


@pytest.mark.bug(1494)
@pytest.mark.slow
@pytest.mark.timeout(400)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_waiting_reader_outlasts_a_late_start(trigger, monkeypatch):
    """`cy` is set aside for longer than the retention, and comes back with its last cursor after the storm."""
    monkeypatch.setenv("RUST_BACKTRACE", "0")
    with limit(Cluster(FILES, "--retention", "3s", "--shards", 1), "-d", 300 * 1024) as cluster:

        def is_served(tenant, position):
            target = f"/v1/queries/q/answer?at_least=s:{position}"
            return cluster.once(f"tenant:{tenant}", "GET", target, timeout=3)[0] == 200

        cluster.register("big", "q", BIG)
        cluster.register("cy", "q", ".decl q(n: number) .output q q(n) :- o(_, n).")
        position = cluster.write("s", insert={"e": [["cy", 1]]})
        cursor = cluster.ok("tenant:cy", "GET", f"/v1/queries/q/answer?at_least=s:{position}")["cursor"]
        cluster.write("s", insert=BAD)
        time.sleep(2)
        await_floor(cluster)

        cluster.write("s", insert=STORM if trigger else {})
        for name in [] if trigger else ["query-0-0", "query-0-1"]:
            cluster.signal(name)
        eventually(lambda: cluster.log().count("a node has ended") >= 2, 90)
        position = cluster.write("s", delete=STORM)
        eventually(lambda: is_served("big", position), 120)
        time.sleep(8)
        await_floor(cluster)
        with cluster.open("tenant:cy", "GET", f"/v1/watch?queries=q&after={cursor}") as response:
            assert response.status == 200, f"the waiting cursor gets {response.status}: {response.read()}"
            cluster.write("s", insert={"e": [["cy", 2]]}, delete=BAD)
            kind, _, event = next(it for it in events(response) if it[0] != "progress")
            assert kind == "diff" and event["changes"]["q"]["insert"] == [[2]], event
