"""A node holds only the plans that it uses, however many revisions are within the retention.

Every process may take 400 MiB. A program has 30,000 rules, which is 620 kB. The operator changes one fact of it and
applies that, 14 times. Then the host is started again under the same limit.
"""

import pytest
from harness import Cluster
from harness.faults import limit

NETWORK = 'sources.s.schema = "s.dl"\nprograms.p = { rules = "p.dl", inputs = "s.*" }\nviews.o.from = "p.o"\n'
HEAD = ".decl e, o(n: number) .input e .output o o(x) :- e(x).\n"
RULES = HEAD + "".join(f"o(x):-e(x),x>{n}.\n" for n in range(30_000))
FILES = {"s.dl": ".decl e(n: number)", "p.dl": HEAD, "network.toml": NETWORK}


def ends(cluster):
    return [line for line in cluster.log().splitlines() if "a node has ended" in line]


@pytest.mark.slow
@pytest.mark.timeout(400)
@pytest.mark.bug(1334)
def test_a_series_of_applies_kills_no_node():
    with limit(Cluster(FILES), "-d", 400 << 10) as cluster:
        for turn in range(1, 15):
            cluster.define({"p.dl": RULES + f"o({turn})."})
            done = cluster.cli("apply", cluster.folder / "network.toml")
            assert (done.returncode, ends(cluster)) == (0, []), f"at the apply number {turn}: {done.stderr}"
        cluster.crash()
        cluster.start()
        cluster.await_cut("s", cluster.write("s", insert={"e": [[-1]]}))
        assert not ends(cluster)
