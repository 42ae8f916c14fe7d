"""Two arrays of one document are not multiplied with each other, if an atom joins them.

One page of 130 kB lists 4,000 users and 4,000 groups, and `flagged` has one row. So has the answer.
"""

import os

import pytest
from harness import BINARY, Cluster
from harness.steps import read

DECLARATIONS = ".decl page(t: symbol, doc: json) .decl flagged(t: symbol, user: symbol, group: symbol)\n"
RULE = """.decl o(t: symbol, user: symbol, group: symbol) .output o
o(t, u, g) :- page(t, d), u = json_text(json_each(d, "/Users"), "/id"), flagged(t, u, g),
              g = json_text(json_each(d, "/Groups"), "/id")."""
NETWORK = """sources.s.schema = "s.dl"
    views.page = { from = "s.page", tenant_column = "t" }
    views.flagged = { from = "s.flagged", tenant_column = "t" }
"""
PROGRAM = """programs.p = { rules = "p.dl", inputs = "s.*", memory = "128MiB" }
    views.result = { from = "p.o", tenant_column = "t" }"""
COPY = ".decl a(t: symbol, u: symbol, g: symbol) .output a a(t, u, g) :- result(t, u, g)."
ANSWER = [["t", "u1", "g0"]]
EARLIER = os.environ.get("EARLIER_BINARY", "")
UPGRADE = pytest.param("upgrade", marks=pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set"))


@pytest.mark.bug(1300)
@pytest.mark.parametrize("groups", [4000, 1], ids=["trigger", "control"])
@pytest.mark.parametrize("case", ["query", "program", UPGRADE])
def test_two_arrays_of_a_document_are_not_multiplied(case, groups):
    files = {"network.toml": NETWORK + PROGRAM * (case == "program"), "s.dl": DECLARATIONS}
    files["p.dl"] = DECLARATIONS + ".input page, flagged\n" + RULE
    page = {"Users": [{"id": f"u{n}"} for n in range(4000)], "Groups": [{"id": f"g{n}"} for n in range(groups)]}
    with Cluster(files, binary=EARLIER if case == "upgrade" else BINARY) as cluster:
        cluster.register("t", "q", COPY if case == "program" else RULE)
        position = cluster.write("s", insert={"page": [["t", page]], "flagged": ANSWER})
        if case == "upgrade":
            assert read(cluster, position)[1]["rows"] == ANSWER
            cluster.stop()
            cluster.binary = BINARY
            cluster.start()
            position = cluster.write("s", insert={"flagged": [["t", "nobody", "g0"]]})
        status, answer = read(cluster, position, patience=60)
        assert status == 200, answer
        assert answer["rows"] == ANSWER
