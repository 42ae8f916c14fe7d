"""A `--null` that is given again brings in the records that were left out without it."""

import pytest
from harness import Cluster, eventually, network, rows
from harness.kafka import Kafka, KafkaFeed

NULL = "--null", "item.zone=none"


@pytest.mark.kafka
@pytest.mark.bug(343)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_null_that_is_given_again_brings_back_skipped_rows(trigger):
    kafka = Kafka(1)
    with Cluster(network("item(id: number, zone: symbol)")) as cluster:
        kafka.send(b"1", {"zone": "eu"})
        with KafkaFeed(cluster, *NULL * trigger) as feed:
            feed.await_rows(cluster, "item", [(1, "eu")])
        kafka.send(b"2", {"zone": None})
        kafka.send(b"3", {"zone": "us"})
        with KafkaFeed(cluster, "--skip-bad-rows") as feed:
            feed.await_rows(cluster, "item", [(1, "eu"), (3, "us")])
        kafka.send(b"4", {"zone": None})
        with KafkaFeed(cluster, *NULL):
            eventually(lambda: (4, "none") in rows(cluster, "item"))
            assert (2, "none") in rows(cluster, "item"), f"the source has {rows(cluster, 'item')}"
