"""With `partial=ok` the operator goes on while tenants wait. Every event is checked against the rules in Python."""

import json
import shutil
import threading
import time
from contextlib import closing, suppress
from http.client import HTTPException

import cutwater
import pytest
from harness import Cluster, Postgres, events, eventually, wait_for
from harness.command import start
from harness.steps import await_floor, run
from harness.typescript import node as run_typescript

MAX = 2**63 - 1
PORT = ".decl port(t: symbol, n: number)\n"
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.next = { rules = "next.dl", inputs.port = "s.port" }
        views.next = { from = "next.next", tenant_column = "t" }
        views.port = { from = "s.port", tenant_column = "t" }
        views.hidden = { from = "next.next" }""",
    "s.dl": PORT,
    "next.dl": PORT + ".input port .decl next(t: symbol, n: number) .output next next(t, n + 1) :- port(t, n).",
}
HEAD = ".decl a(n: number, t: symbol) .output a\n"
QUERIES = {
    # Over one of its views without the other, it overflows and so fails for good.
    "ends": HEAD + f"a(n, t) :- next(t, n), !port(t, n). a({MAX} + strlen(t), t) :- port(t, _), !next(t, _).",
    # This one does not depend on the program, and its rows must stay all the same.
    "ports": HEAD + "a(n, t) :- port(t, n).",
}
ODD = 'a "big"\none'
WATCH = "/v1/watch?queries=ends,ports&notices=true&progress_ms=50"


class Log:
    """The one writer, and the source's rows at each position."""

    def __init__(self, cluster):
        self.cluster, self.states = cluster, [frozenset()]
        for name, rules in QUERIES.items():
            cluster.ok("operator", "PUT", f"/v1/queries/{name}", rules)
        for tenant in "big", "small", ODD:
            self.toggle(tenant, 1, 2, 5)

    def toggle(self, tenant, *numbers):
        rows, last = {(tenant, n) for n in numbers}, self.states[-1]
        self.states.append(last ^ rows)
        changes = {"insert": {"port": list(rows - last)}, "delete": {"port": list(rows & last)}}
        assert self.cluster.write("s", producer="log", seq=self.position, **changes) == self.position

    @property
    def position(self):
        return len(self.states) - 1

    def answers(self, at):
        """Those of an event or an answer: each tenant's rows at that tenant's position."""
        rows = set()
        for tenant in "big", "small", ODD:
            position = at.get("behind", {}).get(tenant, at)["positions"]["s"]
            rows |= {(n, t) for t, n in self.states[position] if t == tenant}
        assert all(n < MAX for n, _ in rows), at
        return {"ends": {(n + 1, t) for n, t in rows} - rows, "ports": rows}


class Reader(threading.Thread):
    """Records the operator's events after those that it is given, and resumes from its cursor at any gateway."""

    def __init__(self, log, target=WATCH + "&partial=ok", after=()):
        super().__init__(daemon=True)
        self.log, self.events, self.notices = log, list(after), []
        self.target = f"{target}&at_least=s:{log.position}"
        self.start()

    def run(self):
        while self.log.cluster.ups:
            target = self.target + (f"&after={self.events[-1]['cursor']}" if self.events else "")
            with suppress(OSError, HTTPException, IndexError):
                for kind, cursor, data in events(self.log.cluster.open("operator", "GET", target)):
                    if cursor:
                        self.events.append(data | {"event": kind, "cursor": cursor})
                    elif kind == "waiting":
                        self.notices.append(data)
            time.sleep(0.1)

    def reach(self, *behind):
        """Waits for the last write, with just these tenants behind. Checks all events, and gives the last."""
        has = lambda it: (it["positions"]["s"], set(it.get("behind", ()))) == (self.log.position, set(behind))  # noqa: E731
        assert wait_for(lambda: self.events and has(self.events[-1]), 120), (self.events[-1:], self.notices)
        held = {name: set() for name in QUERIES}
        for event in list(self.events):
            for name, change in event["changes"].items():
                inserts, deletes = ({*map(tuple, change[sign])} for sign in ("insert", "delete"))
                assert deletes <= held[name] and not inserts & held[name], event
                held[name] = held[name] - deletes | inserts
            assert held == self.log.answers(event), event
        return event

    def diffs(self):
        def rows(event):
            return {(name, sign): sorted(it[sign]) for name, it in event["changes"].items() for sign in it}

        return [event | {"changes": rows(event)} for event in self.events if event["event"] == "diff"]


