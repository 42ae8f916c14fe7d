"""The clients of a release have its version, and work when they are installed outside the checkout."""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness import BINARY, ROOT, Cluster

FILES = {
    "net.dl": ".decl open(t: symbol, port: number)",
    "network.toml": """
        sources.net.schema = "net.dl"
        views.open = { from = "net.open", tenant_column = "t" }
        """,
}
PYTHON = """
import json, os, sys
import cutwater
assert cutwater.__file__.startswith(os.getcwd()), cutwater.__file__
url, tenant, source = sys.argv[1:]
with cutwater.Client([url], tenant) as reader, cutwater.Client([url], source) as writer:
    events = iter(reader.watch("q"))
    next(events)
    writer.producer("net").write(insert={"open": [("acme", 22), ("globex", 23)]})
    print(json.dumps(list(next(it for it in events if it.kind != "progress").changes["q"].insert)))
"""
JAVASCRIPT = """
import { Client } from "cutwater";
const [url, tenant, source] = process.argv.slice(1);
const events = new Client([url], tenant).watch("q")[Symbol.asyncIterator]();
await events.next();
await new Client([url], source).producer("net").write({ insert: { open: [["acme", 80], ["globex", 81]] } });
for await (const event of events) {
  if (event.kind === "progress") continue;
  console.log(JSON.stringify(event.changes.q.insert));
  process.exit();
}
"""


def test_each_installed_client_carries_a_write_to_its_diff(tmp_path):
    offline = {
        "PYTHON": sys.executable,
        "PIP_NO_INDEX": "1",
        "PIP_FIND_LINKS": Path(BINARY).parents[1] / "wheels",
        "npm_config_offline": "true",
        "npm_config_update_notifier": "false",
    }

    def run(*command):
        done = subprocess.run(command, cwd=tmp_path, env=os.environ | offline, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    version = run(BINARY, "--version").split()[1]
    run(ROOT / "scripts/package-clients", "dist")
    wheel = f"dist/cutwater-{version}-py3-none-any.whl"
    run(sys.executable, "-m", "pip", "install", "--no-deps", "--target", ".", wheel)
    run("npm", "install", "--prefix", ".", "--no-audit", f"./dist/cutwater-{version}.tgz")
    for folder in f"cutwater-{version}.dist-info/licenses", "node_modules/cutwater":
        assert (tmp_path / folder / "LICENSE").read_text() == (ROOT / "LICENSE").read_text()
    # This one is for an installation from git. `scripts/test installed` tries that, and the other packages.
    assert json.loads((ROOT / "package.json").read_text())["version"] == version

    with Cluster(FILES) as cluster:
        cluster.register("acme", "q", ".decl q(port: number) .output q q(p) :- open(_, p).")
        access = cluster.urls()[0], cluster.token("tenant:acme"), cluster.token("source:net")
        assert json.loads(run(sys.executable, "-c", PYTHON, *access)) == [[22]]
        assert json.loads(run("node", "--input-type=module", "--eval", JAVASCRIPT, *access)) == [[80]]
