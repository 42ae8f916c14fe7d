"""A tenant whose facts run away waits alone. Every event is checked against rules that are written again in Python."""

import random
import threading
import time
from contextlib import suppress
from http.client import HTTPException

import pytest
from harness import Cluster, events, eventually

MAX = 2**63 - 1
NETWORK = """sources.s.schema = "s.dl"
programs.far = { rules = "far.dl", inputs.link = "s.link", memory = "64MiB" }
programs.near = { rules = "near.dl", inputs.link = "s.link" }
programs.both = { rules = "both.dl", inputs.far = "far.far", inputs.near = "near.near" }
views.odd = { from = "both.odd", tenant_column = "t" }
"""
LINK = ".decl link(t: symbol, a: number, b: number, cost: number)\n"
FAR = """.input link .decl far(t: symbol, at: number, cost: number) .output far
far(t, 0, %d) :- link(t, _, _, _).
far(t, b, n + c) :- far(t, a, n), link(t, a, b, c).
far(t, -1, 0) :- link(t, -1, _, c), i = range(0, c), i band 1 = 2."""
FILES = {
    "network.toml": NETWORK,
    "s.dl": LINK,
    "far.dl": LINK + FAR % 0,
    "near.dl": LINK + ".input link .decl near(t: symbol, at: number) .output near near(t, b) :- link(t, _, b, _).",
    # Either arm without the other shows as wrong rows.
    "both.dl": """.decl far, odd(t: symbol, at: number, cost: number) .decl near(t: symbol, at: number)
        .input far, near .output odd
        odd(t, b, n) :- far(t, b, n), near(t, b).
        odd(t, b, -1) :- near(t, b), !far(t, b, _).""",
}
QUERY = ".decl a(t: symbol, at: number, cost: number) .output a a(t, b, n) :- odd(t, b, n)."
RUNAWAYS = {"memory": [[0, 0, 1]], "work": [[-1, 0, MAX]], "overflow": [[0, 8, MAX], [8, 9, 1]]}


def expected(links, tenant, start):
    """The answer, or None if the tenant's rows run away."""
    own = [list(link[1:]) for link in links if link[0] == tenant]
    if any(rows[0] in own for rows in RUNAWAYS.values()):
        return None
    far = {(0, start)}
    for a, b, cost in sorted(own):
        far |= {(b, n + cost) for at, n in far if at == a}
    near = {b for _, b, _ in own}
    return {(tenant, b, n) for b, n in far if b in near} | {(tenant, b, -1) for b in near - {b for b, _ in far}}


class Log:
    """The one writer, and the source's rows at each position."""

    def __init__(self, cluster):
        self.cluster, self.states = cluster, [frozenset()]

    def toggle(self, tenant, rows):
        rows, last = {(tenant, *row) for row in rows}, self.states[-1]
        self.states.append(last ^ rows)
        changes = {"insert": {"link": list(rows - last)}, "delete": {"link": list(rows & last)}}
        assert self.cluster.write("s", producer="log", seq=self.position, **changes) == self.position

    @property
    def position(self):
        return len(self.states) - 1


class Subscriber(threading.Thread):
    """Records a tenant's events, and resumes from its cursor."""

    def __init__(self, cluster, tenant, after=None, at_least=0):
        super().__init__(daemon=True)
        self.cluster, self.tenant, self.cursor, self.events, self.notices = cluster, tenant, after, [], []
        self.at_least = at_least
        self.start()
        eventually(lambda: self.events)

    def run(self):
        while self.cluster.ups:
            target = "/v1/watch?queries=q&notices=true&progress_ms=50" + (
                f"&after={self.cursor}" if self.cursor else f"&at_least=s:{self.at_least}"
            )
            with suppress(OSError, HTTPException, IndexError):
                for kind, cursor, data in events(self.cluster.open(f"tenant:{self.tenant}", "GET", target)):
                    if cursor:
                        self.cursor = cursor
                        self.events.append((kind, cursor, data))
                    elif kind == "waiting":
                        self.notices.append(data)
            time.sleep(0.1)

    def reach(self, log):
        eventually(lambda: self.events[-1][2]["positions"]["s"] >= log.position, 120)

    def diffs(self):
        rows = lambda change: {sign: sorted(rows) for sign, rows in change.items()}  # noqa: E731
        diffs = [data for kind, _, data in self.events if kind == "diff"]
        return [(it["cut"], it.get("merged", False), rows(it["changes"].get("q", {}))) for it in diffs]

    def merges(self):
        return sum(is_merged for _, is_merged, _ in self.diffs())

    def check(self, log):
        held = set()
        for _, _, data in list(self.events):
            change = data["changes"].get("q", {})
            inserts, deletes = ({tuple(row) for row in change.get(sign, [])} for sign in ("insert", "delete"))
            assert deletes <= held and not inserts & held, data
            held = held - deletes | inserts
            assert held == expected(log.states[data["positions"]["s"]], self.tenant, 1 - data["revision"]), data


def begin(cluster, *tenants):
    log = Log(cluster)
    for tenant in tenants:
        cluster.register(tenant, "q", QUERY)
        log.toggle(tenant, [[0, 1, 5], [1, 2, 5], [6, 7, 1]])
    return log, [Subscriber(cluster, tenant, at_least=log.position) for tenant in tenants]


def waiting(cluster):
    programs = cluster.ok("operator", "GET", "/v1/status")["programs"]
    assert not any("failure" in program for program in programs)
    return {(program["name"], it["tenant"]): it for program in programs for it in program.get("waiting_tenants", [])}


