"""A log server that holds a source's rows in a few MiB also outlasts their deletion.

Every process may take 600 MiB. A source gets 500 MB of rows, which one small write then clears. The test waits until
each replica has folded that into its stream's snapshot.
"""

import os
from pathlib import Path

import pytest
from harness import Cluster, eventually
from harness.faults import limit

FILES = {
    "s.dl": ".decl document(id: number, text: symbol)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\nkeys.document = ["id"]\n',
}
ROWS, WRITE = 500_000, 4_000


def has_folded(node, cut):
    """Whether the stream of the source has its snapshot at that cut or later, and no other."""
    snapshots = [file.name for file in Path(node["dir"]).glob("*source*.snapshot-*")]
    return len(snapshots) == 1 and int(snapshots[0].rsplit("-", 1)[1]) >= cut


@pytest.mark.slow
@pytest.mark.bug(1039)
@pytest.mark.timeout(400)
def test_a_large_delete_kills_no_log_server():
    with limit(Cluster(FILES), "-d", 600 * 1024) as cluster:
        for first in range(0, ROWS, WRITE):
            cluster.append("s", insert={"document": [[first + n, os.urandom(500).hex()] for n in range(WRITE)]})
        assert "a node has ended" not in cluster.log(), "the limit is too low for the load itself"

        cluster.write("s", clear=["document"])
        cut = cluster.ok("source:s", "GET", f"/v1/sources/s/transactions?after={ROWS // WRITE}&cuts=true")["cut"]
        eventually(
            lambda: "a node has ended" in cluster.log() or all(has_folded(it, cut) for it in cluster.nodes("log")), 240
        )
        assert "a node has ended" not in cluster.log()
