"""A snapshot that a Kafka feed takes by itself skips no state of a source that is `alone`, or the feed stops (F14)."""

import json
import threading

import pytest
from harness import Cluster, eventually, network, rows, wait_for
from harness.kafka import FETCH, TRANSACTIONAL, Kafka, KafkaFeed
from harness.source_db import logged
from harness.steps import run

pytestmark = [pytest.mark.kafka, pytest.mark.bug(1290)]


def alone(relation="item(id: number, state: number)", settings=""):
    files = network(relation)
    return files | {"network.toml": files["network.toml"].replace("keys.", f"alone = true\n{settings}keys.")}


def write_as_earlier(cluster, row):
    """As version 0.8.0 does with a topic's first record. The checkpoint has no lease, so that counts as lapsed."""
    topic = {"relation": "item", "id": "MDEyMzQ1Njc4OWFiY2RlZg", "offsets": [1]}
    checkpoint = json.dumps({"cluster": "cluster", "topics": {"item": topic}})
    cluster.write("db", producer="feed", seq=1, checkpoint=checkpoint, insert={"item": [row]})


def states(cluster, after=0):
    """Each state that a source with a key has had, as its rows' values in the order of their keys."""
    present, seen = {}, [[]]
    for transaction in logged(cluster, after):
        if transaction.get("clear"):
            present.clear()
        present.update(transaction.get("insert", {}).get("item", []))
        if (state := [present[key] for key in sorted(present)]) != seen[-1]:
            seen.append(state)
    return seen[1:]


def topic(*values):
    kafka = Kafka(1)
    for state in values:
        kafka.send(None, {"id": 1, "state": state})
    return kafka


@pytest.mark.parametrize("cause", ["default", "undone"])
def test_the_states_after_a_restored_backup_are_written_again(cause):
    """The feed suspects that an earlier version has filled a column, or the restore undoes its `--resnapshot`."""
    kafka = topic(1)
    with Cluster(alone(settings="defaults.item.state = 0\n" * (cause == "default"))) as cluster:
        write_as_earlier(cluster, [1, 1])
        run(cluster, "backup", cluster.folder / "backup")
        position = cluster.ok("operator", "GET", "/v1/sources/db/producers/feed")["position"]
        with KafkaFeed(cluster, *["--resnapshot"] * (cause == "undone")) as feed:
            for state in 2, 3, 4:
                kafka.send(None, {"id": 1, "state": state})
                feed.await_rows(cluster, "item", [(1, state)])

            cluster.restore(cluster.folder / "backup")

            eventually(lambda: "taking a snapshot" in feed.log())
            feed.await_rows(cluster, "item", [(1, 4)])
            assert states(cluster, position) == [[1], [2], [3], [4]]


def test_each_partition_is_read_again_only_as_far_as_the_source_had_it():
    kafka = Kafka(1, 2)
    kafka.transact(1, 2)
    kafka.publish()
    with Cluster(alone()) as cluster:
        with KafkaFeed(cluster, "--null", "item.state=0") as feed:
            feed.await_rows(cluster, "item", [(1, 0), (2, 0)])
        for state in 2, 3, 4:
            kafka.send(None, {"id": 1, "state": state})

        with KafkaFeed(cluster, "--null", "item.state=1") as feed:
            feed.await_rows(cluster, "item", [(1, 4), (2, 1)])
            assert states(cluster) == [[0, 0], [1, 1], [2, 1], [3, 1], [4, 1]]


def test_the_backlog_of_a_lapsed_lease_is_written_transaction_by_transaction():
    kafka = topic(1)
    for transaction in (2, 3), (4,), (5, 6):
        for state in transaction:
            kafka.append(None, {"id": 1, "state": state}, 0, TRANSACTIONAL)
        kafka.commit()
    kafka.publish()
    with Cluster(alone()) as cluster:
        write_as_earlier(cluster, [1, 1])
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [(1, 6)])
            assert "lost tombstones" in feed.log() and states(cluster) == [[1], [3], [4], [6]]


