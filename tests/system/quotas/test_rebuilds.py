"""Only a query that outgrows a quota is ended. A rebuild ends none to which no cut has cost a quota of `work`."""

import time

import pytest
from harness import Cluster
from harness.steps import await_failure, await_floor, ended, is_served, run

SCHEMA = """
.decl vm, pod, job(t: symbol, tier: symbol, id: number, g: symbol)
.decl link(t: symbol, g: symbol, id: number, h: symbol)
.decl rule(t: symbol, h: symbol, port: number)
.decl machine(t: symbol, id: number, slots: number, g: symbol)
.decl bad(x: number)
"""
KINDS = ("vm", "pod", "job")
PROGRAM = """.input rule, bad .decl n(x: number) .decl o(t: symbol, h: symbol, port: number) .output o
o(t, h, p) :- rule(t, h, p). n(x) :- bad(x). n(x + 1) :- n(x). o("", "", x) :- n(x), x < 0."""
JOIN = 'link(_, g, l, h), rule(_, h, port), match("2[0-9]", to_string(port)).'


def cluster_with(has_program=False, work=1_000_000):
    """With a program, the view `rule` goes through that."""
    views = {name: f"s.{name}" for name in (*KINDS, "link", "rule", "machine")}
    network = f'sources.s.schema = "s.dl"\nquotas.default.work = {work}\n'
    if has_program:
        views["rule"] = "p.o"
        network += (
            'programs.p = { rules = ["s.dl", "p.dl"], memory = "2MiB", inputs = { rule = "s.rule", bad = "s.bad" } }\n'
        )
    network += "".join(f'views.{name} = {{ from = "{it}", tenant_column = "t" }}\n' for name, it in views.items())
    return Cluster({"network.toml": network, "s.dl": SCHEMA, "p.dl": PROGRAM}, "--retention", "3s")


def hosts(size, kinds):
    return {
        kind: [["t", "prod", size * k + n, "web"] for n in range(size)] + [["t", "prod", -1, "db"]]
        for k, kind in enumerate(kinds)
    }


def links(size):
    return [["t", "web", n, "x"] for n in range(size)] + [["t", "db", 0, "y"]]


def rules(size):
    return [["t", "x", 1024 + n] for n in range(size)] + [["t", "y", 22]]


def grow(cluster, *writes):
    """Gives each write a cut of its own, and waits until the floor has passed them."""
    for rows in writes:
        position = cluster.write("s", insert=rows)
        assert is_served(cluster, position, patience=100, timeout=8)
    await_floor(cluster)
    return position


def restore(cluster):
    run(cluster, "backup", cluster.folder / "backup")
    cluster.restore(cluster.folder / "backup")


@pytest.mark.bug(79)
@pytest.mark.parametrize("cause", ["restore", "gap"])
def test_a_join_with_a_costly_filter_outlasts_a_rebuild(cause):
    with cluster_with(has_program=True) as cluster:
        head = ".decl a(id: number, l: number, port: number) .output a"
        cluster.register("t", "q", f'{head} a(id, l, port) :- vm(_, "prod", id, g), {JOIN}')
        position = grow(cluster, hosts(250, ["vm"]), {"link": links(250)}, {"rule": rules(250)})
        time.sleep(3)  # The logs compact what is below the floor.
        if cause == "gap":
            cluster.write("s", insert={"bad": [[0]]})
            await_failure(cluster)
            position = cluster.write("s", delete={"bad": [[0]]})
        else:
            restore(cluster)
        assert is_served(cluster, position, patience=100, timeout=8)


@pytest.mark.bug(79)
@pytest.mark.parametrize(
    "derivation",
    [
        "host(tier, 6 * id + k, g) :- vm(_, tier, id, g), k = range(0, 6).",
        " ".join(f"host(tier, id, g) :- {kind}(_, tier, id, g)." for kind in KINDS),
    ],
    ids=["small range", "union"],
)
def test_a_join_with_a_derived_relation_outlasts_a_restore(derivation):
    query = f""".decl host(tier: symbol, id: number, g: symbol) {derivation}
        .decl a(id: number, l: number, port: number) .output a a(id, l, port) :- host("prod", id, g), {JOIN}"""
    with cluster_with() as cluster:
        cluster.register("t", "q", query)
        position = grow(cluster, hosts(150, KINDS), {"link": links(150)}, {"rule": rules(150)})
        time.sleep(3)  # The logs compact what is below the floor.
        restore(cluster)
        assert is_served(cluster, position, patience=100, timeout=8)


@pytest.mark.bug(79)
def test_a_join_with_a_range_of_50_numbers_for_each_row_outlasts_a_restore():
    query = f"""
        .decl slot(id: number, n: number, g: symbol) slot(id, n, g) :- machine(_, id, slots, g), n = range(0, slots).
        .decl a(id: number, n: number, l: number, port: number) .output a a(id, n, l, port) :- slot(id, n, g), {JOIN}"""
    with cluster_with() as cluster:
        cluster.register("t", "q", query)
        machines = [["t", n, 50, "web"] for n in range(60)] + [["t", -1, 1, "db"]]
        parts = [{"link": links(60)[part::6]} for part in range(6)]
        position = grow(cluster, {"machine": machines}, *parts, {"rule": rules(60)})
        restore(cluster)
        assert not ended(cluster, position, ["q"]), "the restore has ended the query"


@pytest.mark.slow
@pytest.mark.parametrize(
    "size",
    [pytest.param(500, marks=pytest.mark.bug(79)), 50],
    ids=["trigger", "control"],
)
def test_a_join_that_was_cheap_to_grow_outlasts_a_restore_whatever_it_takes_from_scratch(size):
    """The larger one takes over 16,384 quotas."""
    join = "link(_, g, l, h), rule(_, h, port), strlen(to_string(port)) = 2."
    with cluster_with(work=20_000) as cluster:
        head = ".decl a(id: number, l: number, port: number) .output a"
        cluster.register("t", "q", f'{head} a(id, l, port) :- vm(_, "prod", id, g), {join}')
        views = ("vm", hosts(2000, ["vm"])["vm"], 500), ("link", links(50), 1), ("rule", rules(size), 10)
        parts = [{name: rows[n : n + step]} for name, rows, step in views for n in range(0, len(rows), step)]
        position = grow(cluster, *parts)
        restore(cluster)
        assert not ended(cluster, position, ["q"]), "the restore has ended the query"
