"""A running feed writes each upstream transaction by itself as soon as `apply` has made its source `alone`."""

import pytest
from harness import Cluster, Feed, Postgres, events, network
from harness.kafka import BROKERS, Kafka, KafkaFeed
from harness.steps import apply

PLAIN = network("item(name: symbol, state: symbol)")
ALONE = PLAIN | {"network.toml": PLAIN["network.toml"].replace("keys.", "alone = true\nkeys.")}
STATES = [f"s{n}" for n in range(10)]


def states_seen_after_apply(cluster, feed, produce):
    cluster.ok("operator", "PUT", "/v1/queries/q", ".decl o(y: symbol) .output o o(y) :- item(_, y).")
    feed.await_rows(cluster, "item", [("port", "closed")])
    with cluster.open("operator", "GET", "/v1/watch?queries=q") as watch:
        stream = events(watch)
        next(event for _, _, event in stream if "closed" in str(event))
        apply(cluster, ALONE)
        produce()
        inserted = []
        for kind, _, event in stream:
            inserted += [state for (state,) in event["changes"]["q"]["insert"]] if kind == "diff" else []
            if STATES[-1] in inserted:
                break
        return inserted


@pytest.mark.bug(545)
@pytest.mark.kafka
def test_a_burst_of_kafka_records_is_seen_state_by_state():
    def produce():
        for state in STATES:
            kafka.append(b"port", {"state": state})
        kafka.ends = {broker: [len(kafka.logs[0])] for broker in BROKERS}

    kafka = Kafka(1)
    kafka.send(b"port", {"state": "closed"})
    with Cluster(PLAIN) as cluster, KafkaFeed(cluster) as feed:
        assert states_seen_after_apply(cluster, feed, produce) == STATES


@pytest.mark.bug(545)
def test_a_burst_of_postgres_transactions_is_seen_state_by_state():
    burst = "".join(f"BEGIN; UPDATE item SET state = '{state}'; COMMIT;" for state in STATES)
    with Postgres() as postgres, Cluster(PLAIN) as cluster:
        postgres.sql("CREATE TABLE item (name text PRIMARY KEY, state text)")
        postgres.sql("INSERT INTO item VALUES ('port', 'closed')")
        with Feed(cluster, postgres) as feed:
            assert states_seen_after_apply(cluster, feed, lambda: postgres.sql(burst)) == STATES
