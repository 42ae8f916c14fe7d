"""To a source that is `alone`, the Kafka feed writes each upstream transaction by itself."""

import json

import pytest
from harness import Cluster, events, eventually, network, rows
from harness.kafka import BROKERS, CONTROL_BATCH, TRANSACTIONAL, Kafka, KafkaFeed, pack

pytestmark = pytest.mark.kafka


@pytest.mark.bug(342)
@pytest.mark.parametrize(
    ("trigger", "transactional"),
    [
        (False, False),
        (False, True),
        (True, False),
        pytest.param(True, True, marks=pytest.mark.known_issue(342, match="in no diff")),
    ],
)
def test_a_kafka_feed_writes_each_transaction_alone(trigger, transactional):
    def produce(key, state):
        kafka.append(key, {"state": state}, 0, TRANSACTIONAL * transactional)
        if transactional:
            kafka.append(pack("hh", 0, 1), pack("hi", 0, 0), 0, TRANSACTIONAL | CONTROL_BATCH)

    def publish():
        kafka.ends = {broker: [len(kafka.logs[0])] for broker in BROKERS}

    files = network("item(name: symbol, state: symbol)")
    files["network.toml"] = files["network.toml"].replace("keys.", "alone = true\nkeys.")
    kafka = Kafka(1)
    kafka.send(b"port", {"state": "closed"})
    with Cluster(files) as cluster, KafkaFeed(cluster) as feed:
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl o(x: symbol, y: symbol) .output o o(x, y) :- item(x, y).")
        feed.await_rows(cluster, "item", [("port", "closed")])
        with cluster.open("operator", "GET", "/v1/watch?queries=q") as watch:
            produce(b"port", "open")
            if not trigger:
                publish()
                feed.await_rows(cluster, "item", [("port", "open")])
            produce(b"port", "closed")
            produce(b"end", "end")
            publish()
            inserted = []
            for kind, _, event in events(watch):
                if kind == "diff":
                    inserted += event["changes"]["q"].get("insert", [])
                    if ["end", "end"] in inserted:
                        break
        assert ["port", "open"] in inserted, f"the open port is in no diff: {inserted}"


@pytest.mark.bug(342)
@pytest.mark.parametrize("transactional", [False, True], ids=["plain", "one transaction"])
def test_a_backlog_that_the_feed_cannot_hold_is_written_as_it_was_produced(transactional):
    # The value for null makes large rows of small records.
    flags, files = ["--null", "item.state=" + "x" * 100_000], network("item(name: symbol, state: symbol)")
    files["network.toml"] = files["network.toml"].replace("keys.", "alone = true\nkeys.")
    kafka = Kafka(1)
    kafka.send(b"port", {"state": "closed"})
    with Cluster(files) as cluster, KafkaFeed(cluster, *flags) as feed:
        feed.await_rows(cluster, "item", [("port", "closed")])
        path = f"/v1/sources/db/transactions?after={cluster.write('db')}&limit=10"
        for state in ["open", "closed", *[None] * 200, "end"]:
            kafka.append(b"port", {"state": state}, 0, TRANSACTIONAL * transactional)
        if transactional:
            kafka.append(pack("hh", 0, 1), pack("hi", 0, 0), 0, TRANSACTIONAL | CONTROL_BATCH)
        kafka.ends = {broker: [len(kafka.logs[0])] for broker in BROKERS}
        eventually(lambda: rows(cluster, "item") != [("port", "closed")])
        with cluster.open("operator", "GET", path) as log:
            first = next(
                it["insert"]["item"] for it in map(json.loads, log) if it.get("insert") and not it.get("continued")
            )
        assert first == [["port", "end" if transactional else "open"]]
