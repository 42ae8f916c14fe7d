"""An empty cluster with the brief's 60 sources, and 100 views of them, answers.

60 sources have the same 100 relations, and each relation has a view of all sources. In the control only 20 have.
Nothing has been written, and there is no fault. One query reads one view. Then one row at a time is written.
"""

import time

import pytest
from harness import Cluster, HarnessError, wait_for

SOURCES, RELATIONS = 60, 100


@pytest.mark.slow
@pytest.mark.bug(1056)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_hundred_views_of_sixty_sources_are_served(trigger: bool) -> None:
    views = range(RELATIONS if trigger else 20)
    files = {
        "region.dl": "".join(f".decl r{n}(tenant: symbol, key: number)\n" for n in range(RELATIONS)),
        "network.toml": "".join(f'[sources.region{n}]\nschema = "region.dl"\n' for n in range(SOURCES))
        + "".join(f'[views.v{n}]\nfrom = ["*.r{n}"]\ntenant_column = "tenant"\n' for n in views),
    }
    cluster = Cluster(files)
    try:
        cluster.launch()
        up = cluster.ups[1]
        if not wait_for(
            lambda: up.poll() is not None or cluster.urls() and cluster.once(None, "GET", "/readyz")[0] == 200
        ):
            raise HarnessError("the cluster did not start")
        if up.poll() is not None:
            assert "open files" in cluster.log(), cluster.log()
            return

        def rows() -> int | None:
            status, answer = cluster.once("tenant:t", "GET", "/v1/queries/q/answer", timeout=5)
            return len(answer["rows"]) if status == 200 else None

        cluster.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- v0(_, k).")
        assert wait_for(lambda: rows() == 0, 60), (
            f"an empty cluster with {len(views)} views gives no answer in a minute"
        )
        waits = []
        for key in range(10):
            began = time.monotonic()
            cluster.append("region0", insert={"r0": [["t", key]]})
            assert wait_for(lambda key=key: rows() == key + 1, 10), "a write is not in the answer after 10 s"
            waits.append(time.monotonic() - began)
        assert sorted(waits)[5] < 2, f"most writes take over 2 s to show: {waits}"
    finally:
        cluster.__exit__()
