"""A witness that returns reports a lost write, though its log's set has often restarted and then gained a log.

Steps. The sources a and s are on the second set of log servers. a moves away, that set restarts 27 times, and a comes
back. A write to s is confirmed that only host 1 knows of. The set's hosts go back to snapshots, the operator does
without host 1, and the position is confirmed again. Then host 1 returns.
"""

import itertools
import signal
import time
from contextlib import suppress

import pytest
from harness import HarnessError, eventually, recovery, wait_for
from harness.faults import filter_packets, links
from harness.folders import do_without
from harness.hosts import FILES, SixHosts

SOURCE = 4, 5, 6
NAMES = "log-3", "log-4", "log-5"


@pytest.mark.bug(1310)
@pytest.mark.slow
@pytest.mark.timeout(900)
def test_a_late_witness_reports_a_lost_write():
    cluster = SixHosts()
    cluster.define({"network.toml": '[sources.a]\nschema = "s.dl"\n' + FILES["network.toml"]})

    def report():
        status, report = cluster.once("operator", "GET", "/v1/status", url=cluster.url(2), timeout=5)
        return report if status == 200 else {}

    def scale(count, sources):
        done = cluster.cli("scale", "--log-servers", count)
        assert done.returncode == 0, done.stderr
        eventually(lambda: sorted(cluster.node("log-3")["sources"]) == sources)
        eventually(lambda: recovery.is_healthy(cluster))

    with cluster:
        cluster.add(1)
        for _ in range(300):  # The idler log moves.
            cluster.add(2)
        time.sleep(2)
        scale(9, ["s"])
        for _ in range(27):
            for name in NAMES:
                cluster.reboot(name)
            cluster.add(2)
            eventually(lambda: recovery.is_healthy(cluster))
        scale(6, ["a", "s"])
        cluster.add(1)
        cluster.assert_serves_all(1)
        time.sleep(3)
        with cluster.paused(*SOURCE):
            old = recovery.Snapshot(cluster, map(cluster.data, SOURCE))

        # Only host 1 hears of the next write: the source is cut off from the cut log, and that supervisor hangs.
        cluster.ups[1].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        cut_servers = [cluster.node(f"log-{n}") for n in range(3)]
        own = [cluster.node(name) for name in NAMES]
        rules = []
        for dialer, server in [*itertools.product(cut_servers, own), *itertools.product(own, cut_servers)]:
            with suppress(HarnessError):
                ports = links(dialer, server)
                rules += [
                    f"tcp sport {server['port']} tcp dport {ports} drop",
                    f"tcp dport {server['port']} tcp sport {ports} drop",
                ]
        filter_packets(*rules)
        part = {"producer": "loader", "seq": 1, "continued": True, "insert": {"item": [[999]]}}
        lost = cluster.ok("source:s", "POST", "/v1/sources/s/transactions", part, url=cluster.url(1))["position"]
        cluster.crash(1, *SOURCE)
        old.put_back()
        recovery.launch(cluster, *SOURCE)
        eventually(
            lambda: any("has yet to hear 127.0.0.1 (" in (it.get("why") or "") for it in report().get("nodes", []))
        )
        do_without(cluster, [1], [2, 3])
        cluster.add(2)
        assert cluster.keys[-1] == lost, "the write is lost, which the operator has risked"

        recovery.launch(cluster, 1)
        is_reported = wait_for(lambda: report().get("lost_history_on") == ["127.0.0.1"], 40)
        status = cluster.cli("status")
        assert is_reported, f"position {lost} was confirmed twice: {status.stdout}"
        assert status.returncode == 1