def first_event(cluster, target):
    with closing(cluster.open("operator", "GET", target)) as response:
        assert response.status == 200, response.read()
        return next(data for _, _, data in events(response) if data)


def refusal(cluster, target):
    status, problem = cluster.call("operator", "GET", target)
    return status, problem["code"], problem["detail"]


def test_the_others_go_on_and_each_waiting_tenant_catches_up_in_one_diff():
    with Cluster(FILES) as cluster:
        log = Log(cluster)
        reader, whole = Reader(log), Reader(log, WATCH)
        reader.reach(), whole.reach()
        for waiting in ["big"], ["big", ODD]:
            log.toggle(waiting[-1], MAX)
            for tenant in "big", ODD, "small":
                log.toggle(tenant, 5, 10 * len(waiting))
                # Or two of these writes could share a cut, and so a diff.
                middle = reader.reach(*waiting)
        assert eventually(lambda: whole.notices) and not whole.diffs()
        latecomer = Reader(log)
        assert latecomer.reach("big", ODD)["behind"] == middle["behind"]
        answer = cluster.ok("operator", "GET", "/v1/queries/ends/answer?partial=ok")
        assert (answer["behind"], {*map(tuple, answer["rows"])}) == (middle["behind"], log.answers(answer)["ends"])

        cluster.ok("operator", "POST", "/v1/acks", {"queries": list(QUERIES), "cursor": middle["cursor"]})
        assert first_event(cluster, WATCH + "&partial=ok&after=acked")["behind"] == middle["behind"]
        for other in WATCH, "/v1/watch?queries=ports", "/v1/watch?queries=ports&partial=ok":
            for after in middle["cursor"], "acked":
                assert refusal(cluster, f"{other}&after={after}")[:2] == (410, "cursor_gone")
        of_ports = cluster.ok("operator", "GET", "/v1/queries/ports/answer")["cursor"]
        assert refusal(cluster, f"{WATCH}&partial=ok&after={of_ports}")[:2] == (410, "cursor_gone")

        for node in cluster.nodes("query"):
            cluster.signal(node["name"])
        log.toggle("big", MAX)
        reader.reach(ODD)
        log.toggle(ODD, MAX)
        replay = Reader(log, after=reader.events[:1])
        for each in reader, whole, latecomer, replay:
            each.reach()
        assert [diff.get("merged", False) for diff in reader.diffs()] == [False, False, False, True, True]
        assert (replay.diffs(), reader.notices, len(whole.diffs())) == (reader.diffs(), [], 1)


def test_a_wait_outlasts_the_retention_and_the_disks_of_all_evaluators_and_gateways():
    with Cluster(FILES, "--retention", "1s") as cluster:
        log = Log(cluster)
        for tenant in "big", ODD:
            log.toggle(tenant, MAX, 5, 7)
            log.toggle("small", 9)
        early = Reader(log)
        acked = early.reach("big", ODD)
        cluster.ok("operator", "POST", "/v1/acks", {"queries": list(QUERIES), "cursor": acked["cursor"]})
        log.toggle("small", 11)
        await_floor(cluster)
        folders = [node["dir"] for node in cluster.nodes() if node["role"] != "log"]
        cluster.stop()
        for folder in folders:
            shutil.rmtree(folder)
        cluster.start()
        reader = Reader(log)
        assert reader.reach("big", ODD)["behind"] == acked["behind"]
        log.toggle(ODD, MAX)
        reader.reach("big")
        await_floor(cluster)
        log.toggle("big", MAX)
        reader.reach()
        assert len(reader.diffs()) == 2

        for _ in "the gap's end", "what follows from that":
            await_floor(cluster)
        late = Reader(log, after=early.events[: early.events.index(acked) + 1])
        late.reach()
        assert [diff["merged"] for diff in late.diffs()] == [True]


