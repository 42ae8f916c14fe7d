"""A Kafka feed loses no record, and goes on, whichever broker is behind, deposed or away."""

import shutil
import subprocess
import time

import pytest
from harness import BINARY, PORT, Cluster, eventually, network, rows, settled, wait_for
from harness.kafka import (
    API_VERSIONS,
    FIND_COORDINATOR,
    LIST_OFFSETS,
    SASL_HANDSHAKE,
    SASL_LOGIN,
    Kafka,
    KafkaFeed,
    offsets,
    pack,
)

pytestmark = pytest.mark.kafka
FILES = network("item(id: number)", unkeyed=["item"])
RACK = "client.rack=zone-2"
SASL = "security.protocol=sasl_plaintext\nsasl.mechanism=PLAIN\nsasl.username=feed\nsasl.password=any"


def filled(kafka, records):
    for id in range(records):
        kafka.append(None, {"id": id})
    return kafka


def first(count):
    return [(id,) for id in range(count)]


def test_a_feed_needs_no_right_on_a_consumer_group():
    class Counting(Kafka):
        refusals = 0

        def answer(self, broker, kind, body):
            self.refusals += kind == FIND_COORDINATOR
            return super().answer(broker, kind, body)

    kafka = Counting(1)
    kafka.group_error = 30
    with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
        eventually(lambda: kafka.refusals >= 12 or feed.has_stopped())
        kafka.send(None, {"id": 0})
        feed.await_rows(cluster, "item", first(1))
        assert "uthoriz" not in feed.log()


@pytest.mark.parametrize("step", [API_VERSIONS, SASL_HANDSHAKE, SASL_LOGIN])
def test_a_feed_outlasts_a_broker_that_is_lost_during_sasl(step):
    class Restarting(Kafka):
        is_restarting, hang_ups = False, 0

        def answer(self, broker, kind, body):
            if self.is_restarting and (kind == step or kind not in (API_VERSIONS, SASL_HANDSHAKE)):
                self.hang_ups += kind == step
                raise ConnectionResetError
            return super().answer(broker, kind, body)

    kafka = Restarting(1)
    kafka.send(None, {"id": 0})
    with Cluster(FILES) as cluster, KafkaFeed(cluster, properties=SASL) as feed:
        feed.await_rows(cluster, "item", first(1))
        kafka.is_restarting = True
        eventually(lambda: kafka.hang_ups >= 20 or feed.has_stopped())
        kafka.is_restarting = False
        kafka.send(None, {"id": 1})
        feed.await_rows(cluster, "item", first(2))


@pytest.mark.bug(209)
def test_a_feed_that_starts_while_one_broker_is_away_waits_for_it():
    kafka = Kafka(2)
    kafka.send(None, {"id": 0})
    kafka.away = {2}
    with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
        eventually(lambda: "waiting for Kafka" in feed.log() or feed.has_stopped())
        kafka.away = set()
        feed.await_rows(cluster, "item", first(1))


@pytest.mark.bug(209)
def test_no_snapshot_passes_over_records_while_a_deposed_leader_answers():
    """Each of the feed's clients may ask either broker first, so this takes some starts."""
    kafka, both = filled(Kafka(2), 8), f"bootstrap.servers=127.0.0.1:{PORT + 81},127.0.0.1:{PORT + 82}"
    kafka.leaders[1], kafka.listed[1], kafka.ends = [(1, 1)], (1,), {1: [7], 2: [4]}
    with Cluster(FILES) as cluster:
        began = time.monotonic()
        while time.monotonic() < began + 20:
            with KafkaFeed(cluster, properties=both) as feed:
                wait_for(lambda: "snapshot is written" in feed.log() or feed.has_stopped(), 9)
            if "snapshot is written" in feed.log():
                assert offsets(cluster) == [len(settled(cluster, "item"))]
                # Without a checkpoint the next feed takes a snapshot too.
                seq = cluster.ok("operator", "GET", "/v1/sources/db/producers/feed")["seq"]
                cluster.append("db", producer="feed", seq=seq + 1, clear=["item"])
        kafka.leaders[2], kafka.ends = kafka.leaders[1], {1: [8], 2: [8]}
        with KafkaFeed(cluster, properties=both) as feed:
            feed.await_rows(cluster, "item", first(8))


