"""With `partial=ok`, a subscription waits if one of its queries does not say whose each row is.

`exposed` comes from a program, and `waived` from a source. The program sets acme aside, and one transaction then closes
acme's machine and removes its waiver. No reader may have one half of that without the other.
"""

import time

import pytest
from harness import Cluster, events, eventually
from harness.steps import status

FILES = {
    "s.dl": ".decl open, waiver(t: symbol, vm: symbol) .decl size(t: symbol, n: number)",
    "p.dl": """.input open, size .decl exposed(t: symbol, vm: symbol) .output exposed
        exposed(t, vm) :- open(t, vm).
        exposed(t, "too large") :- size(t, n), n * n > 100.""",
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = ["s.dl", "p.dl"], inputs = "s.*" }
        views.exposed = { from = "p.exposed", tenant_column = "t" }
        views.waiver = { from = "s.waiver", tenant_column = "t" }
        views.public_waiver = { from = "s.waiver", public = true }
        views.hidden_waiver = { from = "s.waiver" }""",
}
APART = ".decl a(t: symbol, vm: symbol) .output a a(t, vm) :- %s(t, vm)."
WAIVED = {
    "mixing": ".decl a(vm: symbol) .output a a(vm) :- waiver(_, vm).",
    "public": APART % "public_waiver",
    "hidden": APART % "hidden_waiver",
}
MACHINE, OVERFLOW = {"open": [["acme", "vm-1"]], "waiver": [["acme", "vm-1"]]}, {"size": [["acme", 2**62]]}
EVENTS = "/v1/subscriptions/s/events?partial=ok"


def follow(stream, machines, is_enough):
    """Applies events, after each of which both queries have the same machines."""
    deadline = time.monotonic() + 120
    for kind, cursor, event in stream:
        assert time.monotonic() < deadline, "the event does not come"
        for query in event.get("removed", ()) if cursor else ():
            del machines[query]
        for query, change in event["changes"].items() if cursor else ():
            had = machines.get(query, set()) - {row[-1] for row in change["delete"]}
            machines[query] = had | {row[-1] for row in change["insert"]}
        assert machines.get("waived") in (None, machines.get("exposed")), f"half a transaction: {machines} at {event}"
        if event and is_enough(kind, cursor, event):
            return cursor, event
    raise AssertionError("the stream has ended")


def at(position):
    return lambda _, cursor, event: cursor and event["positions"]["s"] >= position


def waits(kind, _, event):
    return kind == "waiting" and "`waived`" in event["detail"]


@pytest.mark.bug(1002)
@pytest.mark.parametrize(
    ("kind", "joins"),
    [(kind, "at first") for kind in WAIVED] + [("mixing", joins) for joins in ("added", "by *", "replaced")],
)
def test_no_reader_has_half_a_transaction(kind, joins):
    with Cluster(FILES) as cluster:

        def put(target, body):
            cluster.ok("operator", "PUT", f"/v1/{target}", body)

        def read(parameters):
            return events(cluster.open("operator", "GET", f"{EVENTS}&{parameters}"))

        put("queries/exposed", APART % "exposed")
        if joins != "by *":
            put("queries/waived", APART % "waiver" if joins == "replaced" else WAIVED[kind])
        put("subscriptions/s", {"queries": {"added": ["exposed"], "by *": "*"}.get(joins, ["exposed", "waived"])})
        position, machines = cluster.write("s", insert=MACHINE), {}
        stream = read(f"at_least=s:{position}")
        first, _ = follow(stream, machines, at(position))
        had = dict(machines)

        cluster.write("s", insert=OVERFLOW)
        eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"))
        position = cluster.write("s", delete=MACHINE)
        if joins != "at first":
            assert "acme" in follow(stream, machines, at(position))[1]["behind"]
            put("queries/waived?replace=true", WAIVED[kind])
            if joins == "added":
                put("subscriptions/s", {"queries": ["exposed", "waived"]})
        position = cluster.write("s", insert={"open": [["other", "vm-2"]], "waiver": [["other", "vm-2"]]})
        follow(stream, machines, waits)

        snapshot, fresh = read(f"at_least=s:{position}"), {}
        follow(snapshot, fresh, lambda kind, *_: kind == "waiting")
        assert not fresh
        position = cluster.write("s", delete=OVERFLOW)
        for reader, rows in (stream, machines), (snapshot, fresh), (read(f"after={first}"), had):
            follow(reader, rows, at(position))
            assert rows == {"exposed": {"vm-2"}, "waived": {"vm-2"}}


@pytest.mark.bug(1002)
@pytest.mark.parametrize("kind", ["public", "hidden"])
def test_a_watch_with_a_query_that_names_no_tenants_is_served_and_waits_too(kind):
    with Cluster(FILES) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/exposed", APART % "exposed")
        cluster.ok("operator", "PUT", "/v1/queries/waived", WAIVED[kind])
        position, machines = cluster.write("s", insert=MACHINE), {}
        stream = events(cluster.open("operator", "GET", "/v1/watch?queries=exposed,waived&partial=ok&notices=true"))
        follow(stream, machines, at(position))

        cluster.write("s", insert=OVERFLOW)
        eventually(lambda: status(cluster)["programs"][0].get("waiting_tenants"))
        cluster.write("s", delete=MACHINE)
        follow(stream, machines, waits)
        assert cluster.ok("operator", "GET", "/v1/queries/waived/answer?partial=ok")["rows"] == []

        follow(stream, machines, at(cluster.write("s", delete=OVERFLOW)))
        assert machines == {"exposed": set(), "waived": set()}
