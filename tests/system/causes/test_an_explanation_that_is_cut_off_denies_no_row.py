"""An explanation that is cut off does not say that rows are absent which exist.

In examples/cloud, 200 machines are exposed on port 443, or in the control two. The operator asks why none is exposed
above 1024.
"""

import re

import pytest
from harness import Cluster
from harness.cluster import ROOT

FILES = {file.name: file.read_text() for file in (ROOT / "examples/cloud").iterdir() if file.suffix in (".dl", ".toml")}


@pytest.mark.bug(1034)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_explanation_that_is_cut_off_denies_no_row(trigger):
    machines = [f"web-{n}" for n in range(200 if trigger else 2)]
    with Cluster(FILES) as cluster:
        cluster.write("policy", insert={"allow": [["wide", "edge", 443]]})
        facts = {"placed": [["wide", vm, "edge"] for vm in machines], "listens": [["wide", vm, 443] for vm in machines]}
        cluster.write("infra", insert=facts | {"route": [["wide", "internet", "edge"]]})
        cluster.ok(
            "tenant:wide", "PUT", "/v1/queries/a", ".decl a(v: symbol) .output a a(v) :- exposed(_, v, p), p > 1024."
        )

        said = cluster.cli("why", "a", "_", "--absent", "--tenant", "wide")

        assert said.returncode == 0, said.stderr
        existing = r"no (such )?\S*(exposed|routed|open|placed|listens)\(wide(, (_|web-\d+|443|edge))+\)"
        assert not (false := [it[0] for it in re.finditer(existing, said.stdout)]), (
            f"it denies rows that exist: {false[:3]}"
        )
