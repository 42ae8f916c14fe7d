"""Plain records reach a source that is `alone` one by one, though the brokers go away while the feed reads headers."""

import json
import threading

import pytest
from harness import Cluster, eventually, network, rows
from harness.kafka import BROKERS, Kafka, KafkaFeed, is_for_headers


class Restarting(Kafka):
    """Its brokers go away for a while at the first fetch of headers."""

    outage, has_gone = 0, False

    def _fetch(self, broker, body, asked):
        if self.outage and not self.has_gone and is_for_headers(body):
            self.has_gone, self.away = True, set(BROKERS)
            threading.Timer(self.outage, self.away.clear).start()
            raise OSError
        return super()._fetch(broker, body, asked)


@pytest.mark.bug(342)
@pytest.mark.slow
def test_a_backlog_stays_alone_though_kafka_is_briefly_away():
    # The value for null makes large rows of small records, as in the fix's own test.
    flags, files = ["--null", "item.state=" + "x" * 100_000], network("item(name: symbol, state: symbol)")
    files["network.toml"] = files["network.toml"].replace("keys.", "alone = true\nkeys.")
    kafka = Restarting(1)
    kafka.send(b"port", {"state": "closed"})
    with Cluster(files) as cluster, KafkaFeed(cluster, *flags) as feed:
        feed.await_rows(cluster, "item", [("port", "closed")])
        path = f"/v1/sources/db/transactions?after={cluster.write('db')}&limit=1000"
        for state in ["open", "closed", *[None] * 600, "end"]:
            kafka.append(b"port", {"state": state})
        kafka.outage = 20
        kafka.ends = {broker: [len(kafka.logs[0])] for broker in BROKERS}
        eventually(lambda: rows(cluster, "item") == [("port", "end")], 120)
        assert kafka.has_gone
        with cluster.open("operator", "GET", path) as log:
            states = [it["insert"]["item"][0][1][:6] for it in map(json.loads, log) if it.get("insert")]
        assert states[:2] == ["open", "closed"], f"of 603 plain records {len(states)} are in the log"
