"""Holders of two sources that follow each other get `409 deadlock` after 30 s, however long each attempt lasts."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster

FILES = {"s.dl": ".decl r(n: number)", "network.toml": 'sources.a.schema = "s.dl"\nsources.b.schema = "s.dl"'}


@pytest.mark.slow
@pytest.mark.bug(332)
@pytest.mark.parametrize(
    "timeout",
    [5, 60],
    ids=["trigger", "control"],
)
def test_holders_that_wait_for_each_other_are_told(timeout):
    def finish(source, other):
        write = {"producer": "p", "seq": 2, "follows": {other: held[other]}}
        target = f"/v1/sources/{source}/transactions"
        return cluster.call(f"source:{source}", "POST", target, write, timeout=timeout, patience=70)

    with Cluster(FILES) as cluster, ThreadPoolExecutor() as pool:
        held = {it: cluster.write(it, producer="p", seq=1, continued=True, insert={"r": [[1]]}) for it in "ab"}
        outcomes = list(pool.map(finish, "ab", "ba"))
        assert {code for code, _ in outcomes} <= {None, 409, 503}, outcomes
        assert any(code == 409 and "deadlock" in str(body) for code, body in outcomes), f"neither is told: {outcomes}"
