"""A reader that falls silent loses its lease, even while its last acknowledgement waits for an evaluator."""

import os
import threading
import time

import pytest
from harness import events, eventually
from harness.faults import filter_packets, url
from harness.operated import Operated

T, S = "tenant:t", "/v1/subscriptions/s"


class Marked(Operated):
    def launch(self, host=1, *flags, join=False):
        os.setgid(7000 + host)
        super().launch(host, *flags, join=join)
        os.setgid(0)


@pytest.mark.slow
@pytest.mark.bug(327)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_silent_reader_loses_its_lease_while_its_acknowledgement_waits(trigger):
    with Marked("--shards", 1, hosts=4) as cluster:
        cluster.ok(T, "PUT", S, {"queries": ["q"]})
        cluster.ok(T, "GET", "/v1/queries/q/answer", url=url(3))
        path = f"{S}/events?lease=2s&renew=acks"
        stream = cluster.open(T, "GET", path, url=url(3))
        _, cursor, event = next(it for it in events(stream) if it[0] == "snapshot")
        rule = "meta skgid 7003 ip daddr {host} tcp dport {port} drop"
        filter_packets(*(rule.format(**node) for node in cluster.nodes("query")), hook="output")

        body = {"lease": event["lease"]} | ({"cursor": cursor} if trigger else {})
        began = time.monotonic()
        threading.Thread(
            target=lambda: cluster.once(T, "POST", f"{S}/acks", body, url=url(3), timeout=60), daemon=True
        ).start()
        cluster.ok(T, "GET", "/v1/queries/q/answer", url=url(2))
        eventually(lambda: cluster.open(T, "GET", path, url=url(2)).status == 200, pause=0.25)
        waited = time.monotonic() - began
        assert waited < 8, f"a lease of 2 s kept the standby out for {waited:.1f} s after the reader's last word"
