"""A program that 0.6.0 took to mix tenants keeps them apart, and its publisher's gaps stay as they were."""

import pytest
from harness import eventually
from harness.steps import is_served, read, status
from harness.stored import Stored


@pytest.mark.bug(445)
@pytest.mark.parametrize("rules", ["mixes", "mixes-and-counts", "copies", "copies-and-counts"])
def test_a_product_comes_to_keep_tenants_apart(rules):
    def waiting():
        programs = status(cluster)["programs"]
        return {it["name"]: [each["tenant"] for each in it.get("waiting_tenants", [])] for it in programs}

    def resume(query):
        with cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}&after={old[query]['cursor']}") as watch:
            return watch.status != 503 and watch.status

    with Stored(f"language/format10-{rules}") as cluster:
        old, position = cluster.served, 2
        for query in "abr":
            assert sorted(read(cluster, position, query)[1]["rows"]) == sorted(old[query]["rows"])
            assert eventually(lambda query=query: resume(query)) == 200

        cluster.write("s", insert={"f": [["huge", 2**62], ["huge", 2**62 + 1]]})
        position = cluster.write("s", insert={"f": [["t", 10], ["t", 11]]})
        assert is_served(cluster, position, "r", timeout=2), "another tenant waits"
        assert [30] in read(cluster, position, "r")[1]["rows"]
        assert is_served(cluster, position, "a") and is_served(cluster, position, "b")
        eventually(lambda: waiting() == {"first": ["bad"], "second": ["huge"]})
