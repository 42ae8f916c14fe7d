"""To a source that is `alone`, the Kafka feed writes each upstream transaction by itself."""

import json

import pytest
from harness import Cluster, events, eventually, network, rows
from harness.kafka import BROKERS, CONTROL_BATCH, TRANSACTIONAL, Kafka, KafkaFeed, pack
from harness.source_db import logged

pytestmark = pytest.mark.kafka


@pytest.mark.bug(342)
@pytest.mark.parametrize(
    ("trigger", "transactional"),
    [
        (False, False),
        (False, True),
        (True, False),
        (True, True),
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


NAMES = network("item(name: symbol)")
NAMES["network.toml"] = NAMES["network.toml"].replace("keys.", "alone = true\nkeys.")


def writes(cluster):
    """The names that each write has inserted."""
    inserts = [it["insert"]["item"] for it in logged(cluster) if it.get("insert")]
    return ["".join(sorted(name for (name,) in rows)) for rows in inserts]


@pytest.mark.bug(342)
@pytest.mark.parametrize(
    ("log", "expected"),
    [
        # To a consumer these three look the same. A digit is a producer, and a dot its marker.
        ("b1 c1 .1 d2 .2", ["bc", "d"]),
        ("b1 c2 .1 d2 .2", ["b", "cd"]),
        ("b2 c1 .1 d2 .2", ["bcd"]),
        ("b1 .2 c1 .1 d", ["bc", "d"]),
        ("b1 c d1 e .1 f", ["bcd", "e", "f"]),
    ],
)
def test_a_write_ends_wherever_no_transaction_has_records_on_both_sides(log, expected):
    kafka = Kafka(1)
    kafka.send(b"a", {})
    with Cluster(NAMES) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [("a",)])
        for name, *producer in log.split():
            if name == ".":
                kafka.commit(0, int(*producer))
            else:
                kafka.append(name.encode(), {}, 0, TRANSACTIONAL * len(producer), int(*producer))
        kafka.publish()
        feed.await_rows(cluster, "item", [(name,) for name in "a" + "".join(expected)])
        eventually(lambda: "".join(writes(cluster)).endswith(expected[-1]))
        assert writes(cluster) == ["a", *expected]


@pytest.mark.bug(342)
def test_a_feed_of_several_partitions_stops_at_a_transaction_unless_it_may_split_it():
    def transact(*names):
        for partition, name in enumerate(names):
            kafka.append(name, {}, partition, TRANSACTIONAL)
            kafka.commit(partition)
        kafka.publish()

    kafka = Kafka(1, 1)
    transact(b"a", b"b")
    with Cluster(NAMES) as cluster:
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [("a",), ("b",)])
            transact(b"c", b"d")
            eventually(lambda: feed.has_stopped() or len(rows(cluster, "item")) > 2)
            assert len(rows(cluster, "item")) == 2, "these may have been two transactions"
            assert "--split-transactions" in feed.error()
        with KafkaFeed(cluster, "--split-transactions") as feed:
            feed.await_rows(cluster, "item", [(name,) for name in "abcd"])
            eventually(lambda: len("".join(writes(cluster))) == 4)
            assert sorted(writes(cluster)) == ["ab", "c", "d"]
