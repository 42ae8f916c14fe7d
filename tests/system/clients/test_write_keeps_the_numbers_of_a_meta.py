"""The command line writes and shows the numbers of a `meta` as they were given."""

import json

import pytest
from harness import Cluster, wait_for
from harness.command import start

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}


@pytest.mark.bug(499)
@pytest.mark.parametrize("number", [0.9999999999999999, 10**29 + 1])
def test_write_keeps_the_numbers_of_a_meta(number):
    meta = {"number": number}
    with Cluster(FILES) as cluster:
        cluster.cli("write", "s", "--insert", "e(1)", "--meta", json.dumps(meta), check=True)
        cluster.define({"one.json": json.dumps({"insert": {"e": [[2]]}, "meta": meta}, indent=2)})
        cluster.cli("write", "s", "--file", cluster.folder / "one.json", check=True)
        logged = cluster.ok("operator", "GET", "/v1/sources/s/transactions?after=0")
        assert [json.loads(line)["meta"] for line in logged.splitlines()] == [meta, meta]


@pytest.mark.bug(499)
@pytest.mark.parametrize("form", [[], ["--json"]], ids=["text", "json"])
def test_why_and_watch_keep_the_numbers_of_a_meta(form):
    shown = f'{{"number":{10**29 + 1}}}'
    with Cluster(FILES) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(x: number) .output q q(x) :- e(x).")
        before = cluster.ok("operator", "GET", "/v1/queries/q/answer")["cursor"]
        position = cluster.write("s", insert={"e": [[1]]}, alone=True, meta=json.loads(shown))
        after = cluster.ok("operator", "GET", f"/v1/queries/q/answer?at_least=s:{position}")["cursor"]
        assert shown in cluster.cli("why", "q", "1", "--at", after, *form, check=True).stdout
        watch = start(cluster, "watch", "q", "--after", before, *form)
        assert wait_for(lambda: shown in watch.said()), watch.said()
