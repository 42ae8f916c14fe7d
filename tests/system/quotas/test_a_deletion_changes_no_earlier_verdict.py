"""A copy that is behind judges a cut as its twin did, whichever queries have been deleted since."""

import signal
import time

import pytest
from harness import Cluster
from harness.steps import ended

DECLARATIONS = ".decl mine(t: symbol, s: symbol) .decl all(s: symbol)"
FILES = {
    "s.dl": DECLARATIONS,
    "p.dl": DECLARATIONS + ".input all .decl copy(s: symbol) .output copy copy(s) :- all(s).",
    "network.toml": """sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.all = "s.all" }
views.mine = { from = "s.mine", tenant_column = "t" }
views.all = { from = "p.copy", public = true }
quotas.default.memory = "1MiB"
""",
}
TEXTS = ["x" * 500 + str(n) for n in range(3000)]


def send(cluster, number, *names):
    for name in names:
        cluster.signal(name, number)


@pytest.mark.slow
@pytest.mark.bug(615)
def test_a_late_copy_does_not_charge_texts_that_a_deleted_query_had_made_free():
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(strlen(s)) :- all(s).")
        cluster.register("t", "r", '.decl r(n: number) .output r r(1) :- mine(_, "none").')
        assert not ended(cluster, cluster.write("s"), "qr")
        send(cluster, signal.SIGSTOP, "query-0-1")
        position = cluster.write("s", insert={"mine": [["t", s] for s in TEXTS], "all": [[s] for s in TEXTS]})
        assert not ended(cluster, position, "q")
        cluster.ok("tenant:t", "DELETE", "/v1/queries/r")
        position = cluster.write("s")
        assert not ended(cluster, position, "q")

        # It hears of the deletion before it gets the program's rows.
        send(cluster, signal.SIGSTOP, "p-0", "p-1")
        send(cluster, signal.SIGCONT, "query-0-1")
        time.sleep(2)  # Nothing shows when it has.
        send(cluster, signal.SIGCONT, "p-0", "p-1")
        send(cluster, signal.SIGSTOP, "query-0-0")
        assert not ended(cluster, cluster.write("s"), "q"), "the copy that was behind has ended the query"
