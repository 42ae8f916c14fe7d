"""A sink or a subscriber with a token for one subscription goes on at another gateway when its own dies.

In the control the token lacks the claim.
"""

import math
import threading
import time

import pytest
from cutwater import Client
from harness import Cluster, eventually, wait_for
from harness.command import Command
from harness.sinks import ALARMS, FILES, Receiver, subscribe


@pytest.mark.parametrize("reader", ["sink", "python"])
@pytest.mark.bug(1113)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_subscriptions_token_finds_the_other_gateways(trigger, reader):
    with Cluster(FILES, hosts=3) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        token, url = cluster.token("operator#s" if trigger else "operator"), cluster.nodes("gateway", 1)[0]["url"]
        if reader == "sink":
            receiver = Receiver()
            events = receiver.events
            Command(
                cluster.binary,
                "sink",
                "http",
                "s",
                "--to",
                receiver.url,
                "--url",
                url,
                "--token",
                token,
                environment={},
            )
        else:
            events, stream = [], Client(url, token, timeout=math.inf).subscribe("s")
            threading.Thread(target=lambda: [events.append(event) for event in stream], daemon=True).start()
        eventually(lambda: events)
        # The list is asked for in the background.
        time.sleep(3)

        cluster.crash(1)
        cluster.write("s", insert={"e": [["vm-1", 22]]})

        assert wait_for(lambda: "vm-1" in str(events), 30), "no diff has come in 30 s, though two gateways serve"
