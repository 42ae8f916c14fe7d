"""W24: holders that wait for each other get `409 deadlock`, "30 s after its first attempt"."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster

FILES = {"s.dl": ".decl r(n: number)", "network.toml": 'sources.a.schema = "s.dl"\nsources.b.schema = "s.dl"'}


@pytest.mark.slow
@pytest.mark.bug(332)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_holder_that_pipelines_is_told_of_a_deadlock(trigger):
    def finish(source, other):
        def send(seq, **write):
            body = {"producer": "p", "seq": seq, "pipeline": {"id": "c1f7e2a9", "unanswered": seq - 2}} | write
            return cluster.once(f"source:{source}", "POST", f"/v1/sources/{source}/transactions", body, timeout=5)

        end = time.monotonic() + 70
        while time.monotonic() < end:
            first = pool.submit(send, 2, continued=True, follows={other: held[other]})
            time.sleep(0.1)
            if trigger:
                send(3)
            if (outcome := first.result())[0] not in (None, 503):
                break
        return outcome

    with Cluster(FILES) as cluster, ThreadPoolExecutor(8) as pool:
        held = {it: cluster.write(it, producer="p", seq=1, continued=True, insert={"r": [[1]]}) for it in "ab"}
        outcomes = list(pool.map(finish, "ab", "ba"))
        assert {code for code, _ in outcomes} <= {None, 409, 503}, outcomes
        assert any(code == 409 and "deadlock" in str(body) for code, body in outcomes), f"neither is told: {outcomes}"
