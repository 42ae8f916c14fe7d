"""A reader that is working through what it was sent loses nothing when its gateway restarts (bug 651).

The Python client watches a query, and is busy with one event for longer than the retention. Three more diffs are
sent to it meanwhile. Its gateway is then restarted, and one more row is written.
"""

import signal
import threading
import time

import cutwater
import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import await_floor

FILES = {
    "s.dl": ".decl e(t: symbol, x: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", tenant_column = "t" }',
}


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(651, match="has lost its place")), False],
    ids=["trigger", "control"],
)
def test_a_busy_reader_outlasts_its_gateways_restart(trigger):
    with Cluster(FILES, "--retention", "3s", "--gateways", 1) as cluster:
        cluster.register("t", "q", ".decl a(x: number) .output a a(x) :- e(_, x).")
        seen, errors, opened, done = [], [], threading.Event(), threading.Event()

        def reader():
            try:
                for event in cutwater.Client(cluster.urls(), cluster.token("tenant:t")).watch("q"):
                    opened.set()
                    for change in event.changes.values():
                        seen.extend(row[0] for row in change.insert)
                    if seen:
                        done.wait()
            except cutwater.Refused as refusal:
                errors.append(refusal)

        threading.Thread(target=reader, daemon=True).start()
        assert opened.wait(30)
        for x in 1, 2, 3, 4:
            cluster.write("s", alone=True, insert={"e": [["t", x]]})
        eventually(lambda: seen)
        time.sleep(1)
        if trigger:
            (gateway,) = cluster.nodes("gateway")
            cluster.signal(gateway["name"], signal.SIGTERM)
            eventually(lambda: cluster.node(gateway["name"])["pid"] not in (None, gateway["pid"]))
            cluster.wait_until_ready()
        cluster.write("s", alone=True, insert={"e": [["t", 5]]})
        await_floor(cluster)
        time.sleep(4)
        done.set()
        cluster.write("s", alone=True, insert={"e": [["t", 6]]})
        wait_for(lambda: errors or 6 in seen, 30)
        assert (seen, errors) == ([1, 2, 3, 4, 5, 6], []), "the reader has lost its place"
