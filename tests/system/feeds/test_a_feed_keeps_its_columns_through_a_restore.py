"""A running feed waits for a column that a restore has undone, and then gives it its upstream values again.

In the control the backup has the column.
"""

from contextlib import ExitStack

import pytest
from harness import Cluster, Feed, Postgres, eventually, network
from harness.kafka import Kafka, KafkaFeed
from harness.steps import apply, run

WIDE = network("item(id: number, exposed: number)")
WIDE["network.toml"] = WIDE["network.toml"].replace("keys.", "defaults.item.exposed = 0\nkeys.")


@pytest.mark.parametrize("upstream", ["postgres", pytest.param("kafka", marks=pytest.mark.kafka)])
@pytest.mark.bug(1111)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_feed_keeps_its_columns_through_a_restore(trigger, upstream):
    def insert(id):
        if upstream == "postgres":
            postgres.sql(f"INSERT INTO item VALUES ({id}, 1)")
        else:
            kafka.send(None, {"id": id, "exposed": 1})

    def start(*flags):
        return Feed(cluster, postgres, *flags) if upstream == "postgres" else KafkaFeed(cluster, *flags)

    with Cluster(network("item(id: number)")) as cluster, ExitStack() as stack:
        if upstream == "postgres":
            postgres = stack.enter_context(Postgres())
            postgres.sql("CREATE TABLE item (id int PRIMARY KEY, exposed int NOT NULL)")
        else:
            kafka = Kafka(1)
        insert(1)
        with start() as feed:
            feed.await_rows(cluster, "item", [(1,)])
        if trigger:
            run(cluster, "backup", cluster.folder / "backup")
        apply(cluster, WIDE)
        with start("--resnapshot") as feed:
            feed.await_rows(cluster, "item", [(1, 1)])
            if not trigger:
                run(cluster, "backup", cluster.folder / "backup")
            insert(2)
            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])

            cluster.restore(cluster.folder / "backup")
            if trigger:
                eventually(lambda: "has lost a column" in feed.log())
            apply(cluster)
            insert(3)

            feed.await_rows(cluster, "item", [(1, 1), (2, 1), (3, 1)])


@pytest.mark.kafka
@pytest.mark.bug(1111)
def test_a_kafka_feed_takes_an_undone_snapshot_that_an_earlier_process_was_ordered_to():
    kafka = Kafka(1)
    kafka.send(None, {"id": 1, "exposed": 1})
    with Cluster(network("item(id: number)")) as cluster:
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [(1,)])
        apply(cluster, WIDE)
        run(cluster, "backup", cluster.folder / "backup")
        with KafkaFeed(cluster, "--resnapshot") as feed:
            feed.await_rows(cluster, "item", [(1, 1)])
        with KafkaFeed(cluster) as feed:
            kafka.send(None, {"id": 2, "exposed": 1})
            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])

            cluster.restore(cluster.folder / "backup")

            feed.await_rows(cluster, "item", [(1, 1), (2, 1)])
