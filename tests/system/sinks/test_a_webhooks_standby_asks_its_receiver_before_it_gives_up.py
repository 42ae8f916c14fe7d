"""A webhook's standby goes on from its receiver's cursor, also if a diff is held before the first acknowledgement."""

import signal

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, subscribe


class Slow(Receiver):
    has_post = False

    def take(self, request):
        self.has_post = True
        super().take(request)


@pytest.mark.bug(406)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_webhooks_standby_asks_its_receiver_before_it_gives_up(trigger):
    with Cluster(FILES) as cluster:

        def hold():
            cluster.write("s", insert={"e": [["vm", n] for n in range(10)]})
            return eventually(lambda: state(cluster)["held"])

        subscribe(cluster, {"alarms": ALARMS}, "--hold-above", 5)
        receiver = Slow()
        receiver.busy = 3
        first = start_sink(cluster, receiver, "--lease", "4s")
        eventually(lambda: receiver.has_post)
        standby = start_sink(cluster, receiver, "--lease", "4s")
        held = trigger and hold()
        first.signal(signal.SIGKILL)
        eventually(lambda: receiver.cursor)
        receiver.busy = 0
        eventually(lambda: standby.has_ended() or receiver.conflicts)

        cluster.ok("operator", "POST", "/v1/subscriptions/s/release", {"cursor": held or hold()})

        wait_for(lambda: len(receiver.events) == 2 or standby.has_ended(), 30)
        assert [it["event"] for it in receiver.events] == ["snapshot", "diff"], standby.said().splitlines()[-1]
