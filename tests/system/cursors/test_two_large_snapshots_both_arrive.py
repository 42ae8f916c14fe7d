"""Two readers of one tenant that both keep reading get their snapshots, if only one after the other.

A tenant with `memory = "64MiB"` has two queries, well within its quotas, whose answers have 20 MB each. Each is
watched by a reader that reads without a pause, at 5 MB a second, and connects again a quarter of a second after a
broken stream, as the clients do. There is no fault and no write. In the control the answers have 14 MB each.
"""

import http.client
import threading
import time
from contextlib import closing, suppress

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl doc(t: symbol, kind: number, id: number, body: symbol)",
    "network.toml": """sources.s.schema = "s.dl"
        views.doc = { from = "s.doc", tenant_column = "t" }
        quotas.t.memory = "64MiB" """,
}
RULES = ".decl q(id: number, body: symbol) .output q q(id, body) :- doc(_, %d, id, body)."
BYTES_PER_SECOND, SECONDS = 5_000_000, 45


def read_snapshot(cluster, query, results):
    """Notes how many streams it has taken, and whether one has brought a whole event."""
    deadline, streams = time.monotonic() + SECONDS, 0
    while time.monotonic() < deadline:
        streams += 1
        with (
            suppress(OSError, http.client.HTTPException),
            closing(cluster.open("tenant:t", "GET", f"/v1/watch?queries={query}")) as response,
        ):
            tail = b""
            while response.status == 200 and time.monotonic() < deadline and (piece := response.read1(50_000)):
                if b"}}\n\n" in tail + piece:
                    results[query] = True, streams
                    return
                tail = piece[-3:]
                time.sleep(len(piece) / BYTES_PER_SECOND)
        time.sleep(0.25)
    results[query] = False, streams


@pytest.mark.slow
@pytest.mark.bug(1046)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_two_large_snapshots_both_arrive(trigger):
    rows = 20_000 if trigger else 14_000
    with Cluster(FILES) as cluster:
        for kind, query in enumerate("ab"):
            cluster.write("s", insert={"doc": [["t", kind, n, f"{kind}-{n}-".ljust(1000, "x")] for n in range(rows)]})
            cluster.register("t", query, RULES % kind)
        for query in "ab":
            assert len(cluster.ok("tenant:t", "GET", f"/v1/queries/{query}/answer")["rows"]) == rows
        results = {}
        readers = [threading.Thread(target=read_snapshot, args=(cluster, query, results)) for query in "ab"]
        for reader in readers:
            reader.start()
        for reader in readers:
            reader.join()
        assert all(is_whole for is_whole, _ in results.values()), (
            f"(has its snapshot, streams) after {SECONDS} s: {results}"
        )
