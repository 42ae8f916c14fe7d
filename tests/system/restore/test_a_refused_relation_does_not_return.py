"""A relation that only a refused revision had keeps no claim on its name after `recover`."""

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


@pytest.mark.bug(421)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_refused_relation_does_not_return_with_recover(trigger):
    with Cluster(FILES) as cluster:
        network, file = cluster.folder / "network.toml", cluster.folder / "recovered"
        cluster.write("s", insert={"item": [[1]]})
        cluster.define(REFUSED)
        assert "nothing has changed" in cluster.cli("apply", network).stderr
        cluster.define(FILES)
        cluster.write("s", insert={"item": [[2]]})
        eventually(lambda: is_healthy(cluster))
        run(cluster, "recover", network, file) if trigger else run(cluster, "backup", file)
        restore(cluster, "--shards", 1)
        cluster.define({"s.dl": SCHEMA + ".decl extra(name: symbol)\n"})
        applied = cluster.cli("apply", network)
        assert applied.returncode == 0, applied.stderr
