"""The clock of the one machine on which `recover` runs does not become the cluster's time."""

import time
from datetime import datetime

import pytest
from harness import Cluster
from harness.clocks import FAST_CLOCK
from harness.faults import library
from harness.recovery import recover, restore

FILES = {
    "s.dl": ".decl grant(who: symbol, until: number)\n",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.grant = { from = "s.grant", public = true }\n',
}


@pytest.mark.bug(494)
def test_recover_does_not_set_the_clusters_time(monkeypatch):
    with Cluster(FILES, "--shards", 1, hosts=3) as cluster:
        cluster.register("t", "q", ".decl q(who: symbol) .output q q(w) :- grant(w, until), now() < until.")
        cluster.write("s", insert={"grant": [["ann", int(time.time()) + 3600]]})
        assert cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:1")["rows"] == [["ann"]]
        (cluster.folder / "ahead").write_bytes(bytes(7200))
        with monkeypatch.context() as own:
            own.setenv("LD_PRELOAD", library(cluster, FAST_CLOCK))
            own.setenv("AHEAD", str(cluster.folder / "ahead"))
            recover(cluster, "network.toml", "--data", cluster.data(1))
        restore(cluster, "--shards", 1, hosts=3)
        cluster.write("s")
        answer = cluster.ok("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:2")
        lead = datetime.fromisoformat(answer["time"]).timestamp() - time.time()
        assert answer["rows"] == [["ann"]] and lead < 1, f"the cut is {lead:.0f} s ahead, with {answer['rows']}"
