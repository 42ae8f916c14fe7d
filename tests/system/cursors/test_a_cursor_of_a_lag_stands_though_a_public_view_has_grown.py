"""A cursor that was served during a lag stays valid, though a public view has taken its tenant beyond its quota.

`steady` reads a program, whose copies are paused, and grows unseen. `alarm` goes on, and pays for an index of a public
view. That view gains rows that nobody searches for, and then one that `alarm` does. Its reader acknowledges that diff.
The program goes on. Whichever query fails is given room again, and the reader resumes. If `alarm` is registered only
during the lag, it gets no such row, and its reader acknowledges the progress.
"""

import signal
import time

import pytest
from harness import Cluster, events, eventually
from harness.steps import is_served, read

FILES = {
    "s.dl": ".decl e, f(t: symbol, x: number) .decl pub(x: number, y: number, z: number)",
    "p.dl": ".decl e, o(t: symbol, x: number) .input e .output o o(t, x) :- e(t, x).",
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs = { e = "s.e" } }
        views.o = { from = "p.o", tenant_column = "t" }
        views.f = { from = "s.f", tenant_column = "t" }
        views.pub = { from = "s.pub", public = true }
        quotas.default.memory = "4MiB" """,
}
HEAD = ".decl a(x: number) .output a "
GROWS = "a(i) :- o(_, n), i = range(0, n). "
TAKES_FREE_INDEXES = "a(z) :- o(_, n), pub(n, _, z). a(z) :- o(_, n), pub(_, n, z)."


@pytest.mark.bug(1203)
@pytest.mark.parametrize("index", ["two columns", "a third column", "a third column, during the lag"])
def test_a_cursor_of_a_lag_stands_though_a_public_view_has_grown(index):
    is_wide, is_late = index == "two columns", index.endswith("lag")
    with Cluster(FILES) as cluster:

        def pause_program(action):
            for node in cluster.nodes("program"):
                cluster.signal(node["name"], action)

        cluster.write("s", insert={"pub": [[x, 0, 0] for x in range(10, 20_000)], "f": [["t", 7]]})
        cluster.register("t", "steady", HEAD + GROWS + ("" if is_wide else TAKES_FREE_INDEXES))
        cluster.register("t", "calm", HEAD + "a(x) :- f(_, x).")
        assert is_served(cluster, cluster.write("s", insert={"e": [["t", 1]]}), "steady")
        growth = {"e": [["t", 95_000]]}
        if is_late:
            pause_program(signal.SIGSTOP)
            assert is_served(cluster, cluster.write("s", insert=growth | {"f": [["t", 8]]}), "calm")
        cluster.register("t", "alarm", HEAD + f"a(x) :- f(_, z), pub(x, {'z + 1' if is_wide else '_'}, z).")
        assert is_served(cluster, cluster.write("s", insert={"pub": [[0, 8, 7]]}), "alarm")
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=alarm") as response:
            if not is_late:
                pause_program(signal.SIGSTOP)
                assert is_served(cluster, cluster.write("s", insert=growth), "alarm")
            for first in range(20_000, 26_000, 1000):
                position = cluster.write("s", insert={"pub": [[x, 0, 0] for x in range(first, first + 1000)]})
            if not is_late:
                time.sleep(1)
                position = cluster.write("s", insert={"pub": [[1, 8, 7]]})
            cursor = next(id for _, id, it in events(response) if id and it["positions"]["s"] >= position)
            cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["alarm"], "cursor": cursor})
        pause_program(signal.SIGCONT)
        eventually(lambda: [name for name in ("steady", "alarm") if read(cluster, position, name)[0] == 409])

        position = cluster.write("s", delete=growth)
        eventually(lambda: is_served(cluster, position, "alarm") and is_served(cluster, position, "steady"))
        with cluster.open("tenant:t", "GET", "/v1/watch?queries=alarm&after=acked&replay=false") as response:
            assert response.status == 200, response.read()
