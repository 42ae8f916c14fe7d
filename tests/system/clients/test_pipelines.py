"""A producer that is far away has several writes in flight, and each is still logged once, in order."""

import json
import subprocess
import threading
import time
from contextlib import suppress

import pytest
from cutwater import Aborted, Client, Refused
from harness import Cluster, network
from harness.far_link import FarLink
from harness.typescript import node

GOOD = 600
VALUES = [*range(GOOD), "bad", *range(GOOD, GOOD + 40)]
INTERVAL = 0.01
TYPESCRIPT = """
const [url, token, values, interval] = process.argv.slice(2);
const client = new cutwater.Client(url, token);
const [producer, receipts, outcomes] = [client.producer("db"), [], []];
for (const value of JSON.parse(values)) {
  await producer.send({ insert: { rule: [[value]] } }).then((receipt) => receipts.push(receipt), () => {});
  await new Promise((resolve) => setTimeout(resolve, 1000 * interval));
}
for (const receipt of receipts) outcomes.push(await receipt.position().catch((error) => error.constructor.name));
console.log(JSON.stringify(outcomes));
await client.close();
"""


def by_python(cluster, url):
    def outcome(receipt):
        try:
            return receipt.result()
        except (Refused, Aborted) as error:
            return type(error).__name__

    with Client(url, cluster.token("source:db"), timeout=60) as client:
        producer, receipts = client.producer("db"), []
        with suppress(Aborted):
            for value in VALUES:
                receipts.append(producer.send(insert={"rule": [[value]]}))
                time.sleep(INTERVAL)
        return [outcome(receipt) for receipt in receipts]


def by_typescript(cluster, url):
    return node(TYPESCRIPT, url, cluster.token("source:db"), json.dumps(VALUES), INTERVAL)


def by_command(cluster, url):
    words = [cluster.binary, "write", "db", "--url", url, "--token", cluster.token("source:db")]
    command = subprocess.Popen(words, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    with suppress(BrokenPipeError):
        for value in VALUES:
            command.stdin.write(json.dumps({"insert": {"rule": [[value]]}}).encode())
            time.sleep(INTERVAL)
    printed, said = (text.decode() for text in command.communicate(timeout=120))
    assert f"stopped at transaction {GOOD + 1}" in said
    return [int(line.removeprefix("db:")) for line in printed.split()] + ["InDoubt" if "may be" in said else "Refused"]


@pytest.mark.parametrize("write", [by_python, by_typescript, by_command])
def test_receipts_are_exact_though_writes_are_reordered_and_lost(write):
    """Another producer writes in between, so that no position can be guessed."""
    done = threading.Event()

    def interleave():
        while not done.wait(0.02):
            cluster.append("db")

    with Cluster(network("rule(id: number)")) as cluster:
        link, other = FarLink(cluster, "source:db", jitter=0.025, loss=0.05), threading.Thread(target=interleave)
        other.start()
        try:
            outcomes = write(cluster, link.url)
        finally:
            done.set()
            other.join()
        with cluster.open("operator", "GET", "/v1/sources/db/transactions?limit=100000") as lines:
            log = [
                (each["insert"]["rule"][0][0], each["position"])
                for each in map(json.loads, lines)
                if each.get("insert")
            ]
    assert log == list(enumerate(outcomes[:GOOD]))
    assert outcomes[GOOD] == "Refused"
    assert set(outcomes[GOOD + 1 :]) <= {"Aborted"}
    assert link.sent_ahead
