"""A feed takes a document with the name that `serde_json` keeps for itself."""

import json

import pytest
from harness import Cluster, Feed, Postgres, network
from harness.kafka import Kafka, KafkaFeed
from harness.odd_values import SPECIAL

DOCUMENT = {"tags": {SPECIAL: "x"}}
TEXT = json.dumps(DOCUMENT, separators=(",", ":"))
FILES = network("item(id: number, doc: json)")


@pytest.mark.bug(1078)
def test_no_json_document_stops_a_postgres_feed():
    with Cluster(FILES) as cluster, Postgres() as postgres:
        postgres.sql("CREATE TABLE item (id int PRIMARY KEY, doc jsonb NOT NULL)")
        postgres.sql(f"INSERT INTO item VALUES (1, '{TEXT}')")
        with Feed(cluster, postgres) as feed:
            feed.await_rows(cluster, "item", [(1, TEXT)])
            postgres.sql(f"INSERT INTO item VALUES (2, '{TEXT}'); DELETE FROM item WHERE id = 1")
            feed.await_rows(cluster, "item", [(2, TEXT)])


@pytest.mark.kafka
@pytest.mark.bug(1078)
def test_no_json_document_stops_a_kafka_feed():
    kafka = Kafka(1)
    kafka.send(None, {"id": 1, "doc": DOCUMENT})
    kafka.send(None, {"id": 2, "doc": TEXT})
    with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [(1, TEXT), (2, TEXT)])
