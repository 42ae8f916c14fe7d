"""Giving a feed a `--null` brings in the records that it had left out for their nulls."""

from contextlib import nullcontext

import pytest
from harness import Cluster, Feed, Postgres, eventually, network, rows
from harness.kafka import Kafka, KafkaFeed

pytestmark = pytest.mark.kafka


@pytest.mark.bug(343)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_new_null_brings_back_the_rows_that_were_skipped(trigger):
    def put(id, zone):
        if trigger:
            kafka.send(b"%d" % id, {"zone": zone})
        else:
            postgres.sql("CREATE TABLE IF NOT EXISTS item (id int PRIMARY KEY, zone text)")
            postgres.sql(f"INSERT INTO item VALUES ({id}, {repr(zone) if zone else 'NULL'})")

    def start(*flags):
        return KafkaFeed(cluster, *flags) if trigger else Feed(cluster, postgres, *flags)

    kafka = Kafka(1)
    with (
        Cluster(network("item(id: number, zone: symbol)")) as cluster,
        nullcontext() if trigger else Postgres() as postgres,
    ):
        put(2, None)
        put(1, "eu")
        with start("--skip-bad-rows") as feed:
            feed.await_rows(cluster, "item", [(1, "eu")])
        put(3, None)
        with start("--null", "item.zone=none"):
            eventually(lambda: (3, "none") in rows(cluster, "item"))
            assert (2, "none") in rows(cluster, "item"), f"the source has {rows(cluster, 'item')}"
