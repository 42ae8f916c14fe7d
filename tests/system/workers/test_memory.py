"""A program on workers serves what fits its `memory`. If it outgrows that, it is named and does not abort."""

import time

import pytest
from harness import Cluster, eventually
from harness.faults import limit
from harness.steps import await_failure, failure, is_served, read

pytestmark = pytest.mark.timeout(300)

COPY = ".decl a(x: number) .output a a(x) :- o(x)."


def cluster_with(schema, rules, inputs, *flags, memory=None):
    """Its program runs on two workers, and gives the view `o`."""
    network = 'sources.s.schema = "s.dl"\nviews.o = { from = "p.o", public = true }\n'
    network += '[programs.p]\nrules = ["s.dl", "p.dl"]\nworkers = 2\n' + (f'memory = "{memory}"\n' if memory else "")
    network += "".join(f'inputs.{name} = "s.{name}"\n' for name in inputs)
    files = {"network.toml": network, "s.dl": schema + "\n", "p.dl": f".input {', '.join(inputs)} {rules}"}
    return Cluster(files, *flags)


@pytest.mark.slow
@pytest.mark.bug(159)
@pytest.mark.parametrize(
    ("rules", "writes", "size", "group"),
    [
        ("o(v) :- e(a, b, _), m = count : { e(_, b, _) }, x = range(0, m), v = (a * x) % 3.", 140, 1000, 100),
        ("k(b) :- e(_, b, _). r(a, x) :- e(a, b, _), !k(b), x = range(0, 50). o(a) :- r(a, _).", 55, 2000, 1),
    ],
    ids=["count", "negation"],
)
def test_after_a_bad_row_is_deleted_it_goes_on_with_the_input_that_it_had_served(rules, writes, size, group):
    schema = ".decl e(a: number, b: number, s: symbol) .decl bad(x: number)"
    rules = f""".decl o, k, n(x: number) .decl r(a: number, c: number) .output o {rules}
        n(x) :- bad(x). n(x + 1) :- n(x). o(x) :- n(x), x < 0."""
    with cluster_with(schema, rules, ["e", "bad"], "--retention", "3s", memory="8MiB") as cluster:
        cluster.register("t", "q", COPY)
        for first in range(0, writes * size, size):
            position = cluster.write("s", insert={"e": [[i, i // group, ""] for i in range(first, first + size)]})
            assert is_served(cluster, position, patience=10, timeout=5), failure(cluster)
        time.sleep(3)  # The retention.
        cluster.write("s", insert={"bad": [[0]]})
        await_failure(cluster)
        assert is_served(cluster, cluster.write("s", delete={"bad": [[0]]}), patience=20, timeout=5), failure(cluster)


def under_a_ulimit(derivation, atom, readers):
    rules = f".decl o, g(x: number) .output o {derivation}\n"
    rules += " ".join(f"o(x) :- {atom}, x = (a + b) % {k + 2}." for k in range(readers))
    cluster = cluster_with(
        ".decl e(a: number, b: number, c: number)", rules, ["e"], "--retention", "3s", "--replicas", 1
    )
    return limit(cluster, "-d", 256 << 10)


def grow_and_kill_a_worker(cluster, rows, step, patience):
    """Gives the position of a write after that."""
    cluster.register("t", "q", COPY)
    for first in range(0, rows, step):
        position = cluster.write("s", insert={"e": [[a, a % 77, 0] for a in range(first, first + step)]})
        assert is_served(cluster, position, patience=patience, timeout=5), failure(cluster)
    time.sleep(2)
    cluster.signal(cluster.nodes("program")[0]["name"])
    return cluster.write("s", insert={"e": [[-1, 1, 0]]})


@pytest.mark.slow
@pytest.mark.bug(171)
def test_with_many_readers_of_a_derived_relation_it_goes_on_or_is_named_after_a_restart():
    with under_a_ulimit(".decl d(a: number, b: number) d(a, b) :- e(a, b, _).", "d(a, b)", 32) as cluster:
        position = grow_and_kill_a_worker(cluster, 500_000, 5000, patience=20)
        assert is_served(cluster, position, patience=20, timeout=5) or failure(cluster)


@pytest.mark.bug(171)
def test_many_readers_of_an_input_abort_no_worker_at_a_restart():
    """An input comes out of no distinct."""

    def has_aborted():
        return "SIGABRT" in cluster.log()

    with under_a_ulimit("", "e(a, b, _)", 48) as cluster:
        position = grow_and_kill_a_worker(cluster, 400_000, 10_000, patience=100)
        eventually(
            lambda: has_aborted() or failure(cluster) or is_served(cluster, position, patience=5, timeout=5), 120
        )
        assert not has_aborted()


@pytest.mark.bug(216)
def test_the_pairs_before_a_range_do_not_all_wait_in_memory():
    """It has 6,000 rows in, and 18,000 out."""
    schema = ".decl service(first: number, need: number) .decl host(zone: number, room: number)"
    rules = """.decl o(port: number, zone: number) .output o
        o(port, zone) :- service(first, need), i = range(first, first + 2), port = i, host(zone, room), need <= room."""

    def assert_serves(**rows):
        position = cluster.write("s", insert=rows)
        eventually(lambda: failure(cluster) or is_served(cluster, position, patience=0, timeout=3), 90)
        assert not failure(cluster)

    with cluster_with(schema, rules, ["service", "host"], "--replicas", 1, memory="128MiB") as cluster:
        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- n = count : { o(_, _) }.")
        assert_serves(host=[[n % 3, 100 + n] for n in range(3000)])
        assert_serves(service=[[2 * n, n % 100] for n in range(3000)])


@pytest.mark.bug(227)
def test_longest_paths_do_not_keep_every_round():
    """In one process they need under 1 MiB."""
    schema = ".decl job(id: number) .decl after(first: number, second: number)"
    rules = """.decl o(job: number, steps: number) .output o
        o(a, 0) :- job(a).
        o(b, n + 1) :- o(a, n), after(a, b).
        o(a, less) <= o(a, more) :- less <= more."""
    with cluster_with(schema, rules, ["job", "after"], memory="16MiB") as cluster:
        cluster.register("t", "q", ".decl a(steps: number) .output a a(most) :- most = max n : o(_, n).")
        rows = {"job": [[job] for job in range(2500)], "after": [[job - 5, job] for job in range(5, 2500)]}
        position = cluster.write("s", insert=rows)
        eventually(lambda: failure(cluster) or is_served(cluster, position, patience=0, timeout=2), 120, 0.5)
        assert not failure(cluster), "the program has failed"
        assert read(cluster, position)[1]["rows"] == [[499]]