@pytest.mark.parametrize("runaway", RUNAWAYS)
def test_a_tenant_waits_alone_and_resumes_with_one_exact_diff(runaway):
    with Cluster(FILES) as cluster:
        log, (big, small) = begin(cluster, "big", "small")
        log.toggle("big", RUNAWAYS[runaway])
        log.toggle("big", [[2, 3, 1]])
        log.toggle("small", [[2, 6, 1]])
        small.reach(log)
        [(named, gap)] = waiting(cluster).items()
        assert named == ("far", "big") and "the tenant big waits for the program far" in cluster.cli("status").stdout
        assert eventually(lambda: big.notices)[0]["since_cut"] == gap["cut"]
        assert cluster.call("tenant:small", "POST", "/v1/queries/q/why", {"row": ["small", 1, 5]})[0] == 200
        for who in ("tenant:big", "operator"):
            assert cluster.once(who, "POST", "/v1/ask", {"rules": QUERY})[0] >= 400

        log.toggle("big", RUNAWAYS[runaway])
        big.reach(log)
        assert (len(big.diffs()), big.merges(), small.merges(), small.notices) == (1, 1, 0, [])
        assert not waiting(cluster)
        for subscriber in (big, small):
            subscriber.check(log)


@pytest.mark.parametrize(("turn", "merges"), [("0s", 1), ("1h", 0)])
def test_a_long_storm_needs_no_help_and_may_be_given_a_longer_turn(turn, merges):
    with Cluster(
        FILES | {"network.toml": NETWORK.replace("memory", f'tenant_turn = "{turn}", memory')}, "--replicas", 1
    ) as cluster:
        log, (big,) = begin(cluster, "big")
        log.toggle("big", [[-1, 0, 20_000_000], [2, 3, 1]])
        big.reach(log)
        big.check(log)
        assert (len(big.diffs()), big.merges()) == (1, merges)


def test_a_worker_that_is_past_the_failure_need_not_restart():
    with Cluster(FILES | {"network.toml": NETWORK.replace("memory", "workers = 3, memory")}) as cluster:
        log, (big, small) = begin(cluster, "big", "small")
        for turn in range(20):
            log.toggle("big", RUNAWAYS["overflow"])
            for _ in range(10):
                log.toggle("small", [[2, 6, 1]])
            (big if turn % 2 else small).reach(log)
        for subscriber in (big, small):
            subscriber.check(log)
        assert small.merges() == 0 and "other gaps" not in cluster.log()


def test_gaps_are_the_same_for_every_reader_under_faults_and_revisions():
    rng, tenants = random.Random(), ["ann", "big", "bold"]
    with Cluster(FILES) as cluster:
        log, subscribers = begin(cluster, *tenants)
        for turn in range(1, 4):
            runaways = {"big": RUNAWAYS["memory"], "bold": RUNAWAYS["overflow"] + [[9, 10, 9]]}
            for step in range(12):
                if step in (1, 2, 8, 10):
                    tenant = "big" if step in (1, 8) else "bold"
                    log.toggle(tenant, runaways[tenant])
                if step == 5:
                    subscribers[0].reach(log)
                    cluster.define({"far.dl": LINK + FAR % -turn})
                    applied = cluster.cli("apply", cluster.folder / "network.toml")
                    assert applied.returncode == 0, applied.stderr
                if step % 4 == turn:
                    with suppress(ProcessLookupError, KeyError, TypeError):
                        cluster.signal(rng.choice(cluster.nodes("program") + cluster.nodes("query"))["name"])
                log.toggle(rng.choice(tenants), [[*sorted(rng.sample(range(8), 2)), rng.randrange(3)]])
            for subscriber in subscribers:
                subscriber.reach(log)
        cluster.crash()
        cluster.start()
        for subscriber in subscribers:
            subscriber.check(log)
            assert subscriber.merges() == (0 if subscriber.tenant == "ann" else 3)
            again = Subscriber(cluster, subscriber.tenant, after=subscriber.events[0][1])
            again.reach(log)
            assert again.diffs() == subscriber.diffs()


def test_a_program_that_mixes_tenants_is_named_and_waits_with_any():
    rule = "all(n) :- n = count : { far(_, _, _) }."
    counting = {
        "network.toml": NETWORK + 'programs.all = { rules = "all.dl", inputs.far = "far.far" }\n'
        'views.all = { from = "all.all", public = true }',
        "all.dl": f".decl far(t: symbol, at: number, cost: number) .decl all(n: number) .input far .output all\n{rule}",
    }
    with Cluster(FILES) as cluster:
        log, network = Log(cluster), cluster.folder / "network.toml"
        assert "note" not in cluster.cli("check", network).stdout
        cluster.define(counting)
        assert f"`all` does not keep tenants apart\n --> all.dl:2\n  | {rule}" in cluster.cli("check", network).stdout
        log.toggle("big", RUNAWAYS["overflow"])
        eventually(lambda: waiting(cluster))
        assert "would stop all tenants" in cluster.cli("apply", network).stderr
        log.toggle("big", RUNAWAYS["overflow"])
        eventually(lambda: not waiting(cluster))
        assert cluster.cli("apply", network).returncode == 0

        cluster.register("small", "q", ".decl a(n: number) .output a a(n) :- all(n).")
        small = Subscriber(cluster, "small")
        log.toggle("big", RUNAWAYS["overflow"])
        log.toggle("small", [[0, 1, 1]])
        assert "big" not in eventually(lambda: small.notices)[0]["detail"]
        log.toggle("big", [[8, 9, 1]])
        small.reach(log)
        assert [diff[1:] for diff in small.diffs()] == [(True, {"insert": [[4]], "delete": [[0]]})]
