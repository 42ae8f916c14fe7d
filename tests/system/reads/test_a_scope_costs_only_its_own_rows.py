"""A `clear` or a read by more than three columns costs its own rows, and not all that share the first three.

A relation has 100,000 rows of one account, region and kind. Hundreds of them are then named by four columns: in one
write, in a write each, or in reads. What the log servers read meanwhile may come to a few times the relation.
The same holds for a group of a few rows that are large.
"""

import json
import os
import re
from pathlib import Path

import pytest
from harness import Cluster

ROWS, SCOPES = 100_000, 300
FILES = {
    "s.dl": ".decl resource(account: symbol, region: symbol, kind: symbol, id: symbol, state: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n',
}
RESOURCES = "/v1/sources/s/relations/resource"


def row(n, state):
    return ["acme", "eu", "vm", f"vm-{n}", state]


def reload(numbers):
    where = {"account": "acme", "region": "eu", "kind": "vm"}
    return {
        "clear": [{"relation": "resource", "where": where | {"id": f"vm-{n}"}} for n in numbers],
        "insert": {"resource": [row(n, 1) for n in numbers]},
    }


def bytes_read(cluster):
    counts = [Path(f"/proc/{node['pid']}/io").read_text() for node in cluster.nodes("log")]
    return sum(int(re.search(r"rchar: (\d+)", text)[1]) for text in counts)


@pytest.mark.bug(1042)
@pytest.mark.parametrize("how", ["one write", "many writes", "reads"])
def test_a_scope_costs_only_its_own_rows(how):
    with Cluster(FILES) as cluster:
        rows = [row(n, 0) for n in range(ROWS)]
        cluster.write("s", insert={"resource": rows})
        before, size = bytes_read(cluster), len(json.dumps(rows))
        if how == "one write":
            cluster.append("s", **reload(range(SCOPES)))
        for n in range(SCOPES // 3 if how != "one write" else 0):
            if how == "many writes":
                cluster.append("s", **reload([n]))
            else:
                target = f"{RESOURCES}?account=acme&region=eu&kind=vm&id=vm-{n}"
                assert cluster.ok("source:s", "GET", target)["rows"] == [row(n, 0)]

        reloaded = {"one write": SCOPES, "many writes": SCOPES // 3, "reads": 0}[how]
        found = cluster.ok("source:s", "GET", RESOURCES)["rows"]
        assert sorted(found) == sorted(row(n, int(n < reloaded)) for n in range(ROWS))
        assert bytes_read(cluster) - before < 30 * size


@pytest.mark.bug(1201)
def test_a_scope_does_not_pay_for_a_few_large_rows():
    with Cluster(FILES) as cluster:
        rows = [row(os.urandom(100_000).hex(), 0) for _ in range(16)]
        cluster.write("s", insert={"resource": rows})
        before = bytes_read(cluster)
        cluster.write("s", **reload(range(SCOPES)))

        found = cluster.ok("source:s", "GET", RESOURCES)["rows"]
        assert sorted(found) == sorted(rows + [row(n, 1) for n in range(SCOPES)])
        assert bytes_read(cluster) - before < 30 * len(json.dumps(rows))