def test_the_states_after_an_outdated_decimal_are_written():
    decimal = {"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "0"}}
    fields = [{"type": "int32", "field": "id"}, {"type": "array", "items": decimal, "field": "state"}]
    kafka = Kafka(1)
    for state in "AQ==", "Ag==", "Aw==":
        kafka.send(None, {"schema": {"type": "struct", "fields": fields}, "payload": {"id": 1, "state": [state]}})
    with Cluster(alone("item(id: number, state: symbol)")) as cluster:
        write_as_earlier(cluster, [1, '["AQ=="]'])
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [(1, "[3]")])
            assert states(cluster) == [['["AQ=="]'], ["[1]"], ["[2]"], ["[3]"]]


@pytest.mark.parametrize("cause", ["compacted", "broken off"])
def test_a_feed_stops_if_its_snapshot_cannot_end_where_it_left_off(cause):
    kafka = topic(1)
    with Cluster(alone()) as cluster:
        if cause == "compacted":
            with KafkaFeed(cluster, "--null", "item.state=0") as feed:
                feed.await_rows(cluster, "item", [(1, 1)])
            kafka.logs[0][0] = b""
        else:
            unasked = '{"snapshot":"unasked"}'
            cluster.write("db", producer="feed", seq=1, checkpoint=unasked, insert={"item": [[1, 1]]})
        for state in 2, 3:
            kafka.send(None, {"id": 1, "state": state})

        with KafkaFeed(cluster, "--null", "item.state=1") as feed:
            assert wait_for(feed.has_stopped) and "could skip states" in feed.error() and cause in feed.error()
        assert rows(cluster, "item") == [(1, 1)]

        with KafkaFeed(cluster, "--null", "item.state=1", "--resnapshot") as feed:
            feed.await_rows(cluster, "item", [(1, 3)])


def test_compaction_stops_no_snapshot_of_a_source_that_had_all_records():
    kafka = topic(1, None)
    with Cluster(alone()) as cluster:
        with KafkaFeed(cluster, "--null", "item.state=2") as feed:
            feed.await_rows(cluster, "item", [(1, 2)])
        kafka.logs[0][0] = b""
        with KafkaFeed(cluster, "--null", "item.state=3") as feed:
            feed.await_rows(cluster, "item", [(1, 3)])


def test_a_feed_stops_if_its_source_becomes_alone_between_the_parts_of_its_snapshot(monkeypatch):
    """The answer to a part tells the feed so. Kafka serves no record until the `apply` has returned."""
    kafka, relation, is_served = topic("1"), "item(id: number, state: symbol)", threading.Event()
    answer = kafka.answer

    def answer_when_served(broker, kind, body):
        assert kind != FETCH or is_served.wait(120)
        return answer(broker, kind, body)

    with Cluster(network(relation)) as cluster:
        with KafkaFeed(cluster, "--null", "item.state=a") as feed:
            feed.await_rows(cluster, "item", [(1, "1")])
        for number in range(2, 100):
            kafka.send(None, {"id": number, "state": "x" * 200_000})
        monkeypatch.setattr(kafka, "answer", answer_when_served)

        with KafkaFeed(cluster, "--null", "item.state=b") as feed:
            eventually(lambda: "taking a snapshot" in feed.log())
            cluster.define(alone(relation))
            run(cluster, "apply", cluster.folder / "network.toml")
            for state in "2", "3":
                kafka.send(None, {"id": 1, "state": state})
            is_served.set()

            assert wait_for(feed.has_stopped, 60) and "could skip states" in feed.error()
        assert rows(cluster, "item") == [(1, "1")]


def test_a_restore_to_before_the_first_snapshot_gives_what_a_new_feed_would():
    kafka = topic(1)
    with Cluster(alone()) as cluster:
        run(cluster, "backup", cluster.folder / "backup")
        with KafkaFeed(cluster) as feed:
            for state in 2, 3:
                kafka.send(None, {"id": 1, "state": state})
                feed.await_rows(cluster, "item", [(1, state)])

            cluster.restore(cluster.folder / "backup")

            feed.await_rows(cluster, "item", [(1, 3)])
            kafka.send(None, {"id": 1, "state": 4})
            kafka.send(None, {"id": 1, "state": 5})
            feed.await_rows(cluster, "item", [(1, 5)])
            assert states(cluster) == [[3], [4], [5]]
