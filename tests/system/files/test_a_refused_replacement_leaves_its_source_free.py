"""`write --replace` gets past a proxy's limit on bodies. If refused, it frees its source, or says that it cannot.

The proxy is nginx with nothing but `proxy_pass`, which takes bodies of 1 MiB, or one that refuses chosen parts.
"""

import json

import pytest
from harness import Cluster
from harness.faulty_proxy import FaultyProxy, answer, forward, refuse
from harness.proxy import nginx

pytestmark = pytest.mark.bug(1007)

FILES = {
    "s.dl": ".decl grant(account: symbol, who: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.grant.from = "s.grant"',
}
NAMES = [f"{n:0100}" for n in range(60_000)]


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"grant": [["small", "ann"], ["big", "old"]]})
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(who: symbol) .output q q(who) :- grant(_, who).")
        yield cluster


def load(cluster, url, names, how=("--replace", "--where", "account=big")):
    cluster.define({"grant.csv": "account,who\n" + "".join(f"big,{name}\n" for name in names)})
    return cluster.cli("write", "s", "--file", cluster.folder / "grant.csv", *how, "--url", url)


def names_after_a_delete(cluster):
    cluster.append("s", delete={"grant": [["small", "ann"]]})
    return sorted(who for [who] in cluster.ok("operator", "GET", "/v1/queries/q/answer")["rows"])


def refusing_parts(cluster, fault, after):
    """A proxy that lets so many writes with rows pass, and no more."""
    proxy, passed = FaultyProxy(cluster), []

    def choose(exchange):
        write = json.loads(exchange.body)
        if write.get("insert") and write["seq"] not in passed:
            if len(passed) == after or not (passed or write.get("clear")):
                return fault(exchange)
            passed.append(write["seq"])
        return forward(exchange)

    proxy.otherwise["/transactions"] = choose
    return proxy.url


@pytest.mark.parametrize("count", [20_000, 60_000], ids=["one-write", "parts"])
def test_a_replacement_passes_in_smaller_parts(cluster, count):
    with nginx(cluster) as proxy:
        assert load(cluster, proxy, NAMES[:count]).returncode == 0
    assert names_after_a_delete(cluster) == NAMES[:count]


def test_a_plain_load_passes_in_smaller_parts(cluster):
    with nginx(cluster) as proxy:
        assert load(cluster, proxy, NAMES, how=()).returncode == 0
    assert names_after_a_delete(cluster) == [*NAMES, "old"]


def test_a_last_row_that_is_too_long_for_the_proxy_is_refused_before_any_part(cluster):
    with nginx(cluster) as proxy:
        assert "413" in load(cluster, proxy, [*NAMES, "x" * ((1 << 20) - 10)]).stderr
    assert names_after_a_delete(cluster) == ["old"]


@pytest.mark.parametrize("fault", [refuse(400, "bad_body"), answer(403)], ids=["gateway", "proxy"])
def test_a_refusal_of_the_first_part_leaves_the_source_free(cluster, fault):
    assert load(cluster, refusing_parts(cluster, fault, after=0), NAMES).returncode != 0
    assert names_after_a_delete(cluster) == ["old"]


def test_a_refusal_of_a_later_part_shows_no_half_and_names_the_hold(cluster):
    said = load(cluster, refusing_parts(cluster, refuse(400, "bad_body"), after=1), NAMES).stderr
    assert "holds the source" in said
    assert sorted(cluster.ok("operator", "GET", "/v1/queries/q/answer")["rows"]) == [["ann"], ["old"]]
    assert load(cluster, cluster.urls()[0], NAMES).returncode == 0
    assert names_after_a_delete(cluster) == NAMES
