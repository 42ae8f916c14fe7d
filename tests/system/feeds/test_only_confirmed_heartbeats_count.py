"""A source has a period of 30 s if, and only if, a heartbeat of it was confirmed."""

import signal
from datetime import datetime

import pytest
from harness import Cluster, eventually

FILES = {
    "s.dl": ".decl e(x: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.e]\nfrom = "s.e"\npublic = true\n',
}
QUERY = ".decl q(x: number) .output q q(x) :- e(x)."
WRITE = "source:s", "POST", "/v1/sources/s/transactions"
HEARTBEAT = {"producer": "p", "seq": 1, "heartbeat": True}


def stale_after_silence(cluster, position):
    """The stale sources of a cut that is over 30 s later than one with this position."""

    def answer_after(second):
        status, answer = cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
        return status == 200 and second_of(answer) > second and answer

    def second_of(answer):
        return datetime.fromisoformat(answer["time"]).timestamp()

    start = second_of(eventually(lambda: answer_after(0)))
    return eventually(lambda: answer_after(start + 35)).get("stale", [])


@pytest.mark.bug(546)
def test_a_heartbeat_that_no_cut_has_outlasts_a_restart():
    with Cluster(FILES, "--log-servers", 6) as cluster:
        cluster.register("t", "q", QUERY)
        cluster.write("s", insert={"e": [[1]]})
        for name in [node["name"] for node in cluster.nodes("log") if "s" not in node.get("sources", [])]:
            cluster.signal(name, signal.SIGSTOP)
        position = cluster.append("s", **HEARTBEAT)
        cluster.crash()
        cluster.start()
        assert stale_after_silence(cluster, position) == ["s"]


@pytest.mark.bug(547)
def test_a_refused_heartbeat_changes_nothing():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", QUERY)
        position = cluster.write("s", producer="p", seq=5)
        eventually(lambda: cluster.call(*WRITE, HEARTBEAT)[0] == 409)
        assert stale_after_silence(cluster, position) == []
