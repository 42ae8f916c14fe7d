"""A TypeScript reader acknowledges, though its function for tokens takes longer than an acknowledgement may."""

import os

import pytest
from harness import ROOT, Cluster, eventually, wait_for
from harness.command import Command

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}
NODE = """
const token = () => new Promise((resolve) => setTimeout(resolve, 1200, process.argv[3]));
const client = new (await import(process.argv[1])).Client(process.argv[2], token);
for await (const event of client.subscribe("sub")) console.log(event.kind);
"""


@pytest.mark.bug(519)
def test_a_reader_with_slow_tokens_acknowledges():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(x).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/sub", {"queries": ["q"]})
        words = (ROOT / "clients/typescript/dist/index.js").as_uri(), cluster.urls()[0], cluster.token("tenant:t")
        reader = Command("node", "--input-type=module", "-e", NODE, *words, environment=os.environ)
        eventually(lambda: "snapshot" in reader.said())
        assert wait_for(lambda: cluster.ok("tenant:t", "GET", "/v1/subscriptions/sub")["acked"]), reader.said()
