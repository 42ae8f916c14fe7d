"""A Rust reader whose lease has lapsed asks another gateway, if its own does not answer."""

import signal
import time

import pytest
from harness import PORT, Cluster, Proxy, eventually, wait_for
from harness.command import start
from harness.sinks import ALARMS, FILES, state, subscribe


class Noting(Proxy):
    """Knows when it has last carried a diff."""

    carried = 0.0

    def pump(self, source, target, is_response):
        proxy = self

        class Tap:
            shutdown = target.shutdown

            def sendall(self, data):
                if b"event: diff" in data:
                    proxy.carried = time.monotonic()
                target.sendall(data)

        super().pump(source, Tap(), is_response)


@pytest.mark.bug(416)
@pytest.mark.parametrize("lease", ["2s", "60s"], ids=["trigger", "control"])
def test_a_rust_reader_checks_its_lease_at_another_gateway(lease):
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        proxies = [Noting(PORT + 95 + n, cluster.urls()[n]) for n in (0, 1)]
        reader = start(
            cluster, "subscription", "read", "s", "--lease", lease, "--url", ",".join(it.url for it in proxies)
        )
        eventually(lambda: state(cluster)["acked"])

        reader.signal(signal.SIGSTOP)
        cluster.write("s", insert={"e": [["vm-1", 22]]})
        own = eventually(lambda: next((it for it in proxies if it.carried), None))
        time.sleep(3)
        own.mode = "drop"
        reader.signal(signal.SIGCONT)
        cluster.write("s", insert={"e": [["vm-2", 22]]})

        wait_for(lambda: "vm-2" in reader.said() or reader.has_ended())
        assert "vm-2" in reader.said(), reader.said().splitlines()[-1]
