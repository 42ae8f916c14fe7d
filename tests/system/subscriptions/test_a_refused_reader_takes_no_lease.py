"""A request that gets `410` changes nothing."""

import pytest
from harness import Cluster, events, eventually
from harness.sinks import ALARMS, FILES, state

S = "/v1/subscriptions/s"


@pytest.mark.bug(550)
def test_a_refused_reader_takes_no_lease():
    with Cluster(FILES) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", ALARMS)
        too_old = cluster.ok("operator", "GET", "/v1/queries/q/answer")["cursor"]
        cluster.ok("operator", "PUT", S, {"queries": ["q"]})
        stream = cluster.open("operator", "GET", f"{S}/events?lease=3s&renew=acks")
        number = int(stream.getheader("Cutwater-Lease"))
        cursor = next(cursor for _, cursor, _ in events(stream) if cursor)
        eventually(lambda: not state(cluster).get("lease"))
        assert cluster.call("operator", "GET", f"{S}/events?after={too_old}&lease=3s")[0] == 410
        outcome = cluster.call("operator", "POST", f"{S}/acks", {"cursor": cursor, "lease": number})
        assert outcome[0] == 204, "a refused request has deposed the reader"
