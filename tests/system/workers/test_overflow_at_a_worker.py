"""A number that does not fit is an error, whether the program has workers or not."""

import pytest
from harness import Cluster, eventually
from harness.steps import read

MAX = 2**63 - 1
GRANT = ".decl grant(from: symbol, to: symbol, term: number)\n"
RULES = """.input grant .decl waived(from: symbol, to: symbol) .output waived
waived(a, c) :- grant(a, b, start), grant(b, c, length), now() < start + length."""
NETWORK = """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.grant = "s.grant", workers = 3 }
views.waived = { from = "p.waived", public = true }
"""


@pytest.mark.bug(297)
def test_an_overflow_fails_a_program_that_has_workers():
    with Cluster({"network.toml": NETWORK, "s.dl": GRANT, "p.dl": GRANT + RULES}) as cluster:
        cluster.register("t", "q", ".decl q(a: symbol, c: symbol) .output q q(a, c) :- waived(a, c).")

        def answer(position):
            return cluster.once("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", timeout=3)

        served = []
        for owner in ["ann", "bob", "cy", "di", "ed", "flo"]:
            rows = [[owner, "team", 4_000_000_000], ["team", "vm-1", 60]]
            position = cluster.write("s", clear=["grant"], insert={"grant": rows})
            eventually(lambda: answer(position)[0] == 200, 60)  # noqa: B023
            assert read(cluster, position)[1]["rows"] == [[owner, "vm-1"]]
            status, body = answer(cluster.write("s", insert={"grant": [["team", "vm-2", MAX]]}))
            if status == 200:
                served.append(body["rows"])
        assert not served, f"the sum overflows, yet these answers were served, without a row for vm-2: {served}"
