"""A feed of a source that is `alone` goes on, though the broker removes a partition's last batch once it is read.

The backlog has a transaction, so the feed asks for its headers. By then the last batch is gone, header and all.
"""

import pytest
from harness import Cluster, logged, network, rows, wait_for
from harness.kafka import TRANSACTIONAL, Kafka, KafkaFeed, is_for_headers, pack

pytestmark = pytest.mark.kafka
OPEN = pytest.mark.known_issue(1373, match="the feed waits")


class Cleaning(Kafka):
    def _fetch(self, broker, body, asked):
        if not is_for_headers(body):
            return super()._fetch(broker, body, asked)
        ((_, _, offset, *_),), end = asked, self.ends[broker][0]
        records = b"".join(self.logs[0][offset : end - 1])
        return pack("ihqqqiii", 0, 0, end, end, 0, 0, -1, len(records)) + records


@pytest.mark.parametrize(
    "last", [pytest.param("record", marks=pytest.mark.bug(1373)), pytest.param("marker", marks=OPEN)]
)
def test_a_kafka_feed_goes_on_though_the_last_batch_is_removed(last):
    files, kafka = network("item(name: symbol, state: symbol)"), Cleaning(1)
    files["network.toml"] = files["network.toml"].replace("keys.", "alone = true\nkeys.")
    kafka.send(b"port", {"state": "closed"})
    with Cluster(files) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [("port", "closed")])
        for state in "open", "closed":
            kafka.append(b"port", {"state": state}, 0, TRANSACTIONAL)
            kafka.commit()
        kafka.append(b"port", {"state": "end"}, 0, TRANSACTIONAL * (last == "marker"))
        if last == "marker":
            kafka.commit()
        kafka.publish()
        assert wait_for(lambda: rows(cluster, "item") == [("port", "end")], 20), "the feed waits: " + feed.log()

        states = [write["insert"]["item"][0][1] for write in logged(cluster) if write.get("insert")]
        assert states == ["closed", "open", "closed", "end"]
