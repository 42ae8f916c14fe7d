"""A cluster with many sources must come back from a stop of all its hosts, though its producers keep trying to write.

Steps. 1,000 sources on four hosts, with the default number of log servers. 20 producers each try an empty
transaction ten times a second. All hosts crash. Two start, and the other two 3 s later. The control has no
producers.
"""

import threading
import time

import pytest
from harness import Cluster, eventually, wait_for

SOURCES = [f"s{number}" for number in range(1000)]
FILES = {
    "network.toml": "".join(f'sources.{name}.schema = "s.dl"\n' for name in SOURCES)
    + 'views.n = { from = "s0.n", public = true }\n',
    "s.dl": ".decl n(x: number)\n",
}


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(1058)), False],
    ids=["trigger", "control"],
)
def test_a_cold_start_ends_while_producers_write(trigger):
    with Cluster(FILES, "--shards", 1, hosts=4) as cluster:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- n(x).")
        url, stop, acknowledged = cluster.urls()[0], threading.Event(), []

        def write(source):
            while not stop.wait(0.1):
                target = f"/v1/sources/{source}/transactions"
                if cluster.once(f"source:{source}", "POST", target, {}, url=url, timeout=3)[0] == 200:
                    acknowledged.append(source)

        def is_well():
            status, report = cluster.once("operator", "GET", "/v1/status", url=url, timeout=2)
            nodes = report.get("nodes") if status == 200 else None
            return nodes and all(it["health"] == "healthy" for it in nodes if it["role"] == "log")

        def answers():
            return cluster.once("tenant:t", "GET", "/v1/queries/q/answer", url=url, timeout=2)[0] == 200

        eventually(is_well)
        for source in SOURCES[:20] if trigger else []:
            threading.Thread(target=write, args=[source], daemon=True).start()
        time.sleep(2)

        cluster.crash()
        acknowledged.clear()
        cluster.launch(4)
        cluster.launch(3)
        time.sleep(3)
        cluster.launch(2)
        cluster.launch(1)
        is_back = wait_for(lambda: answers() and is_well(), 75, 0.5)
        stop.set()
        assert is_back, (
            f"not back after 75 s, in which {len(acknowledged)} writes were acknowledged; answers: {answers()}"
        )
