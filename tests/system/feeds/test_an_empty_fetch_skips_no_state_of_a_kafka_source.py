"""A Kafka source that is `alone` gets every transaction, though a broker answers a fetch of headers without records."""

import pytest
from harness import Cluster, logged, network
from harness.kafka import TRANSACTIONAL, Kafka, KafkaFeed, is_for_headers, pack


class Slow(Kafka):
    empty_fetches = 0

    def _fetch(self, broker, body, asked):
        if not (self.empty_fetches and is_for_headers(body)):
            return super()._fetch(broker, body, asked)
        self.empty_fetches -= 1
        end = self.ends[broker][0]
        return pack("ihqqqiii", 0, 0, end, end, 0, 0, -1, 0)


@pytest.mark.kafka
@pytest.mark.bug(1114)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_empty_fetch_skips_no_state_of_a_kafka_source(trigger):
    files, kafka = network("item(name: symbol, state: symbol)"), Slow(1)
    files["network.toml"] = files["network.toml"].replace("keys.", "alone = true\nkeys.")
    kafka.send(b"port", {"state": "closed"})
    with Cluster(files) as cluster, KafkaFeed(cluster) as feed:
        feed.await_rows(cluster, "item", [("port", "closed")])
        for state in "open", "closed", "end":
            kafka.append(b"port", {"state": state}, 0, TRANSACTIONAL)
            kafka.commit()
        kafka.empty_fetches = int(trigger)
        kafka.publish()
        feed.await_rows(cluster, "item", [("port", "end")])

        states = [write["insert"]["item"][0][1] for write in logged(cluster) if write.get("insert")]
        assert states == ["closed", "open", "closed", "end"]
