"""The `next` of a page leads to the page after it, however long the rows are, and whatever they have in common."""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl doc(t: symbol, id: symbol, body: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.doc = { from = "s.doc", tenant_column = "t" }',
}
READ = "/v1/queries/docs/read"
DOCS = [["a", "short"], ["b", "\0" * 1_000_000], ["c", "\0" * 1_000_000], ["d", "x" * 300_000], ["e", "z"]]


def pages(cluster, order):
    body = {"order": order, "limit": 1}
    while True:
        yield (page := cluster.ok("tenant:t", "POST", READ, body))
        if not page["next"]:
            return
        body["page"] = page["next"]


@pytest.mark.bug(1083)
def test_every_page_can_be_asked_for():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"doc": [["t", *doc] for doc in DOCS]})
        cluster.register("t", "docs", ".decl q(id: symbol, body: symbol) .output q q(id, body) :- doc(_, id, body).")
        by_id = list(pages(cluster, ["id"]))
        assert [row for page in by_id for row in page["rows"]] == DOCS
        assert max(len(page["next"] or "") for page in by_id) < 2000
        for order, ids in ("-id", "edcba"), ("body", "bcade"), ("-body", "edabc"):
            assert "".join(id for page in pages(cluster, [order]) for id, _ in page["rows"]) == ids

        status, answer = cluster.call("tenant:t", "POST", READ, {"args": {"x": "x" * 300_000}, "page": "p"})
        assert (status, answer["code"]) == (413, "body_too_large")


@pytest.mark.known_issue(1083, match="body_too_large")
def test_even_between_derived_rows_that_have_megabytes_in_common():
    columns = "".join(f"c{n}: symbol, " for n in range(7))
    rules = f".decl q({columns}id: symbol) .output q q({'body, ' * 7}id) :- doc(_, id, body)."
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"doc": [["t", id, "x" * 1_000_000] for id in "ab"]})
        cluster.register("t", "docs", rules)
        first = cluster.ok("tenant:t", "POST", READ, {"limit": 1})
        status, second = cluster.call("tenant:t", "POST", READ, {"limit": 1, "page": first["next"]})
        assert status == 200, second["code"]
        assert [id for *_, id in first["rows"] + second["rows"]] == ["a", "b"]
