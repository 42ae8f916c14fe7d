"""A Kafka feed keeps a source equal to its topic, or stops, though version 0.8.0 has taken the latest snapshot.

The rows and checkpoints that the tests write are those that 0.8.0 makes of the topic's first record.
"""

import json

import pytest
from harness import Cluster, eventually, network, rows, wait_for
from harness.kafka import Kafka, KafkaFeed
from harness.steps import apply, run

pytestmark = pytest.mark.kafka
DECIMAL = {"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}}
PRICE = {"type": "struct", "fields": [DECIMAL | {"field": "net"}]}
OLD = {"net": "A9Q="}


def wrapped(**fields):
    schemas = [(PRICE if isinstance(it, dict) else {"type": "string"}) | {"field": name} for name, it in fields.items()]
    return {"schema": {"type": "struct", "fields": schemas}, "payload": fields}


def with_added_column():
    wide = network("item(id: number, exposed: number)")
    return wide | {"network.toml": wide["network.toml"].replace("keys.", "defaults.item.exposed = 0\nkeys.")}


def write_as_earlier(cluster, row, seq=1):
    topic = {"relation": "item", "id": "MDEyMzQ1Njc4OWFiY2RlZg", "offsets": [1]}
    checkpoint = json.dumps({"cluster": "cluster", "topics": {"item": topic}})
    cluster.write("db", producer="feed", seq=seq, checkpoint=checkpoint, insert={"item": [row]})


@pytest.mark.bug(1170)
@pytest.mark.parametrize("flags", [[], ["--skip-bad-rows"]], ids=["plain", "skipping"])
def test_a_tombstone_deletes_the_row_whose_key_is_in_base_64(flags):
    kafka = Kafka(1)
    kafka.send(wrapped(price=OLD), wrapped(name="first"))
    kafka.send(wrapped(price=OLD), None)
    kafka.send(wrapped(price={"net": "A9U="}), wrapped(name="second"))
    with Cluster(network("item(price: symbol, name: symbol)")) as cluster:
        write_as_earlier(cluster, [json.dumps(OLD), "first"])
        with KafkaFeed(cluster, *flags) as feed:
            feed.await_rows(cluster, "item", [('{"net": 9.81}', "second")])


@pytest.mark.bug(1170)
@pytest.mark.parametrize("start", [0, 1], ids=["whole", "expired"])
def test_equal_decimals_become_equal_values(start):
    kafka = Kafka(1)
    for name in "first", "second":
        kafka.send(None, wrapped(name=name, price=OLD))
    kafka.start = start
    with Cluster(network("item(name: symbol, price: json)")) as cluster:
        write_as_earlier(cluster, ["first", OLD])
        if start:
            with KafkaFeed(cluster) as feed:
                assert wait_for(feed.has_stopped) and "base 64" in feed.error() and "--resnapshot" in feed.error()
            assert rows(cluster, "item") == [("first", '{"net":"A9Q="}')]
        expected = [(name, '{"net":9.8}') for name in ["first", "second", "third"][start:]]
        with KafkaFeed(cluster, *["--resnapshot"] * start) as feed:
            feed.await_rows(cluster, "item", expected[:-1])

        kafka.send(None, wrapped(name="third", price=OLD))
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", expected)
            assert "snapshot" not in feed.log()


@pytest.mark.bug(1170)
def test_decimals_that_become_what_they_did_cause_no_snapshot():
    kafka = Kafka(1)
    for name in "first", "second":
        kafka.send(None, wrapped(name=name, price={"net": 9.8}, unfed=OLD))
    kafka.start = 1
    with Cluster(network("item(name: symbol, price: json)")) as cluster:
        write_as_earlier(cluster, ["first", {"net": 9.8}])
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [("first", '{"net":9.8}'), ("second", '{"net":9.8}')])


@pytest.mark.bug(1177)
@pytest.mark.parametrize("filler", ["earlier", "unasked"])
def test_a_column_that_a_restore_has_undone_is_filled_again(filler):
    """The column is filled by a snapshot of 0.8.0, or by one that another `--null` causes."""
    kafka = Kafka(1)
    kafka.send(None, {"id": 1, "exposed": 1})
    with Cluster(network("item(id: number)")) as cluster:
        if filler == "earlier":
            write_as_earlier(cluster, [1])
        else:
            with KafkaFeed(cluster, "--null", "item.id=-1") as feed:
                feed.await_rows(cluster, "item", [(1,)])
        run(cluster, "backup", cluster.folder / "backup")
        apply(cluster, with_added_column())
        if filler == "earlier":
            write_as_earlier(cluster, [1, 1], seq=2)
        else:
            with KafkaFeed(cluster, "--null", "item.id=-2") as feed:
                feed.await_rows(cluster, "item", [(1, 1)])
        with KafkaFeed(cluster) as feed:
            kafka.send(None, {"id": 2, "exposed": 1})
            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])

            cluster.restore(cluster.folder / "backup")
            eventually(lambda: "has lost a column" in feed.log())
            apply(cluster)

            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])


@pytest.mark.bug(1177)
@pytest.mark.parametrize("start", [0, 1], ids=["whole", "expired"])
def test_a_restore_to_just_before_an_earlier_version_filled_a_column_is_noticed(start):
    kafka = Kafka(1)
    kafka.send(None, {"id": 1, "exposed": 1})
    kafka.start = start
    with Cluster(network("item(id: number)")) as cluster:
        write_as_earlier(cluster, [1])
        apply(cluster, with_added_column())
        run(cluster, "backup", cluster.folder / "backup")
        write_as_earlier(cluster, [1, 1], seq=2)
        with KafkaFeed(cluster) as feed:
            kafka.send(None, {"id": 2, "exposed": 1})
            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])

            cluster.restore(cluster.folder / "backup")

            if start:
                assert wait_for(feed.has_stopped) and "filled a column" in feed.error()
            else:
                feed.await_rows(cluster, "item", [(1, 1), (2, 1)])


def test_a_restore_to_after_the_upgrade_causes_no_snapshot():
    kafka = Kafka(1)
    for id in 1, 2:
        kafka.send(None, {"id": id, "exposed": 1})
    kafka.start = 1
    with Cluster(with_added_column()) as cluster:
        write_as_earlier(cluster, [1, 1])
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])
        run(cluster, "backup", cluster.folder / "backup")
        with KafkaFeed(cluster) as feed:
            kafka.send(None, {"id": 3, "exposed": 1})
            feed.await_rows(cluster, "item", [(1, 1), (2, 1), (3, 1)])

            cluster.restore(cluster.folder / "backup")

            feed.await_rows(cluster, "item", [(1, 1), (2, 1), (3, 1)])


@pytest.mark.known_issue(1177, match="filled a column")
def test_a_restore_to_just_after_an_earlier_version_filled_a_column_causes_no_snapshot():
    kafka = Kafka(1)
    kafka.send(None, {"id": 1, "exposed": 1})
    kafka.start = 1
    with Cluster(with_added_column()) as cluster:
        write_as_earlier(cluster, [1, 1])
        run(cluster, "backup", cluster.folder / "backup")
        with KafkaFeed(cluster) as feed:
            kafka.send(None, {"id": 2, "exposed": 1})
            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])

            cluster.restore(cluster.folder / "backup")

            wait_for(lambda: feed.has_stopped() or rows(cluster, "item") == [(1, 1), (2, 1)])
            assert not feed.has_stopped(), feed.error()
