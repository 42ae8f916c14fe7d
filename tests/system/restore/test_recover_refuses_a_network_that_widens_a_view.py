"""`recover` refuses an earlier network in which a view has a column that the present one hides.

The view `note` has the columns of `s.note`. Revision 2 makes it a union with a source that lacks the last column, so
the view loses that. The source then writes a confidential text there. The cluster is recovered with the file of
revision 1, and restored. In the control, revision 2 makes the view the operator's.
"""

import json

import pytest
from harness import Cluster
from harness.recovery import restore
from harness.steps import run

FILES = {
    "s.dl": ".decl note(tenant: symbol, id: number, text: symbol)",
    "old.dl": ".decl note(tenant: symbol, id: number)",
}
SOURCES = 'sources.s = { schema = "s.dl", defaults.note.text = "" }\nsources.old.schema = "old.dl"\n'
FIRST = SOURCES + 'views.note = { from = "s.note", tenant_column = "tenant" }'
NARROW = SOURCES + 'views.note = { from = ["old.note", "s.note"], tenant_column = "tenant" }'
HIDDEN = SOURCES + 'views.note.from = "s.note"'
SECRET = "under investigation for fraud"


def shown(cluster):
    return json.dumps(
        cluster.call("tenant:t", "POST", "/v1/ask", {"rules": ".decl q(x: symbol) .output q q(x) :- note(_, _, x)."})
    )


@pytest.mark.bug(1163)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_recover_refuses_a_network_that_widens_a_view(trigger):
    with Cluster(FILES | {"network.toml": FIRST}) as cluster:
        cluster.define({"network.toml": NARROW if trigger else HIDDEN})
        run(cluster, "apply", cluster.folder / "network.toml", "--break-queries")
        cluster.write("s", insert={"note": [["t", 1, SECRET]]})
        assert SECRET not in shown(cluster)

        cluster.define({"network.toml": FIRST})
        ran = cluster.cli("recover", cluster.folder / "network.toml", cluster.folder / "recovered")
        if ran.returncode == 1 and "could show tenants more" in ran.stderr:
            return
        assert ran.returncode == 0, ran.stderr
        restore(cluster)
        assert SECRET not in (seen := shown(cluster)), f"after `recover`, the tenant sees {seen}"
