"""A query that looks up a document's elements in a public view pays for no index on the whole view.

An index on two columns would take 1.9 MB, for which only the control has room.
"""

import pytest
from harness import Cluster
from harness.steps import read

SCHEMA = ".decl page(t: symbol, k: number, d: json) .decl vm(t: symbol, v: number) .decl known(name: symbol, k: number)"
NETWORK = """sources.s.schema = "s.dl"
    views.page = { from = "s.page", tenant_column = "t" }
    views.vm = { from = "s.vm", tenant_column = "t" }
    views.known = { from = "s.known", public = true }
    quotas.default.memory = "%s" """
QUERY = '.decl o(v: number) .output o o(v) :- page(t, k, d), vm(t, v), %sknown(json_text(json_each(d, "/n"), ""), k).'


@pytest.mark.bug(1302)
@pytest.mark.parametrize("memory", ["1MiB", "2200KiB"], ids=["trigger", "control"])
@pytest.mark.parametrize("sign", ["", "!"], ids=["present", "absent"])
def test_a_rule_with_a_document_pays_for_no_public_index(sign, memory):
    with Cluster({"network.toml": NETWORK % memory, "s.dl": SCHEMA}) as cluster:
        known = [[f"{n:0200}", n] for n in range(30_000)]
        page = ["t", 1, {"n": [known[1][0]]}]
        position = cluster.write("s", insert={"known": known, "page": [page], "vm": [["t", 7]]})
        cluster.register("t", "q", QUERY % sign)
        status, answer = read(cluster, position)
        assert (status, answer.get("rows")) == (200, [] if sign else [[7]]), answer
