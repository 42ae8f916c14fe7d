"""A snapshot deletes the rows whose records have expired. A Kafka feed takes one such for each `--resnapshot`."""

import pytest
from harness import Cluster, eventually, network, rows, wait_for
from harness.kafka import Kafka, KafkaFeed
from harness.steps import run

pytestmark = pytest.mark.kafka
FILES = network("item(id: number)")
EVERY = [(0,), (1,), (2,), (3,)]


def topic():
    kafka = Kafka(1)
    for id in range(3):
        kafka.send(None, {"id": id})
    return kafka


@pytest.mark.bug(1110)
def test_a_restore_that_keeps_the_ordered_snapshot_causes_no_other():
    kafka = topic()
    with Cluster(FILES) as cluster, KafkaFeed(cluster, "--resnapshot") as feed:
        feed.await_rows(cluster, "item", EVERY[:3])
        kafka.start = 2
        run(cluster, "backup", cluster.folder / "backup")
        kafka.send(None, {"id": 3})
        feed.await_rows(cluster, "item", EVERY)

        cluster.restore(cluster.folder / "backup")

        eventually(lambda: (3,) in rows(cluster, "item"))
        assert rows(cluster, "item") == EVERY


@pytest.mark.bug(1110)
@pytest.mark.parametrize("start", [2, 1], ids=["trigger", "control"])
def test_an_undone_snapshot_is_taken_again_unless_more_has_expired(start):
    kafka = topic()
    with Cluster(FILES) as cluster:
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", EVERY[:3])
        run(cluster, "backup", cluster.folder / "backup")
        kafka.start = 1
        with KafkaFeed(cluster, "--resnapshot") as feed:
            feed.await_rows(cluster, "item", EVERY[1:3])
            kafka.start = start

            cluster.restore(cluster.folder / "backup")

            if start == 1:
                feed.await_rows(cluster, "item", EVERY[1:3])
            else:
                assert wait_for(feed.has_stopped) and "records that have expired" in feed.error()
                assert rows(cluster, "item") == EVERY[:3]


@pytest.mark.bug(1110)
@pytest.mark.parametrize(
    "flags, start", [([], 1), ([], 0), (["--resnapshot"], 1)], ids=["trigger", "none-expired", "ordered"]
)
def test_an_unasked_snapshot_that_is_broken_off_loses_no_expired_rows(flags, start):
    """Another `--null` causes the snapshot. It is of several writes, and stops at a bad last record."""

    def ids():
        return [id for id, _ in rows(cluster, "item")]

    kafka = Kafka(1)
    for id in range(50):
        kafka.send(None, {"id": id, "note": "x" * 100_000})
    with Cluster(network("item(id: number, note: symbol)")) as cluster:
        with KafkaFeed(cluster, "--null", "item.note=a") as feed:
            eventually(lambda: len(ids()) == 50)
        kafka.send(None, {"id": "bad"})
        with KafkaFeed(cluster, "--null", "item.note=b", *flags) as feed:
            assert wait_for(feed.has_stopped) and "offset 50" in feed.error()
        assert cluster.ok("operator", "GET", "/v1/sources/db/producers/feed")["continued"]
        kafka.start = start
        kafka.send(None, {"id": 50})

        with KafkaFeed(cluster, "--null", "item.note=b", "--skip-bad-rows") as feed:
            eventually(lambda: feed.has_stopped() or 50 in ids())
            if start and not flags:
                assert ids() == list(range(50)) and "records that have expired" in feed.error()
            else:
                assert ids() == list(range(start, 51))
