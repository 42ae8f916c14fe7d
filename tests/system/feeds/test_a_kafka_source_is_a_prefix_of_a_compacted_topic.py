"""Every cut of a Kafka source is a state that the topic has had, also if it was compacted while the feed was behind."""

import json

import pytest
from harness import Cluster, events, network
from harness.kafka import LIST_OFFSETS, TRANSACTIONAL, Kafka, KafkaFeed, pack
from harness.source_db import logged

pytestmark = pytest.mark.kafka
EXPOSED = '.decl o(x: number) .output o o(1) :- item("port", "open"), item("route", "public").'


@pytest.mark.bug(341)
@pytest.mark.parametrize(
    ("trigger", "flags"),
    [
        (True, []),
        (False, []),
        (True, ["--split-transactions"]),
    ],
)
def test_a_kafka_source_is_a_prefix_of_a_compacted_topic(trigger, flags):
    kafka = Kafka(1)
    kafka.send(b"port", {"state": "open"})
    kafka.send(b"route", {"state": "private"})
    with Cluster(network("item(name: symbol, state: symbol)")) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/exposed", EXPOSED)
        cluster.ok("operator", "PUT", "/v1/queries/end", '.decl o(x: symbol) .output o o(x) :- item("end", x).')
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [("port", "open"), ("route", "private")])
        kafka.send(b"port", {"state": "closed"})
        kafka.send(b"route", {"state": "public"})
        for n in range(3000):
            kafka.send(b"other-%d" % n, {"state": "x" * 1000})
        kafka.send(b"port", {"state": "closed"})
        kafka.send(b"end", {"state": "end"})
        if trigger:
            kafka.logs[0][2] = b""
        seen = []
        with cluster.open("operator", "GET", "/v1/watch?queries=exposed,end") as watch, KafkaFeed(cluster, *flags):
            for kind, _, event in events(watch):
                if kind == "diff":
                    if "exposed" in event["changes"]:
                        seen.append((event["positions"], event["changes"]["exposed"]))
                    if "end" in event["changes"]:
                        break
        assert not seen, f"a state that the topic never had: {json.dumps(seen)}"


@pytest.mark.bug(341)
@pytest.mark.parametrize("flags", [[], ["--split-transactions"]])
def test_it_is_so_too_if_a_record_is_compacted_away_at_once(flags):
    files = network("item(name: symbol, state: symbol)")
    files["network.toml"] = files["network.toml"].replace("keys.", "alone = true\nkeys.")
    kafka = Kafka(1)
    kafka.send(b"port", {"state": "open"})
    with Cluster(files) as cluster, KafkaFeed(cluster, *flags) as feed:
        feed.await_rows(cluster, "item", [("port", "open")])
        kafka.send(b"route", {"state": "private"})
        feed.await_rows(cluster, "item", [("port", "open"), ("route", "private")])
        # This record closed the port, and the last has replaced it.
        kafka.logs[0].append(b"")
        kafka.append(b"route", {"state": "public"})
        kafka.send(b"port", {"state": "closed"})
        feed.await_rows(cluster, "item", [("port", "closed"), ("route", "public")])
        state = {}
        for transaction in logged(cluster):
            state.update(transaction.get("insert", {}).get("item", []))
            assert state != {"port": "open", "route": "public"}, "a state that the topic never had"


def test_markers_do_not_hold_up_a_feed_that_splits_transactions():
    class Busy(Kafka):
        """Once it has a transaction, its end is always further than a fetch gets."""

        def answer(self, broker, kind, body):
            answer = super().answer(broker, kind, body)
            is_ahead = kind == LIST_OFFSETS and answer.endswith(pack("q", 3))
            return answer[:-8] + pack("q", 4) if is_ahead else answer

    kafka = Busy(1)
    kafka.send(b"a", {})
    with Cluster(network("item(name: symbol)")) as cluster, KafkaFeed(cluster, "--split-transactions") as feed:
        feed.await_rows(cluster, "item", [("a",)])
        kafka.append(b"b", {}, 0, TRANSACTIONAL)
        kafka.commit()
        kafka.publish()
        feed.await_rows(cluster, "item", [("a",), ("b",)])
