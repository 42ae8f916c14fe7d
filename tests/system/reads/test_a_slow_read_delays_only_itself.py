"""A tenant that reads its own facts slowly keeps little of the disk, and breaks off nobody else's read.

A poller reloads the 23 MB of tenant b again and again. After each reload, tenant a asks for its own 14 MB, and reads
little of that. Tenant c has begun one such read before them all. The files that the log servers hold open must stay
within a few times the source, and c must get all its rows.
"""

import json
import os
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from harness import Cluster, wait_for

FILES = {
    "db.dl": ".decl doc(t: symbol, k: number, v: symbol)",
    "network.toml": 'sources.db = { schema = "db.dl", tenant_column = "t" }',
}
DOCS, ROWS, RELOADS = "/v1/sources/db/relations/doc", 15_000, 14


def docs(tenant, count):
    return {"doc": [[tenant, key, os.urandom(450).hex()] for key in range(count)]}


def most_held(cluster):
    """The size of the files of rows that one log server has open, in MiB."""

    def held(node):
        sizes = {}
        for link in Path(f"/proc/{node['pid']}/fd").iterdir():
            with suppress(OSError):
                if ".rows" in link.readlink().name:
                    sizes[link.readlink()] = link.stat().st_size
        return sum(sizes.values()) >> 20

    return max(map(held, cluster.nodes("log")))


@pytest.mark.slow
@pytest.mark.bug(1043)
@pytest.mark.timeout(300)
@pytest.mark.no_handicap("new-leader", reason="a read is lost with its leader")
@pytest.mark.no_handicap("slow-syncs", reason="a read is lost with its leader")
@pytest.mark.no_handicap("late-replica", reason="a read is lost with its leader")
def test_a_slow_read_delays_only_itself():
    with Cluster(FILES, "--retention", "1s") as cluster, ExitStack() as reads:
        cluster.write("db", insert=docs("c", ROWS))
        cluster.write("db", insert=docs("a", ROWS))
        bystander, taken = reads.enter_context(cluster.open("tenant:c", "GET", DOCS)), b""
        for _ in range(RELOADS):
            cluster.write("db", clear=[{"relation": "doc", "where": {"t": "b"}}], insert=docs("b", 25_000))
            reads.enter_context(cluster.open("tenant:a", "GET", DOCS))
            taken += bystander.read(200_000)

        assert wait_for(lambda: most_held(cluster) < 300, 10), f"50 MB of rows keep {most_held(cluster)} MiB"
        assert len(json.loads(taken + bystander.read())["rows"]) == ROWS
