"""A pipelined write gets `409` only if another has taken the `seq` of its predecessor."""

import pytest
from harness import Cluster, network


@pytest.mark.bug(479)
def test_a_write_behind_one_that_its_log_has_refused_is_no_conflict():
    def send(seq, **more):
        body = {"producer": "p", "seq": seq, "pipeline": {"id": "c1f7e2a9", "unanswered": seq - 1}} | more
        return "source:db", "POST", "/v1/sources/db/transactions", body

    with Cluster(network("t(id: number)")) as cluster:
        cluster.write("db", insert={"t": [[1]]})
        assert cluster.call(*send(1, if_positions={"db": 0}))[0] in (409, 412)
        assert cluster.once(*send(2))[0] == 503
        assert [cluster.ok(*send(seq))["position"] for seq in (1, 2)] == [2, 3]
