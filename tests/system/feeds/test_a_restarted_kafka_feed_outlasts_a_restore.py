"""A Kafka feed that was restarted since a `--resnapshot` outlasts a restore that undoes that, if no more have expired.

A record has expired, and a backup is taken. The feed is run "once with --resnapshot", as its errors advise, and then
as usual. In the control the first process goes on. Nothing more expires. The backup is restored.
"""

from contextlib import ExitStack

import pytest
from harness import Cluster, network, rows, wait_for
from harness.kafka import Kafka, KafkaFeed
from harness.steps import run


@pytest.mark.kafka
@pytest.mark.bug(1178)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_restarted_kafka_feed_outlasts_a_restore(trigger):
    kafka = Kafka(1)
    for id in range(3):
        kafka.send(None, {"id": id})
    with Cluster(network("item(id: number)")) as cluster, ExitStack() as stack:
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", [(0,), (1,), (2,)])
        kafka.start = 1
        run(cluster, "backup", cluster.folder / "backup")
        feed = stack.enter_context(KafkaFeed(cluster, "--resnapshot"))
        feed.await_rows(cluster, "item", [(1,), (2,)])
        if trigger:
            stack.close()
            feed = stack.enter_context(KafkaFeed(cluster))
        kafka.send(None, {"id": 3})
        feed.await_rows(cluster, "item", [(1,), (2,), (3,)])
        cluster.restore(cluster.folder / "backup")
        wait_for(lambda: (3,) in rows(cluster, "item") or feed.has_stopped())
        assert (3,) in rows(cluster, "item"), f"the feed has stopped: {feed.log()[-200:]}"
