"""A query is not ended for memory that it does not use."""

import os
import time

import pytest
from harness import Cluster, HarnessError
from harness.steps import apply, ended, read

NETWORK = (
    '[sources.s]\nschema = "s.dl"\n[views.vm]\nfrom = "s.vm"\ntenant_column = "t"\n'
    '[views.note]\nfrom = "s.note"\ntenant_column = "t"\n'
)
FILES = {
    "s.dl": ".decl vm(t: symbol, a: number)\n.decl note(t: symbol, text: symbol)",
    "network.toml": NETWORK + '[quotas.t]\nmemory = "16MiB"\n',
}
SMALL = ".decl q(a: number) .output q q(a) :- vm(_, a)."


def add_vm(cluster, number):
    return cluster.write("s", insert={"vm": [["t", number]]})


def assert_small_queries_live(cluster):
    """Both one that grows by a row, and a new one."""
    position = add_vm(cluster, 3)
    assert not ended(cluster, position, ["q"])
    cluster.register("t", "one", ".decl q(a: number) .output q q(1).")
    assert not ended(cluster, position, ["one"])


@pytest.mark.bug(89)
@pytest.mark.slow
def test_the_symbols_of_a_runaway_are_charged_to_no_other_query():
    long = "x" * 1000
    large = f'.decl q(s: symbol) .output q q(cat("{long}", to_string(n))) :- n = range(0, 11000).'
    runaway = f'.decl q(n: number) .output q q(n) :- n = range(0, 1 bshl 40), cat(to_string(n), "{long}") = "no".'
    with Cluster(FILES) as cluster:
        add_vm(cluster, 1)
        cluster.register("t", "q", SMALL)
        cluster.register("t", "large", large)
        if ended(cluster, 1, ["large"]) or ended(cluster, add_vm(cluster, 2), ["q"]):
            raise HarnessError("the two queries do not fit")
        cluster.register("t", "runaway", runaway)
        assert ended(cluster, 1, ["runaway"])
        cluster.ok("tenant:t", "DELETE", "/v1/queries/runaway")
        assert_small_queries_live(cluster)


@pytest.mark.bug(89)
def test_the_texts_of_a_view_that_no_query_reads_are_charged_to_none():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", SMALL)
        assert read(cluster, add_vm(cluster, 1))[1]["rows"] == [[1]]
        cluster.write("s", insert={"note": [["t", f"{n:01000}"] for n in range(20_000)]})
        time.sleep(3)  # No query waits for that view, so nothing shows when it has come.
        assert_small_queries_live(cluster)


@pytest.mark.bug(90)
def test_the_operator_is_not_charged_for_views_that_it_no_longer_reads():
    """Each view takes a third of its quota."""
    views = range(6)
    files = {
        "s.dl": "".join(f".decl r{n}(text: symbol)\n" for n in views),
        "network.toml": '[sources.s]\nschema = "s.dl"\n[quotas.""]\nmemory = "16MiB"\n'
        + "".join(f'[views.v{n}]\nfrom = "s.r{n}"\n' for n in views),
    }
    with Cluster(files, "--shards", 1) as cluster:
        for n in views:
            position = cluster.write("s", insert={f"r{n}": [[os.urandom(250).hex()] for _ in range(10_000)]})
        for n in views:
            rules = f".decl a(n: number) .output a a(n) :- n = count : {{ v{n}(_) }}."
            cluster.ok("operator", "PUT", "/v1/queries/look", rules)
            status, answer = cluster.call("operator", "GET", f"/v1/queries/look/answer?at_least=s:{position}")
            assert status == 200 and answer["rows"] == [[10_000]], answer
            cluster.ok("operator", "DELETE", "/v1/queries/look")


@pytest.mark.bug(95)
def test_a_quota_of_memory_that_is_meant_as_no_limit_ends_no_query():
    with Cluster(FILES | {"network.toml": NETWORK}) as cluster:
        apply(cluster, {"network.toml": NETWORK + '[quotas.default]\nmemory = "9999999TiB"\n'})
        cluster.register("t", "q", SMALL)
        assert not ended(cluster, add_vm(cluster, 1), ["q"])
