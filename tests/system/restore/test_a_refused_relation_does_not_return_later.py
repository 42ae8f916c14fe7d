"""R2: a refused revision changes nothing."""

import pytest
from harness import Cluster, eventually
from harness.recovery import is_healthy, restore
from harness.steps import run

SCHEMA, NETWORK = ".decl item(n: number)\n", 'sources.s.schema = "s.dl"\nviews.item.from = "s.item"\n'
FILES = {"s.dl": SCHEMA, "network.toml": NETWORK}
REFUSED = {
    "s.dl": SCHEMA + ".decl extra(n: number)\n",
    "p.dl": ".decl r, o(n: number) .input r .output o o(3). o(n) :- r(n). o(n * n) :- o(n).",
    "network.toml": NETWORK + 'programs.p = { rules = "p.dl", inputs.r = "s.extra" }\n',
}


@pytest.mark.slow
@pytest.mark.parametrize(
    "case",
    [
        pytest.param("trigger-held", marks=pytest.mark.bug(421)),
        pytest.param("trigger-applied", marks=pytest.mark.bug(421)),
        "control",
        "control-applied",
    ],
)
def test_a_refused_relation_does_not_return(case):
    with Cluster(FILES) as cluster:
        network, file = cluster.folder / "network.toml", cluster.folder / "recovered"
        cluster.write("s", insert={"item": [[1]]})
        cluster.define(REFUSED)
        assert "nothing has changed" in cluster.cli("apply", network).stderr
        cluster.define(FILES)
        if case.endswith("applied"):
            cluster.define({"network.toml": NETWORK + 'views.more.from = "s.item"\n'})
            run(cluster, "apply", network)
        cluster.write("s", insert={"item": [[2]]})
        cluster.write("s", producer="p", seq=1, continued=case == "trigger-held", insert={"item": [[3]]})
        eventually(lambda: is_healthy(cluster))
        run(cluster, "recover", network, file) if case != "control-applied" else run(cluster, "backup", file)
        restore(cluster, "--shards", 1)
        cluster.write("s", producer="p", seq=2)
        cluster.define({"s.dl": SCHEMA + ".decl extra(name: symbol)\n"})
        applied = cluster.cli("apply", network)
        assert applied.returncode == 0, applied.stderr
