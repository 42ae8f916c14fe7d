"""A running Kafka feed keeps to its columns when it begins again, though its relation has gained one."""

import pytest
from harness import Cluster, network
from harness.kafka import Kafka, KafkaFeed
from harness.steps import apply, run


@pytest.mark.kafka
@pytest.mark.bug(477)
def test_a_kafka_feed_keeps_to_its_columns_after_a_restore():
    kafka = Kafka(1)
    kafka.send(None, {"id": 1, "rack": 7})
    with Cluster(network("item(id: number)")) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [(1,)])
        files = network("item(id: number, rack: number)")
        files["network.toml"] = files["network.toml"].replace("keys.", "defaults.item.rack = 0\nkeys.")
        apply(cluster, files)
        run(cluster, "backup", cluster.folder / "backup")
        kafka.send(None, {"id": 2, "rack": 7})
        feed.await_rows(cluster, "item", [(1, 0), (2, 0)])
        cluster.restore(cluster.folder / "backup")
        kafka.send(None, {"id": 3, "rack": None})
        feed.await_rows(cluster, "item", [(1, 0), (2, 0), (3, 0)])