def test_a_query_that_cannot_go_on_says_why():
    with Cluster(FILES) as cluster:
        log, rule = Log(cluster), "a(n, t) :- next(t, n), port(_, n)."
        cluster.ok("operator", "PUT", "/v1/queries/shared", HEAD + "a(0, t) :- port(t, _).\n" + rule)
        cluster.ok("operator", "PUT", "/v1/queries/hidden", HEAD + "a(n, t) :- hidden(t, n).")
        for name, why in ("shared", f"line 3, `{rule}`"), ("hidden", "view `hidden`, whose `tenant_column`"):
            for target in f"/v1/watch?queries=ends,{name}&partial=ok", f"/v1/queries/{name}/answer?partial=ok":
                status, code, detail = refusal(cluster, target)
                assert (status, code) == (409, "mixes_tenants") and f"query `{name}`" in detail and why in detail
        assert refusal(cluster, WATCH + "&partial=yes")[0] == 400

        cluster.ok("operator", "PUT", "/v1/subscriptions/s", {"queries": ["ends", "shared"]})
        cluster.ok("operator", "PUT", "/v1/subscriptions/grows", {"queries": ["ports"]})
        cluster.register("big", "ends", QUERIES["ends"])
        log.toggle("big", MAX)
        assert (
            rule in first_event(cluster, f"/v1/subscriptions/s/events?partial=ok&at_least=s:{log.position}")["detail"]
        )
        cluster.ok("operator", "PUT", "/v1/queries/young", QUERIES["ends"])
        notice = first_event(cluster, "/v1/watch?queries=ends,young&partial=ok&notices=true")
        assert "`young` has no answer from before" in notice["detail"]
        with closing(cluster.open("operator", "GET", "/v1/subscriptions/grows/events?partial=ok")) as response:
            stream = events(response)
            assert "behind" not in next(data for _, _, data in stream if data)
            cluster.ok("operator", "PUT", "/v1/subscriptions/grows", {"queries": ["ports", "ends"]})
            assert "`ends` was added" in next(data for kind, _, data in stream if data and kind != "progress")["detail"]
        own = events(cluster.open("tenant:big", "GET", "/v1/watch?queries=ends&partial=ok&notices=true"))
        assert next(kind for kind, _, data in own if data) == "waiting"


def test_a_subscription_has_every_diff_before_a_query_fails_within_a_wait():
    with Cluster(FILES) as cluster:
        log, target = Log(cluster), "/v1/subscriptions/s/events?partial=ok&progress_ms=50"
        cluster.ok("operator", "DELETE", "/v1/queries/ends")
        cluster.ok("operator", "PUT", "/v1/queries/ends", QUERIES["ends"] + "a(n * n, t) :- next(t, n), n > 99.")
        cluster.ok("operator", "PUT", "/v1/subscriptions/s", {"queries": list(QUERIES)})
        reader = Reader(log, target)
        reader.reach()
        log.toggle("big", MAX, 5)
        log.toggle("small", 7)
        reader.reach("big")
        log.toggle("small", 2**40)
        assert eventually(lambda: reader.notices)[0]["code"] == "query_failed"
        for node in cluster.nodes("query"):
            cluster.signal(node["name"])
        replay = Reader(log, target, after=reader.events[:1])
        assert eventually(lambda: replay.notices)[0]["code"] == "query_failed"
        assert replay.diffs() == reader.diffs() != []


