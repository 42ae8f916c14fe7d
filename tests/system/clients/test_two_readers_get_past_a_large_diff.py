"""A reader keeps its lease while the library decodes a large event."""

import json
import os
import subprocess
import sys

import pytest
from harness import ROOT, Cluster, eventually, wait_for
from harness.command import Command
from harness.sinks import FILES, state, subscribe

PAIRS = ".decl a(x: symbol, y: symbol, n: number) .output a a(x, y, n) :- e(x, _), e(y, n)."
PYTHON = """
import sys, cutwater
client = cutwater.Client(sys.argv[1], sys.argv[2])
while True:
    try:
        for event in client.subscribe("s", lease=2):
            print(event.kind, flush=True)
    except cutwater.Refused as refusal:
        print(refusal.code, flush=True)
"""
TYPESCRIPT = f"""
import * as cutwater from {json.dumps(str(ROOT / "clients/typescript/dist/index.js"))};
const client = new cutwater.Client(process.argv[1], process.argv[2]);
for (;;) {{
  try {{
    for await (const event of client.subscribe("s", {{ leaseMs: 10_000 }})) console.log(event.kind);
  }} catch (error) {{
    if (!(error instanceof cutwater.Refused)) throw error;
    console.log(error.code);
  }}
}}
"""
READERS = {"python": [sys.executable, "-c", PYTHON], "typescript": ["node", "--input-type=module", "-e", TYPESCRIPT]}


@pytest.mark.slow
@pytest.mark.bug(411)
@pytest.mark.parametrize("language", READERS)
@pytest.mark.parametrize("instances", [2, 1], ids=["trigger", "control"])
def test_two_readers_get_past_a_large_diff(instances, language):
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"pairs": PAIRS})
        words = [*READERS[language], ",".join(cluster.urls()), cluster.token("operator")]
        environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")}
        readers = [Command(*words, environment=environment) for _ in range(instances)]
        eventually(lambda: state(cluster)["acked"])

        cluster.write("s", insert={"e": [[f"vm-{n}", 2**60 + n] for n in range(1500)]})

        has_diff = wait_for(lambda: any("diff" in reader.said().split() for reader in readers), 90)
        lost = [reader.said().count("lease_conflict") for reader in readers]
        assert has_diff, f"no diff after 90 s; leases lost: {lost}"
        assert not any(lost), f"healthy readers have lost their leases: {lost}"


# Each reads a document, and prints how often something else ran meanwhile, and the document.
PYTHON_PARSER = """
import json, sys, threading, time
from cutwater.parsing import parse
text, turns = sys.stdin.read(), 0
def count():
    global turns
    while True:
        turns += 1
        time.sleep(0)
sys.setswitchinterval(1e-4)
threading.Thread(target=count, daemon=True).start()
turns = 0
document = parse(text)
print(turns, json.dumps(document))
"""
TYPESCRIPT_PARSER = f"""
import {{ readFileSync }} from "node:fs";
import {{ parse }} from {json.dumps(str(ROOT / "clients/typescript/dist/json.js"))};
let turns = 0;
setInterval(() => turns++, 0).unref();
const document = await parse(readFileSync(0, "utf8"));
const text = JSON.stringify(document, (_, value) => (typeof value === "bigint" ? `big${{value}}` : value));
console.log(String(turns), text.replace(/"big(-?[0-9]+)"/g, "$1"));
"""


@pytest.mark.bug(411)
@pytest.mark.parametrize("language", READERS)
def test_a_long_document_is_read_exactly_and_lets_other_work_go_on(language, tmp_path):
    symbols = ['"', "\\", '\\"', "],[", ",[1],[2]", '"],["', "{", "é\n", str(2**60), ""]
    rows = [[symbols[n % len(symbols)], n, 2**60 + n] for n in range(200_000)]
    changes = {
        "__proto__": {"insert": rows, "delete": [['"' * 2**20, -(2**63), 0]]},
        ",[7]": {"insert": [[]], "delete": []},
    }
    meta = {"insert": [[1], 2, [3], None, [[4], {"a": [[5.5], [6]]}], [7], {}, [8]]}
    document = {"stale": ["a"], "cause": {"meta": meta}, "changes": changes}
    file = tmp_path / "event.json"
    file.write_text(json.dumps(document, separators=",:").replace("00],", "00]\n ,"))
    words = [*READERS[language][:-1], {"python": PYTHON_PARSER, "typescript": TYPESCRIPT_PARSER}[language]]
    environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python/src")}

    with file.open() as text:
        turns, read = subprocess.check_output(words, stdin=text, env=environment).split(b" ", 1)

    is_exact = json.loads(read) == document
    assert is_exact and int(turns) >= 10
