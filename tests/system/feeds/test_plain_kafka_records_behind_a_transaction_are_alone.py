"""To a source that is `alone`, the Kafka feed writes plain records singly, also after a transaction."""

import pytest
from harness import Cluster, events, network
from harness.kafka import BROKERS, CONTROL_BATCH, TRANSACTIONAL, Kafka, KafkaFeed, pack
from harness.source_db import logged


@pytest.mark.bug(342)
@pytest.mark.kafka
@pytest.mark.parametrize("trigger", [True, False])
def test_plain_kafka_records_behind_a_transaction_are_alone(trigger):
    files = network("item(name: symbol, state: symbol)")
    files["network.toml"] = files["network.toml"].replace("keys.", "alone = true\nkeys.")
    kafka = Kafka(1)
    kafka.send(b"port", {"state": "closed"})
    with Cluster(files) as cluster, KafkaFeed(cluster) as feed:
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl o(x: symbol, y: symbol) .output o o(x, y) :- item(x, y).")
        feed.await_rows(cluster, "item", [("port", "closed")])
        with cluster.open("operator", "GET", "/v1/watch?queries=q") as watch:
            kafka.append(b"other", {"state": "x"}, 0, TRANSACTIONAL * trigger)
            if trigger:
                kafka.append(pack("hh", 0, 1), pack("hi", 0, 0), 0, TRANSACTIONAL | CONTROL_BATCH)
            for key, state in (b"port", "open"), (b"port", "closed"), (b"end", "end"):
                kafka.append(key, {"state": state})
            kafka.ends = {broker: [len(kafka.logs[0])] for broker in BROKERS}
            inserted = []
            for kind, _, event in events(watch):
                inserted += event["changes"]["q"]["insert"] if kind == "diff" else []
                if ["end", "end"] in inserted:
                    break
        assert ["port", "open"] in inserted, f"the open port is in no diff: {inserted}"


@pytest.mark.bug(342)
@pytest.mark.kafka
def test_they_are_alone_where_no_gap_can_have_been_a_replaced_record():
    files = network("item(name: symbol)", unkeyed=["item"])
    files["network.toml"] = files["network.toml"].replace("schema", "alone = true\nschema")
    kafka = Kafka(1)
    kafka.send(None, {"name": "a"})
    with Cluster(files) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [("a",)])
        kafka.append(None, {"name": "b"}, 0, TRANSACTIONAL)
        kafka.append(None, {"name": "c"}, 0, TRANSACTIONAL)
        kafka.append(pack("hh", 0, 1), pack("hi", 0, 0), 0, TRANSACTIONAL | CONTROL_BATCH)
        kafka.append(None, {"name": "d"})
        kafka.send(None, {"name": "e"})
        feed.await_rows(cluster, "item", [(name,) for name in "abcde"])
        written = [sorted(it["insert"]["item"]) for it in logged(cluster) if it.get("insert")]
        assert written == [[["a"]], [["b"], ["c"]], [["d"]], [["e"]]]
