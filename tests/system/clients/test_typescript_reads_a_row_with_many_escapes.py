"""The TypeScript client reads a row with millions of escapes."""

import json
import subprocess

import pytest
from harness import ROOT, Cluster, network, settled

SCRIPT = f"""
import * as cutwater from {json.dumps(str(ROOT / "clients/typescript/dist/index.js"))};
const answer = await new cutwater.Client(process.argv[1], process.argv[2]).answer("q");
console.log(answer.rows[0].join("").length + " characters");
"""
RULES = """
.decl a(u: symbol, v: symbol, w: symbol, x: symbol, y: symbol, z: symbol)
.output a
a(x, x, x, x, x, x) :- t(_, x).
"""


@pytest.mark.bug(438)
@pytest.mark.parametrize("character", ['"', "x"], ids=["trigger", "control"])
def test_typescript_reads_a_row_with_many_escapes(character):
    with Cluster(network("t(id: number, text: symbol)")) as cluster:
        cluster.write("db", insert={"t": [[1, character * 10**6]]})
        settled(cluster, "t")
        cluster.ok("operator", "PUT", "/v1/queries/q", RULES)
        words = ["node", "--input-type=module", "-e", SCRIPT, cluster.urls()[0], cluster.token("operator")]
        done = subprocess.run(words, capture_output=True, text=True, timeout=90)
        assert "6000000 characters" in done.stdout, [
            it[:200] for it in done.stderr.splitlines() if "Error" in it or " at " in it
        ][:4]
