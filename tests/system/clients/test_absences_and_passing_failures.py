"""The Python and TypeScript clients ask why a row is absent, and say that a query's failure is temporary."""

import pytest
from cutwater import Client, Refused
from harness import Cluster, node

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }\nquotas.t.rows = 100",
    "s.dl": ".decl e(x: number, y: number)",
}
RULES = ".decl a(x: number, y: number) .output a a(x, y) :- e(x, y), y < 80."
WHY_NOT = """
const client = new cutwater.Client(...process.argv.slice(2));
const { cursor } = await client.answer("q");
const { nodes } = await client.why("q", [1, null], { absent: true, cursor });
console.log(JSON.stringify(nodes.filter(({ kind }) => kind === "failed_test").map(({ values }) => values)));
await client.close();
"""
TEMPORARY = """
const client = new cutwater.Client(...process.argv.slice(2));
const failure = (name) => client.answer(name).catch(({ code, temporary }) => [code, temporary]);
console.log(JSON.stringify([await failure("q"), await failure("none")]));
await client.close();
"""


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", RULES)
        yield cluster


def test_a_row_is_absent_for_the_test_that_it_fails(cluster):
    cluster.write("s", insert={"e": [[1, 443], [2, 22]]})
    with Client(cluster.urls(), token := cluster.token("tenant:t")) as client:
        cursor = client.answer("q").cursor
        nodes = client.why("q", [1, None], absent=True, cursor=cursor).nodes
        assert (nodes[0].kind, nodes[0].row) == ("absent", (1, None))
        assert [step.values for step in nodes if step.kind == "failed_test"] == [(443, 80)]
        with pytest.raises(Refused) as refused:
            client.why("q", [2, None], absent=True, cursor=cursor)
        assert refused.value.code == "row_exists"
    assert node(WHY_NOT, ",".join(cluster.urls()), token) == [[443, 80]]


def test_a_query_beyond_its_quota_has_failed_only_for_now(cluster):
    cluster.write("s", insert={"e": [[x, 0] for x in range(200)]})
    token, failures = cluster.token("tenant:t"), []
    for name in "q", "none":
        with pytest.raises(Refused) as refused:
            Client(cluster.urls(), token).answer(name)
        failures.append([refused.value.code, refused.value.temporary])
    expected = [["query_failed", True], ["unknown_query", False]]
    assert failures == expected and node(TEMPORARY, ",".join(cluster.urls()), token) == expected
