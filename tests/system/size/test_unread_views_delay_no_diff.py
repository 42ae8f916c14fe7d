"""A cluster with some thousands of empty views answers as promptly as one with some hundreds.

One source has 6,000 relations, as a database has tables, and each has a view. In the control only 500 have. One
query reads one view, and one row at a time is written to it. There is no other load and no fault.
"""

import time

import pytest
from harness import Cluster, wait_for

RELATIONS = 6_000


@pytest.mark.slow
@pytest.mark.bug(1057)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_unread_views_delay_no_diff(trigger: bool) -> None:
    views = range(RELATIONS if trigger else 500)
    files = {
        "s.dl": "".join(f".decl r{n}(tenant: symbol, key: number)\n" for n in range(RELATIONS)),
        "network.toml": '[sources.s]\nschema = "s.dl"\n'
        + "".join(f'[views.v{n}]\nfrom = ["s.r{n}"]\ntenant_column = "tenant"\n' for n in views),
    }
    with Cluster(files, "--shards", 1) as cluster:

        def rows() -> int | None:
            status, answer = cluster.once("tenant:t", "GET", "/v1/queries/q/answer", timeout=5)
            return len(answer["rows"]) if status == 200 else None

        cluster.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- v0(_, k).")
        assert wait_for(lambda: rows() == 0, 60), (
            f"an idle cluster with {len(views)} empty views gives no answer in a minute"
        )
        waits = []
        for key in range(10):
            began = time.monotonic()
            cluster.append("s", insert={"r0": [["t", key]]})
            assert wait_for(lambda key=key: rows() == key + 1, 10), "a write is not in the answer after 10 s"
            waits.append(time.monotonic() - began)
        assert sorted(waits)[5] < 2, f"most writes take over 2 s to show: {waits}"
