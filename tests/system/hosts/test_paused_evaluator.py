"""An evaluator that was paused catches up without exiting, also if the retention has passed meanwhile."""

import signal
import time

import pytest
from harness import Cluster, eventually
from harness.steps import is_served, status

FILES = {
    "s.dl": ".decl r(n: number, text: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.v = { from = "s.r", public = true }',
}
STANDBY = "query-0-1"


@pytest.mark.slow
@pytest.mark.parametrize(
    "retention",
    [
        pytest.param("2s", marks=pytest.mark.bug(333)),
        "10m",
    ],
    ids=["trigger", "control"],
)
def test_it_catches_up_without_exiting(retention):
    def await_standby():
        cut = status(cluster)["cut"]
        eventually(lambda: any(it["name"] == STANDBY and (it["cut"] or 0) > cut for it in status(cluster)["nodes"]))

    with Cluster(FILES, "--retention", retention) as cluster:
        cluster.register("t", "q", ".decl a(n: number) .output a a(n) :- v(n, _), n < 1.")
        await_standby()
        cluster.signal(STANDBY, signal.SIGSTOP)
        for part in range(25):
            position = cluster.append("s", clear=["r"], insert={"r": [[n, f"{part}{n:0900}"] for n in range(2000)]})
            time.sleep(1)  # A stream waits 10 s for a silent reader.
        assert is_served(cluster, position)
        cluster.signal(STANDBY, signal.SIGCONT)
        await_standby()
        errors = [line for line in cluster.log().splitlines() if " ERROR " in line]
        assert "exit status: 1" not in cluster.log(), f"a node has exited: {errors}"
