"""A reader that was cut off, and whose lease another has had since, is refused, and repeats no diff."""

import json
import os
import sys

import cutwater
import pytest
from harness import PORT, ROOT, Cluster, Proxy, eventually, network
from harness.command import Command

PYTHON = """
import sys, json, cutwater
for event in cutwater.Client(sys.argv[1], sys.argv[2]).subscribe("s", lease=2):
    for row in event.changes["q"].insert if "q" in event.changes else []:
        print("ACT", json.dumps([row[0], event.lease]), flush=True)
"""
NODE = f"""
const {{ Client }} = await import("{(ROOT / "clients/typescript/dist/index.js").as_uri()}");
for await (const event of new Client(process.argv[1], process.argv[2]).subscribe("s", {{ leaseMs: 2000 }}))
  for (const row of event.changes.q?.insert ?? []) console.log("ACT", JSON.stringify([row[0], event.lease]));
"""


@pytest.mark.bug(340)
@pytest.mark.parametrize("language", ["python", "typescript"])
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_reader_that_has_lost_its_lease_is_refused(trigger, language):
    def acts():
        return [tuple(json.loads(line[4:])) for line in a.said().splitlines() if line.startswith("ACT ")]

    with Cluster(network("item(id: number)")) as cluster:
        token = cluster.token("operator")
        client = cutwater.Client(cluster.urls(), token)
        client.add_query("q", ".decl o(x: number) .output o o(x) :- item(x).")
        client.set_subscription("s", ["q"])
        proxy = Proxy(PORT + 70, cluster.urls()[0])
        words = [sys.executable, "-c", PYTHON] if language == "python" else ["node", "--input-type=module", "-e", NODE]
        a = Command(*words, proxy.url, token, environment=os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")})
        cluster.write("db", insert={"item": [[1]]})
        eventually(acts)
        for _ in range(2):
            before = client.subscription("s").acked
            eventually(lambda before=before: client.subscription("s").acked != before)
        proxy.mode = "drop"
        b, by_b = client.subscribe("s", lease=2), []
        next(b)
        for n in 2, 3, 4:
            cluster.write("db", insert={"item": [[n]]})
            event = next(event for event in b if event.kind == "diff")
            by_b += [(row[0], event.lease) for row in event.changes["q"].insert]
        next(b)
        eventually(lambda: client.subscription("s").acked == event.cursor)
        if trigger:
            b.close()
        proxy.mode = "pass"
        cluster.write("db", insert={"item": [[5]]})
        eventually(lambda: a.has_ended() or acts()[-1][0] == 5)
        again = [act for act in acts() if act[0] in (2, 3, 4)]
        assert not again, f"B acted on and acknowledged (row, lease) {by_b}, and A was then given {again}"
        assert a.has_ended() and "lease" in a.said()
