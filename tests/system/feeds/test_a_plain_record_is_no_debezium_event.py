"""A plain record is never read as Debezium's event, nor such an event as a plain record. One in doubt is refused."""

import pytest
from harness import Cluster, network, settled, wait_for
from harness.kafka import Kafka, KafkaFeed, offsets


def has_read(cluster, records):
    return cluster.call("operator", "GET", "/v1/sources/db/producers/feed")[1].get("checkpoint") and offsets(
        cluster
    ) == [records]


@pytest.mark.bug(435)
@pytest.mark.parametrize("op", ["d", "t"])
@pytest.mark.parametrize("note", [{}, {"note": None}], ids=["trigger", "control"])
def test_a_plain_record_is_no_debezium_event(note, op):
    kafka, source = Kafka(1), {"app": "billing"}
    kafka.send({"id": 1}, {"id": 1, "op": "c", "source": source, "note": "new"})
    kafka.send({"id": 2}, {"id": 2, "op": op, "source": source} | note)
    files = network("item(id: number, op: symbol, note: symbol)")
    with Cluster(files) as cluster, KafkaFeed(cluster, "--null", "item.note=none") as feed:
        wait_for(lambda: has_read(cluster, 2) or feed.has_stopped())
        has = settled(cluster, "item")
        assert has == [(1, "c", "new"), (2, op, "none")], f"{has}, stopped: {feed.has_stopped() and feed.error()}"


@pytest.mark.bug(428)
@pytest.mark.parametrize("source", [{}, {"source": {"connector": "mysql"}}], ids=["trigger", "control"])
def test_an_envelope_without_its_source_is_one_though_a_column_is_beside_it(source):
    kafka = Kafka(1)
    for id in 1, 2:
        kafka.send({"id": id}, {"id": id, "op": "c", "before": None, "after": {"id": id, "zone": "eu"}} | source)
    kafka.send({"id": 1}, {"id": 1, "op": "d", "before": {"id": 1}, "after": None} | source)
    with (
        Cluster(network("item(id: number, zone: symbol)")) as cluster,
        KafkaFeed(cluster, "--null", "item.zone=none") as feed,
    ):
        wait_for(lambda: has_read(cluster, 3) or feed.has_stopped())
        assert settled(cluster, "item") == [(2, "eu")], settled(cluster, "item")


IN_DOUBT = {
    "connector": {"source": {"connector": "billing"}},
    "images": {"zone": "eu", "before": {"id": 1, "zone": "eu"}, "after": None},
    "no-row": {"before": None, "after": None},
}


@pytest.mark.bug(435)
@pytest.mark.parametrize("case", IN_DOUBT)
def test_a_record_that_may_be_either_stops_the_feed(case):
    kafka = Kafka(1)
    kafka.send({"id": 1}, {"id": 1, "op": "d"} | IN_DOUBT[case])
    with (
        Cluster(network("item(id: number, zone: symbol)")) as cluster,
        KafkaFeed(cluster, "--null", "item.zone=none") as feed,
    ):
        wait_for(lambda: has_read(cluster, 1) or feed.has_stopped())
        assert feed.has_stopped() and "may be Debezium's change event, or a plain row" in feed.error()
