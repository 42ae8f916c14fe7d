"""A log that a server gains, by `apply` or by `scale --log-servers`, must not hold up the diffs of that server's other
sources.

Steps. 600 sources keep 300,000 cuts. That takes 300 s of `alone` transactions under the default retention, or 40
minutes at the default pace under a retention of an hour. A revision then adds one empty source, which nothing reads.
A watch of another source measures its waits. The control takes as many cuts, but keeps 5 s of them.
"""

import threading
import time

import pytest
from harness import Cluster, events

SOURCES = [f"s{number}" for number in range(600)]
CUTS = 300_000


def files(sources):
    network = "".join(f'sources.{name}.schema = "s.dl"\n' for name in sources)
    return {"network.toml": network + 'views.n = { from = "s0.n", public = true }\n', "s.dl": ".decl n(x: number)\n"}


@pytest.mark.slow
@pytest.mark.timeout(700)
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(1060)), False],
    ids=["trigger", "control"],
)
def test_a_new_log_delays_no_other_source(trigger):
    with Cluster(
        files(SOURCES), "--shards", 1, "--log-servers", 3, "--retention", "10m" if trigger else "5s"
    ) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- n(x).")
        for source in SOURCES:
            cluster.append(source)
        while cluster.ok("operator", "GET", "/v1/status")["cut"] < CUTS:
            written = cluster.ok(
                "source:s1", "POST", "/v1/sources/s1/batches", {"transactions": [{"alone": True}] * 500}
            )
            cluster.await_cut("s1", written["position"])
        time.sleep(2)

        sent, waits, stop = {}, [], threading.Event()

        def write():
            while not stop.wait(0.05):
                sent[len(sent)] = time.monotonic()
                cluster.append("s0", insert={"n": [[len(sent) - 1]]})

        def watch(response):
            for kind, _, event in events(response):
                if kind == "diff":
                    waits.extend(time.monotonic() - sent[key] for [key] in event["changes"]["q"]["insert"])

        response = cluster.open("tenant:t", "GET", "/v1/watch?queries=q")
        threading.Thread(target=watch, args=[response], daemon=True).start()
        writer = threading.Thread(target=write)
        writer.start()
        time.sleep(5)
        before = max(waits)
        cluster.define(files([*SOURCES, "added"]))
        applied = cluster.cli("apply", cluster.folder / "network.toml")
        time.sleep(10)
        stop.set()
        writer.join()
        time.sleep(3)

        assert applied.returncode == 0, applied.stderr
        late = sum(wait > 2 for wait in waits) + len(sent) - len(waits)
        assert late <= len(sent) / 100, (
            f"{late} of {len(sent)} diffs took over 2 s: up to {max(waits):.1f} s, and {before:.2f} s before"
        )
