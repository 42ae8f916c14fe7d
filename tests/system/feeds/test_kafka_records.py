"""Which rows a Kafka feed makes of a topic's records."""

import json

import pytest
from harness import Cluster, eventually, network, rows, settled
from harness.kafka import Kafka, KafkaFeed, offsets

pytestmark = pytest.mark.kafka
ZONES = network("item(id: number, zone: symbol)")
NAMES = network("item(name: symbol)")


def event(op, before=None, after=None):
    return {"before": before, "after": after, "source": {"table": "item"}, "op": op, "ts_ms": 1}


def with_schema(payload):
    return payload and {"schema": {"type": "struct", "fields": []}, "payload": payload}


@pytest.mark.parametrize("wrap", [lambda payload: payload, with_schema], ids=["plain", "with_schemas"])
def test_a_source_follows_debeziums_events(wrap):
    def send(id, value):
        kafka.send(wrap(id and {"id": id}), wrap(value))

    kafka = Kafka(1)
    for id in 1, 2, 3:
        send(id, event("r", after={"id": id, "zone": "eu"}))
    send(2, event("d", before={"id": 2, "zone": ""}))
    send(2, None)
    send(3, event("u", after={"id": 3, "zone": None}))
    with Cluster(ZONES) as cluster, KafkaFeed(cluster, "--null", "item.zone=none") as feed:
        feed.await_rows(cluster, "item", [(1, "eu"), (3, "none")])
        send(1, event("d", before={"id": 1}))
        feed.await_rows(cluster, "item", [(3, "none")])
        send(None, event("t"))
        send(4, event("c", after={"id": 4, "zone": 12.5}))
        feed.await_rows(cluster, "item", [(4, "12.5")])


def test_a_truncate_that_has_no_order_with_other_partitions_stops_the_feed():
    kafka = Kafka(1, 1)
    kafka.send(None, event("t"))
    with Cluster(ZONES) as cluster, KafkaFeed(cluster) as feed:
        assert "partition 0, offset 0: this is Debezium's TRUNCATE" in feed.error()


def test_rows_never_mix_two_values_for_null():
    kafka = Kafka(1)
    kafka.send(b"1", {"zone": "eu"})
    with Cluster(ZONES) as cluster:
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [(1, "eu")])
        kafka.send(b"2", {})
        with KafkaFeed(cluster, "--null", "item.zone=none") as feed:
            feed.await_rows(cluster, "item", [(1, "eu"), (2, "none")])
            assert "snapshot" not in feed.log()
        kafka.send(b"3", {})
        with KafkaFeed(cluster, "--null", "item.zone=other") as feed:
            feed.await_rows(cluster, "item", [(1, "eu"), (2, "other"), (3, "other")])


def test_a_checkpoint_of_version_0_5_is_gone_on_from():
    kafka = Kafka(1)
    for id in b"1", b"2":
        kafka.send(id, {})
    topic = {"relation": "item", "id": "MDEyMzQ1Njc4OWFiY2RlZg", "offsets": [1]}
    with Cluster(ZONES) as cluster:
        checkpoint = json.dumps({"cluster": "cluster", "topics": {"item": topic}})
        cluster.write("db", producer="feed", seq=1, checkpoint=checkpoint, insert={"item": [[1, "kept"]]})
        with KafkaFeed(cluster, "--null", "item.zone=none") as feed:
            feed.await_rows(cluster, "item", [(1, "kept"), (2, "none")])


@pytest.mark.bug(220)
@pytest.mark.parametrize("own, other", [(b"%b", b'"a"'), (b'{"name":"%b"}', b'{"name": "a"}')])
def test_a_tombstone_in_another_spelling_deletes_no_row(own, other):
    kafka = Kafka(1)
    kafka.send(own % b"a", {})
    with Cluster(NAMES) as cluster:
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [("a",)])
        kafka.send(other, None)
        kafka.send(own % b"b", {})
        with KafkaFeed(cluster) as feed:
            assert "offset 1: the key differs from the topic's other keys" in feed.error()
        for flags in [], ["--resnapshot"]:
            with KafkaFeed(cluster, "--skip-bad-rows", *flags) as feed:
                eventually(lambda: not flags or "the snapshot is written" in feed.log())  # noqa: B023
                feed.await_rows(cluster, "item", [("a",), ("b",)])
                assert settled(cluster, "item") == [("a",), ("b",)]


