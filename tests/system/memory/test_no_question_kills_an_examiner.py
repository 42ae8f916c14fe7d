"""An examiner refuses a question for which it lacks the memory, and goes on to answer others.

Every process may take 300 MiB. A relation grows until the operator's `show` is refused: by long rows, by short ones, or
by a rule.
"""

import os
from itertools import count

import pytest
from harness import Cluster
from harness.faults import limit

FILES = {
    "s.dl": ".decl document(id: number, text: symbol) .decl id(id: number) .decl few, none(id: number)",
    "p.dl": """
        .decl few, out(id: number) .input few .output out .decl triple(a: number, b: number, c: number)
        out(a) :- few(a).
        triple(a, b, c) :- few(a), few(b), few(c).
    """,
    "network.toml": """
        sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.few = "s.few" }
    """,
}
LIMIT_KIB = 300 * 1024

pytestmark = [pytest.mark.bug(1123), pytest.mark.timeout(300)]


def is_shown(cluster, relation, rows):
    """Whether all those rows come, or else a refusal."""
    assert "a node has ended" not in cluster.log(), "the limit is too low for the load itself"
    status, answer = cluster.once("operator", "GET", f"/v1/relations/{relation}")
    assert "a node has ended" not in cluster.log()
    if status == 200:
        assert len(answer["rows"]) == rows
        return True
    assert status == 429 and "examiner" in str(answer), answer
    assert cluster.ok("operator", "GET", "/v1/relations/s/none")["rows"] == []
    return False


def test_long_rows():
    with limit(Cluster(FILES), "-d", LIMIT_KIB) as cluster:
        for rows in count(8000, 8000):
            for first in range(rows - 8000, rows, 2000):
                cluster.write("s", insert={"document": [[first + n, os.urandom(500).hex()] for n in range(2000)]})
            if not is_shown(cluster, "s/document", rows):
                break
        assert rows > 24_000


@pytest.mark.slow
def test_short_rows():
    with limit(Cluster(FILES), "-d", LIMIT_KIB) as cluster:
        for rows in count(500_000, 500_000):
            for first in range(rows - 500_000, rows, 50_000):
                cluster.write("s", insert={"id": [[first + n] for n in range(50_000)]})
            if not is_shown(cluster, "s/id", rows):
                break
        assert rows > 1_000_000


def test_derived_rows():
    with limit(Cluster(FILES), "-d", LIMIT_KIB) as cluster:
        cluster.write("s", insert={"few": [[n] for n in range(400)]})
        assert not is_shown(cluster, "p/triple", 400**3)
