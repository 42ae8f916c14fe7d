"""A source that is silent through a long stop is `stale`, though the host boots with its clock behind.

`expect_every` is an hour. The source writes, and the cluster is stopped for two hours. The host boots with the time
at which it went down, as one without a battery clock or a resumed VM does, and is corrected once the cluster is up.
In the control its clock is right at the start.
"""

import time

import pytest
from harness import Cluster, eventually, wait_for
from harness.archives import seconds
from harness.clocks import FastClock
from harness.steps import status

FILES = {
    "s.dl": ".decl d(n: number)",
    "network.toml": 'sources.s = { schema = "s.dl", expect_every = "1h" }\nviews.d = { from = "s.d", public = true }',
}


@pytest.mark.bug(1186)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_stop_counts_for_stale_though_the_clock_is_set_late(trigger, monkeypatch):
    clock = FastClock(cluster := Cluster(FILES), monkeypatch)
    with cluster:
        cluster.register("a", "q", ".decl q(n: number) .output q q(n) :- d(n).")
        cluster.await_cut("s", cluster.write("s", insert={"d": [[1]]}))
        cluster.stop()
        clock.file.write_bytes(bytes(0 if trigger else 7200))
        cluster.start()
        time.sleep(2)
        clock.file.write_bytes(bytes(7200))
        eventually(lambda: seconds(status(cluster)["time"]) > time.time() + 3600)
        is_named = wait_for(lambda: cluster.ok("tenant:a", "GET", "/v1/queries/q/answer").get("stale") == ["s"], 15)
        assert is_named, "the source has been silent for twice its `expect_every`, and is not stale"