@pytest.mark.bug(287)
def test_a_query_that_fails_while_a_tenant_waits_takes_no_earlier_diff_from_a_replay():
    with Cluster(FILES) as cluster:
        log = Log(cluster)
        cluster.ok("operator", "PUT", "/v1/subscriptions/s", {"queries": "*"})
        cursor = cluster.ok("operator", "GET", f"/v1/queries/ends/answer?at_least=s:{log.position}")["cursor"]
        rules = f"a(n, t) :- port(t, n), !next(t, n). a({MAX} + strlen(t), t) :- next(t, 100)."
        cluster.ok("operator", "PUT", "/v1/queries/late", HEAD + rules)
        cluster.ok("operator", "GET", "/v1/queries/late/answer")  # So its first cut is not that of the next write.
        for change in ("big", 7), ("big", MAX), ("small", 9):
            log.toggle(*change)
            cluster.ok("operator", "GET", f"/v1/queries/late/answer?partial=ok&at_least=s:{log.position}")
        log.toggle("small", 99)
        eventually(lambda: cluster.call("operator", "GET", "/v1/queries/late/answer?partial=ok")[0] == 409)

        def inserts(parameters):
            target = f"/v1/subscriptions/s/events?after={cursor}{parameters}"
            for kind, _, data in events(cluster.open("operator", "GET", target)):
                if kind == "diff":
                    yield sorted(data["changes"]["late"]["insert"])
                elif kind == "waiting":
                    return

        whole = [sorted([n, tenant] for n in (1, 5) for tenant in ("big", "small", ODD)), [[7, "big"]]]
        assert list(inserts("")) == whole
        assert list(inserts("&partial=ok")) == [*whole, [[9, "small"]]]


def test_the_clients_and_a_sink_say_who_is_behind():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        log, url, token = Log(cluster), cluster.urls()[0], cluster.token("operator")
        cluster.ok("operator", "PUT", "/v1/subscriptions/s", {"queries": list(QUERIES)})
        log.toggle("big", MAX, 5)
        last = Reader(log).reach("big")
        behind = last["behind"]

        commands = ["answer", "ends", "--json"], ["watch", "ends", "--json"], ["subscription", "read", "s"]
        for words in commands:
            count = ["--count", 1] * (words[0] != "answer")
            assert json.loads(run(cluster, *words, *count, "--partial"))["behind"] == behind
        assert f"behind: big at cut {behind['big']['cut']}" in run(cluster, "watch", "ends", "--count", 1, "--partial")
        with cutwater.Client(url, token) as client:
            told = [client.answer("ends", partial=True), next(client.watch("ends", partial=True))]
            told.append(next(client.subscribe("s", partial=True, acknowledge=False)))
            assert [it.behind for it in told] == [{"big": cutwater.Behind(**behind["big"])}] * 3
        script = """const client = new cutwater.Client(...process.argv.slice(2)), how = { partial: true };
            const told = [await client.answer("ends", how)];
            for (const events of [client.watch("ends", how), client.subscribe("s", { ...how, acknowledge: false })])
                for await (const event of events) { told.push(event); break; }
            console.log(JSON.stringify(told.map((it) => it.behind)));
            await client.close();"""
        assert run_typescript(script, url, token) == [behind] * 3

        def await_tables(behind):
            at = {"positions": {"s": log.position}, "behind": behind}
            sql = "SELECT jsonb_build_object('positions', positions, 'behind', behind) FROM cutwater_sinks"
            eventually(lambda: postgres.sql("SELECT 1 FROM pg_tables WHERE tablename = 'ends'"))
            assert wait_for(lambda: json.loads(postgres.sql(sql)[0][0]) == at), sink.said()
            rows = {
                name: {(int(n), t) for n, t in postgres.sql(f"SELECT n, t FROM {name} WHERE t ~ '^\\w+$'")}
                for name in QUERIES
            }
            assert rows == {name: {row for row in it if row[1] != ODD} for name, it in log.answers(at).items()}

        for number in 20, 30:
            sink = start(cluster, "sink", "postgres", "s", "--database", postgres.url, "--partial")
            log.toggle("small", number)
            await_tables(behind)
            if number == 20:
                acked = eventually(lambda: cluster.ok("operator", "GET", "/v1/subscriptions/s")["acked"])
                sink.process.terminate()
                assert first_event(cluster, f"{WATCH}&partial=ok&after={acked}")["behind"] == behind
                eventually(sink.has_ended)
        log.toggle("big", MAX)
        await_tables({})
        assert "snapshot" not in sink.said()
