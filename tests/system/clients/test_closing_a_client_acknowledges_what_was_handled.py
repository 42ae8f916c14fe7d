"""Closing a client acknowledges the events that were handled, also if the generator of `subscribe` is still open."""

import os
import subprocess
import sys

import pytest
from harness import ROOT, Cluster
from harness.steps import read

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.e = { from = 's.e', public = true }",
    "s.dl": ".decl e(x: number)",
}
PYTHON = """
import sys, cutwater
seen = []
with cutwater.Client(sys.argv[1], sys.argv[2]) as client:
    events = client.subscribe("sub")
    for event in events:
        seen += [x for change in event.changes.values() for x, in change.insert]
        if 5 in seen:
            break
    if sys.argv[3] == "False":
        events.close()
print(seen[0])
"""
NODE = """
const cutwater = await import(process.argv[1]);
const [client, seen] = [new cutwater.Client(process.argv[2], process.argv[3]), []];
for await (const event of client.subscribe("sub")) {
  seen.push(...(event.changes.q?.insert.flat() ?? []));
  if (!seen.includes(5)) continue;
  if (process.argv[4] === "True") await client.close();
  break;
}
await client.close();
console.log(JSON.stringify(seen[0]));
"""


@pytest.mark.bug(496)
@pytest.mark.parametrize("language", ["python", "typescript"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_closing_a_client_acknowledges_what_was_handled(trigger, language):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- e(x).")
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/sub", {"queries": ["q"]})
        cursor = read(cluster, cluster.write("s"))[1]["cursor"]
        cluster.ok("tenant:t", "POST", "/v1/subscriptions/sub/acks", {"cursor": cursor})
        for n in range(1, 6):
            read(cluster, cluster.write("s", insert={"e": [[n]]}))
        words = [cluster.urls()[0], cluster.token("tenant:t"), str(trigger)]
        environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")}

        def first_diff():
            if language == "typescript":
                client = (ROOT / "clients/typescript/dist/index.js").as_uri()
                return int(subprocess.check_output(["node", "--input-type=module", "-e", NODE, client, *words]))
            return int(subprocess.check_output([sys.executable, "-c", PYTHON, *words], env=environment))

        assert [first_diff(), first_diff()] == [1, 5]
