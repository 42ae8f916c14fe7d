"""Debezium's placeholder for a large value that an update has left alone never becomes a value of the source."""

import json

import pytest
from harness import Cluster, eventually, network, rows
from harness.kafka import Kafka, KafkaFeed

TEXT = "__debezium_unavailable_value"
PLACEHOLDERS = {"integers": list(TEXT.encode()), "uuids": ["b68a35a7-17ad-35b3-af2a-ae46edb4545a"], "texts": [TEXT]}


@pytest.mark.bug(553)
@pytest.mark.kafka
@pytest.mark.parametrize("form", PLACEHOLDERS)
def test_debeziums_placeholder_in_an_array_is_no_value(form):
    def send(op, zone, members):
        row = {"id": 1, "zone": zone, "members": members}
        kafka.send({"id": 1}, {"op": op, "before": None, "after": row, "source": {"connector": "postgresql"}})

    kafka, members = Kafka(1), list(range(1000))
    before = [(1, "eu", json.dumps(members))]
    send("c", "eu", members)
    with Cluster(network("item(id: number, zone: symbol, members: symbol)")) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", before)
        send("u", "us", PLACEHOLDERS[form])
        eventually(lambda: feed.has_stopped() or rows(cluster, "item") != before)
        assert rows(cluster, "item") == before, "the source has a value that the table never had"
        assert "REPLICA IDENTITY FULL" in feed.error()
