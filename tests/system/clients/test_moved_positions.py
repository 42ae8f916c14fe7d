"""A stream may name only the positions that have moved. Each client still shows the whole vector, with its history."""

import json
import subprocess
from urllib.request import Request, urlopen

import pytest
from cutwater import Client
from harness import ROOT, Cluster, events

SOURCES = [f"s{n}" for n in range(20)]
NETWORK = (
    "".join(f'sources.{name}.schema = "s.dl"\n' for name in SOURCES) + 'views.n = { from = "s*.n", public = true }'
)
WRITTEN = ["s3", "s17", "s3"]
SCRIPT = f"""
import * as cutwater from {json.dumps(str(ROOT / "clients/typescript/dist/index.js"))};
const [url, token, after] = process.argv.slice(1);
for await (const event of new cutwater.Client(url, token).watch(["q"], {{ after }})) console.log(JSON.stringify(event));
"""


@pytest.fixture(scope="module")
def written():
    """The cluster, a cursor, and the whole diffs after that."""
    with Cluster({"network.toml": NETWORK, "s.dl": ".decl n(x: number)"}) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- n(x).")
        cursor = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["cursor"]
        for number, source in enumerate(WRITTEN):
            cluster.write(source, insert={"n": [[number]]})
        yield cluster, cursor, diffs(raw(cluster, f"after={cursor}"))


def raw(cluster, parameters, accept="text/event-stream"):
    headers = {"Authorization": f"Bearer {cluster.token('tenant:t')}", "Accept": accept}
    response = urlopen(Request(f"{cluster.urls()[0]}/v1/watch?queries=q&{parameters}", headers=headers), timeout=40)
    return (data for _, _, data in events(response))


def diffs(stream):
    changing = (event for event in stream if event["changes"].get("q", {}).get("insert"))
    return [next(changing) for _ in WRITTEN]


def stamps(documents):
    return [(dict(it["positions"]), sorted(it["history"].split(","))) for it in documents]


def test_only_a_stream_that_asks_for_it_lacks_positions(written):
    cluster, cursor, whole = written
    assert all(set(event["positions"]) == set(SOURCES) and "moved" not in event for event in whole)
    _, *later = diffs(raw(cluster, f"after={cursor}", "text/event-stream; positions=moved"))
    assert [(it["moved"], it["positions"]) for it in later] == [(True, {"s17": 1}), (True, {"s3": 2})]


def test_the_python_client_shows_the_whole_vector(written):
    cluster, cursor, whole = written
    with Client(cluster.urls(), cluster.token("tenant:t")) as client:
        changing = (event for event in client.watch("q", after=cursor) if event.changes["q"].insert)
        shown = [next(changing) for _ in WRITTEN]
    assert stamps({"positions": it.positions, "history": it.history} for it in shown) == stamps(whole)


@pytest.mark.parametrize("language", ["rust", "typescript"])
def test_the_other_clients_show_the_whole_vector(written, language):
    cluster, cursor, whole = written
    words = {
        "rust": [cluster.binary, "watch", "q", "--tenant", "t", "--json", "--after", cursor],
        "typescript": [
            "node",
            "--input-type=module",
            "-e",
            SCRIPT,
            cluster.urls()[0],
            cluster.token("tenant:t"),
            cursor,
        ],
    }
    with subprocess.Popen(words[language], stdout=subprocess.PIPE, env=cluster.access()) as process:
        try:
            assert stamps(diffs(map(json.loads, process.stdout))) == stamps(whole)
        finally:
            process.kill()
