"""A reader hands out no event whose end has come only after another has taken its lease."""

import threading
from contextlib import suppress

import pytest
from harness import PORT, Cluster, Proxy, eventually
from harness.command import start
from harness.sinks import ALARMS, FILES, state, subscribe

LINE_END = b",22]\n"


class Stalling(Proxy):
    """Carries nothing after the first line of a long diff, until it is `released`."""

    def __init__(self, *arguments):
        self.is_stalled, self.released = False, threading.Event()
        super().__init__(*arguments)

    def pump(self, source, target, is_response):
        with suppress(OSError):
            while data := source.recv(65536):
                if not self.is_stalled and LINE_END in data:
                    self.is_stalled = True
                    line, data = data.split(LINE_END, 1)
                    target.sendall(line + LINE_END)
                if self.is_stalled:
                    self.released.wait()
                # The response is not to be compressed.
                target.sendall(data.replace(b"accept-encoding:", b"x-unused:"))
            target.shutdown(2)


@pytest.mark.bug(426)
def test_an_event_that_ends_after_its_lease_is_withheld():
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        proxy, read = Stalling(PORT + 95, cluster.urls()[0]), ["subscription", "read", "s", "--lease"]
        first = start(cluster, *read, "2s", "--url", proxy.url)
        eventually(lambda: state(cluster)["acked"])

        cluster.write("s", insert={"e": [[f"vm-{n}", 22] for n in range(5000)]})
        eventually(lambda: proxy.is_stalled)
        successor = start(cluster, *read, "60s")
        eventually(lambda: "vm-1" in successor.said())
        proxy.released.set()

        eventually(first.has_ended)
        assert first.said().count("vm-1") == 0