@pytest.mark.bug(209)
def test_a_followers_end_is_not_taken_for_the_partitions():
    kafka = filled(Kafka(1), 8)
    with Cluster(FILES) as cluster:
        with KafkaFeed(cluster, properties=RACK) as feed:
            kafka.ends = {1: [2], 2: [2]}
            feed.await_rows(cluster, "item", first(2))
            kafka.ends = {1: [7], 2: [4]}
            wait_for(lambda: offsets(cluster) == [7], 12)
        assert offsets(cluster) == [len(settled(cluster, "item"))]
        kafka.ends = {1: [8], 2: [8]}
        with KafkaFeed(cluster, properties=RACK) as feed:
            feed.await_rows(cluster, "item", first(8))
        assert offsets(cluster) == [8]


@pytest.mark.bug(209)
@pytest.mark.parametrize("away, seconds", [(set(), 5), ({2}, 25)], ids=["behind", "then_away"])
def test_a_feed_that_starts_while_its_follower_is_behind_waits(away, seconds):
    kafka = filled(Kafka(1), 6)
    kafka.ends = {1: [5], 2: [4]}
    with Cluster(FILES) as cluster:
        with KafkaFeed(cluster) as feed:
            feed.await_rows(cluster, "item", first(5))
        with KafkaFeed(cluster, properties=RACK) as feed:
            eventually(lambda: "waiting for Kafka" in feed.log() or feed.has_stopped())
            kafka.away = away
            wait_for(feed.has_stopped, seconds)
            kafka.away, kafka.ends = set(), {1: [6], 2: [6]}
            feed.await_rows(cluster, "item", first(6))


@pytest.mark.bug(210)
def test_a_transaction_comes_whole_and_soon_though_a_deposed_leader_tells_its_old_end():
    kafka = Kafka(1, 2)
    with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
        kafka.transact(10, 11)
        kafka.ends = {1: [2, 2], 2: [2, 2]}
        feed.await_rows(cluster, "item", [(10,), (11,)])
        # Broker 2 is cut off from its peers but not from clients, and broker 1 takes its partition over.
        kafka.leaders[1], kafka.listed[1] = [(1, 0), (1, 1)], (1,)
        time.sleep(4)
        kafka.transact(20, 21)
        kafka.ends[1] = [4, 4]
        assert wait_for(lambda: rows(cluster, "item")[2:], 20) == [(20,), (21,)]


@pytest.mark.bug(211)
def test_a_snapshot_that_has_waited_for_the_brokers_checks_their_cluster_again():
    class Fickle(Kafka):
        """Its topic has no id. From when the feed decides on a snapshot until it is another, it tells no offsets."""

        name, feed = b"cluster", None

        def metadata(self, broker):
            return super().metadata(broker).replace(b"0123456789abcdef", bytes(16)).replace(b"cluster", self.name)

        def answer(self, broker, kind, body):
            if kind == LIST_OFFSETS and self.name == b"cluster" and self.feed and "taking a snap" in self.feed.log():
                raise ConnectionResetError
            return super().answer(broker, kind, body)

    kafka = Fickle(1)
    kafka.send(None, {"id": 1})
    with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [(1,)])
        kafka.feed = feed
        kafka.append(None, {"id": 2})
        kafka.logs[0] = [pack("q", 0) + kafka.logs[0][-1][8:]]
        eventually(lambda: "waiting for Kafka" in feed.log().partition("taking a snapshot")[2], 90)
        kafka.name = b"another"
        assert "another Kafka cluster" in feed.error()


@pytest.mark.bug(211)
def test_a_feed_survives_a_restore_while_the_brokers_are_away():
    kafka = filled(Kafka(1), 3)
    kafka.ends[1] = [1]
    with Cluster(FILES) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", first(1))
        cluster.cli("backup", cluster.folder / "backup", check=True)
        kafka.ends[1] = [2]
        feed.await_rows(cluster, "item", first(2))
        cluster.stop()
        kafka.away = {1, 2}
        shutil.rmtree(cluster.data())
        subprocess.run([BINARY, "restore", cluster.folder / "backup", "--data", cluster.data()], check=True)
        cluster.start()
        eventually(lambda: "cannot reach Kafka" in feed.log() or feed.has_stopped(), 120)
        kafka.away, kafka.ends[1] = set(), [3]
        feed.await_rows(cluster, "item", first(3))
