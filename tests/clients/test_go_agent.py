"""The example agent in Go acts on each diff exactly once, however it is killed."""

import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import ROOT, Cluster, events, wait_for
from harness.command import Command
from harness.drivers import FOLDER
from harness.sinks import ALARMS, FILES

KILLS = 20
AGENT = FOLDER / "go-agent"
PORTS = [[f"vm-{n}", 22] for n in range(40)]

pytestmark = pytest.mark.skipif("GO" not in os.environ and not AGENT.exists(), reason="it needs Go")


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        cluster.register("t", "alarms", ALARMS)
        cluster.ok("tenant:t", "PUT", "/v1/subscriptions/quarantine", {"queries": ["alarms"]})
        yield cluster


def start_agent(cluster):
    access = {"CUTWATER_URL": ",".join(cluster.urls()), "CUTWATER_TOKEN": cluster.token("tenant:t#quarantine")}
    return Command(AGENT, cluster.folder / "outbox", environment=access)


def lines(cluster):
    whole = []
    with suppress(FileNotFoundError):
        for line in (cluster.folder / "outbox").read_text().splitlines():
            with suppress(ValueError):
                whole.append(json.loads(line))
    return whole


def await_line(cluster, agent, is_wanted):
    """Gives what it has written by then."""
    wait_for(lambda: is_wanted(lines(cluster)) or agent.has_ended(), pause=0.005)
    assert is_wanted(written := lines(cluster)) and not agent.has_ended(), agent.said()
    return written


def churn(cluster, chance, enough):
    while not enough.wait(0.01):
        cluster.append("s", delete={"e": chance.sample(PORTS, 5)}, insert={"e": chance.sample(PORTS, 5)})


def test_it_has_at_most_50_lines():
    assert len((ROOT / "examples/quarantine/go/main.go").read_text().splitlines()) <= 50


def test_each_diff_is_acted_on_exactly_once_through_twenty_kills(cluster):
    print(f"SEED={(seed := int(os.environ.get('SEED', random.getrandbits(32))))}")
    chance, enough, agent = random.Random(seed), threading.Event(), start_agent(cluster)
    await_line(cluster, agent, len)
    with ThreadPoolExecutor() as threads:
        churning = threads.submit(churn, cluster, random.Random(seed + 1), enough)
        try:
            for kill in range(KILLS):
                # Every other successor is there before the kill, and stands by.
                successor = start_agent(cluster) if kill % 2 else None
                if kill % 7 == 0:
                    cluster.signal(f"gateway-{kill % 2}")
                before = len(lines(cluster))
                await_line(cluster, agent, lambda written, before=before: len(written) > before)
                time.sleep(chance.uniform(0, 0.05))
                agent.process.kill()
                agent.process.wait()
                if not successor:
                    with (cluster.folder / "outbox").open("a") as outbox:
                        outbox.write('\n{"Cursor":"torn","Quarantined":{"vm-1:22":true}')
                agent = successor or start_agent(cluster)
        finally:
            enough.set()
    churning.result()
    last = cluster.write("s", insert={"e": [["last", 1]]})
    first, *acted = await_line(cluster, agent, lambda written: "last:1" in written[-1]["Quarantined"])

    expected = []
    for kind, _, event in events(cluster.open("tenant:t", "GET", f"/v1/watch?queries=alarms&after={first['Cursor']}")):
        if kind == "diff":
            change = event["changes"]["alarms"]
            expected.append({f"{vm}:{port}": sign == "insert" for sign in change for vm, port in change[sign]})
            if event["positions"]["s"] == last:
                break
    assert first["Quarantined"] == {} and [line["Quarantined"] for line in acted] == expected


def test_it_releases_what_a_snapshot_or_a_replaced_query_lacks(cluster):
    def await_actions(actions):
        await_line(cluster, agent, lambda written: written and written[-1].get("Quarantined") == actions)

    cluster.write("s", insert={"e": [["a", 1], ["b", 2], ["c", 3]]})
    agent = start_agent(cluster)
    await_actions({"a:1": True, "b:2": True, "c:3": True})
    cluster.ok("tenant:t", "PUT", "/v1/queries/alarms?replace=true", ALARMS.removesuffix(".") + ", port > 1.")
    await_actions({"a:1": False})

    agent.process.kill()
    agent.process.wait()
    with (cluster.folder / "outbox").open("a") as outbox:
        outbox.write('\n{"Cursor": ""}\n')
    cluster.write("s", delete={"e": [["b", 2]]}, insert={"e": [["d", 4]]})
    assert len(cluster.ok("tenant:t", "GET", "/v1/queries/alarms/answer")["rows"]) == 2
    agent = start_agent(cluster)
    await_actions({"b:2": False, "d:4": True})
