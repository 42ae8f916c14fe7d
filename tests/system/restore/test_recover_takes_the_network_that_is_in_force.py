"""`recover` takes the network that is in force, though `apply` would refuse that as a new one.

The network is of 0.8.0, and has an `explain` that this version does not grant.
In the control it is given a further source, and so is a new one.
"""

import os

import pytest
from harness import BINARY, Cluster
from harness.recovery import restore

NETWORK = """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.peering = "s.peering" }
views.peering = { from = "s.peering", tenant_column = "owner" }
views.peered = { from = "p.peered", tenant_column = "peer", explain = true }
"""
SCHEMA = ".decl peering(owner: symbol, peer: symbol, note: symbol)\n"
RULES = (
    SCHEMA + ".input peering .decl peered(peer: symbol, owner: symbol) .output peered peered(p, o) :- peering(o, p, _)."
)


@pytest.mark.bug(1353)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_recover_takes_the_network_that_is_in_force(trigger):
    files = {
        "network.toml": NETWORK,
        "other.toml": NETWORK + ("" if trigger else 'sources.t.schema = "s.dl"'),
        "s.dl": SCHEMA,
        "p.dl": RULES,
    }
    with Cluster(files, binary=os.environ["EARLIER_BINARY"]) as cluster:
        cluster.write("s", insert={"peering": [["acme", "globex", "a"]]})
        cluster.stop()
        cluster.binary = BINARY
        cluster.start()
        cluster.write("s", insert={"peering": [["acme", "initech", "b"]]})
        done = cluster.cli("recover", cluster.folder / "other.toml", cluster.folder / "recovered")
        if not trigger:
            assert done.returncode != 0 and "cannot have `explain = true`" in done.stderr
            return
        assert done.returncode == 0, done.stderr
        restore(cluster)
        assert len(cluster.ok("operator", "GET", "/v1/relations/s/peering")["rows"]) == 2
