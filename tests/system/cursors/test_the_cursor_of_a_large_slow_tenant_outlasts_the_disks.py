"""An acknowledged cursor outlasts the loss of its evaluator's folder, even if its tenant is large and far behind (what
is left of bug 132).

A tenant has a query with an empty answer, which is cheap to keep up and takes many minutes from scratch. It reads
640 MB of the tenant's rows with the trigger, as 16 views of one relation, and 640 kB without. Its cursor is
acknowledged. The evaluator, of which there is one copy, loses its folder, and the floor passes the cursor during the
rebuild. The evaluator then loses its folder again.
"""

import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import await_floor, is_served, read, status

SIZE, NOTES = 4000, range(16)
FILES = {
    "s.dl": """.decl vm(t: symbol, tier: symbol, id: number, g: symbol)
        .decl link(t: symbol, g: symbol, id: number, h: symbol)
        .decl rule(t: symbol, h: symbol, port: number)
        .decl note(t: symbol, n: number, text: symbol)""",
    "network.toml": 'sources.s.schema = "s.dl"\n'
    + "".join(f'views.{it} = {{ from = "s.{it}", tenant_column = "t" }}\n' for it in ("vm", "link", "rule"))
    + "".join(f'views.note{n} = {{ from = "s.note", tenant_column = "t" }}\n' for n in NOTES),
}
DEAR = """.decl a(id: number, l: number, port: number) .output a
a(id, l, port) :- vm(_, "prod", id, g), link(_, g, l, h), rule(_, h, port), match("2[0-9]", to_string(port)).
""" + "".join(f'a(n, 0, 0) :- note{n}(_, n, "alarm").\n' for n in NOTES)


def lose_the_evaluators_folder(cluster):
    (node,) = [node for node in cluster.nodes("query") if "operator" not in node["name"]]
    cluster.signal(node["name"], signal.SIGSTOP)
    shutil.rmtree(Path(node["dir"]).rename(tempfile.mkdtemp(dir=cluster.folder)))
    cluster.signal(node["name"])


@pytest.mark.slow
@pytest.mark.disk
@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(132, match="the acknowledged cursor is gone")), False],
    ids=["trigger", "control"],
)
def test_the_cursor_of_a_large_slow_tenant_outlasts_the_disks(trigger):
    with Cluster(FILES, "--retention", "10s", "--replicas", 1) as cluster:
        cluster.register("t", "dear", DEAR)
        for rows in (
            {"note": [["t", n, os.urandom(50_000 if trigger else 50).hex()] for n in range(400)]},
            {"vm": [["t", "prod", n, "web"] for n in range(SIZE)]},
            {"link": [["t", "web", n, "x"] for n in range(SIZE)]},
            {"rule": [["t", "x", 1024 + n] for n in range(SIZE)]},
        ):
            assert is_served(cluster, cluster.write("s", insert=rows), "dear")
        await_floor(cluster)
        cursor = read(cluster, cluster.write("s", insert={"note": [["t", 0, "calm"]]}), "dear")[1]["cursor"]
        cluster.ok("tenant:t", "POST", "/v1/acks", {"queries": ["dear"], "cursor": cursor})
        position = cluster.write("s", insert={"note": [["t", 0, "alarm"]]})
        assert is_served(cluster, position, "dear")
        cut = status(cluster)["cut"]

        lose_the_evaluators_folder(cluster)
        # A floor that waits for the answer keeps the promise too.
        wait_for(lambda: status(cluster)["floor"] > cut, 780, pause=1)
        lose_the_evaluators_folder(cluster)

        def is_gone():
            return cluster.once("tenant:t", "GET", f"/v1/watch?queries=dear&after={cursor}", timeout=3)[0] == 410

        eventually(lambda: cluster.once(None, "GET", "/readyz")[0] == 200)
        assert not wait_for(is_gone, 45, pause=1), "the acknowledged cursor is gone"