@pytest.mark.bug(220)
def test_only_the_operator_says_which_of_two_spellings_makes_rows():
    kafka = Kafka(1)
    with Cluster(NAMES) as cluster:
        with KafkaFeed(cluster, "--skip-bad-rows") as feed:
            kafka.send(b"stray", {})
            feed.await_rows(cluster, "item", [("stray",)])
            kafka.send({"name": "a"}, {})
            assert "--key item=EXAMPLE" in feed.error()
        with KafkaFeed(cluster, "--skip-bad-rows", "--key", 'item={"name": "x"}') as feed:
            feed.await_rows(cluster, "item", [("a",)])
        kafka.send(b"a", None)
        kafka.send(b'"b"', {})
        with KafkaFeed(cluster, "--key", "item=any") as feed:
            feed.await_rows(cluster, "item", [("b",)])


@pytest.mark.bug(220)
def test_a_stray_first_record_that_does_not_fit_sets_no_spelling():
    kafka = Kafka(1)
    kafka.send(b"test", b"hello")
    for name in "abc":
        kafka.send({"name": name}, {})
    with Cluster(NAMES) as cluster, KafkaFeed(cluster, "--skip-bad-rows") as feed:
        feed.await_rows(cluster, "item", [("a",), ("b",), ("c",)])


@pytest.mark.bug(217)
@pytest.mark.parametrize(
    "later, expected",
    [
        ([b'{"id":1,"port":"x"}', b'{"port":"x"}', b"junk"], [(2, 22)]),
        ([event("u", after={"id": 1, "port": "x"})], [(2, 22)]),
        ([rb'{"id":1,"port":0,"note":"\ud83d"}', b'{"id":2,"port":0,"size":1e999}'], [(1, 0), (2, 0)]),
    ],
    ids=["a_column", "in_an_envelope", "a_field_that_is_not_fed"],
)
def test_a_bad_record_without_a_key_leaves_no_earlier_row(later, expected):
    kafka = Kafka(1)
    for value in {"id": 1, "port": 22}, {"id": 2, "port": 22}, *later, {"id": 3, "port": 22}:
        kafka.send(None, value)
    with Cluster(network("item(id: number, port: number)")) as cluster, KafkaFeed(cluster, "--skip-bad-rows"):
        assert eventually(lambda: rows(cluster, "item")) == [*expected, (3, 22)]


@pytest.mark.bug(223)
def test_a_tombstone_spares_the_row_of_a_key_without_columns():
    kafka = Kafka(1)
    files = {"network.toml": '[sources.db]\nschema = "db.dl"\nkeys.item = []\n', "db.dl": ".decl item(mode: symbol)"}
    with Cluster(files) as cluster, KafkaFeed(cluster) as feed:
        for key, mode in (b"v1", "open"), (b"v2", "closed"):
            kafka.send(key, {"mode": mode})
            feed.await_rows(cluster, "item", [(mode,)])
        kafka.send(b"v1", None)
        eventually(lambda: offsets(cluster) == [3] or feed.has_stopped())
        assert settled(cluster, "item") == [("closed",)]


@pytest.mark.bug(428)
def test_an_envelope_is_read_as_one_though_a_column_is_beside_it():
    kafka = Kafka(1)
    for id in 1, 2:
        kafka.send({"id": id}, event("c", after={"id": id, "zone": "eu"}) | {"id": id})
    kafka.send({"id": 1}, event("d", before={"id": 1}) | {"id": 1})
    kafka.send({"id": 3}, event("d", before={"id": 9}) | {"id": 3, "zone": "of an audit table"})
    with Cluster(ZONES) as cluster, KafkaFeed(cluster, "--null", "item.zone=none") as feed:
        feed.await_rows(cluster, "item", [(2, "eu"), (3, "of an audit table")])
        kafka.send({"id": 2}, event("d") | {"id": 2, "zone": "eu", "source": {"connector": "mysql"}})
        feed.await_rows(cluster, "item", [(3, "of an audit table")])
        kafka.send({"id": 4}, event("c", after={"id": 4}) | {"zone": "eu"})
        assert "`zone` is beside Debezium's `after`" in feed.error()
