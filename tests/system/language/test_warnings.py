"""A misspelt variable is warned of, and a misspelt address is refused."""

import json
import subprocess

import cutwater
from harness import BINARY, Cluster, node

FILES = {
    "db.dl": ".decl open(vm: symbol, block: symbol)",
    "network.toml": 'sources.db.schema = "db.dl"\nviews.open = { from = "db.open", public = true }',
}
HEAD = ".decl q(vm: symbol) .output q q(vm) :- "
MISSPELT = HEAD + "open(vm, _), open(vn, _)."


def test_every_client_passes_on_the_warnings_of_a_query():
    with Cluster(FILES) as cluster, cutwater.Client(cluster.urls(), cluster.token("tenant:t")) as client:
        assert client.add_query("sound", HEAD + "open(vm, _).") == []
        [warning] = client.add_query("q", MISSPELT)
        assert warning.startswith("warning: `vn` is used only once")
        assert warning in cluster.cli("query", "add", "q", "--tenant", "t", "--rules", MISSPELT).stderr
        script = """const [urls, token, rules] = process.argv.slice(2), client = new cutwater.Client(urls, token);
            console.log(JSON.stringify(await client.addQuery("q", rules)));
            await client.close();"""
        assert node(script, ",".join(cluster.urls()), cluster.token("tenant:t"), MISSPELT) == [warning]
        rules = HEAD + 'open(vm, b), cidr_contains("0.0.0.0/O", b).'
        status, problem = cluster.call("tenant:t", "PUT", "/v1/queries/world", rules)
        assert status == 400 and "no address" in problem["errors"][0]["message"]


def test_check_prints_errors_and_warnings_as_json(tmp_path):
    def check(rule):
        (tmp_path / "p.dl").write_text(f"{FILES['db.dl']} .input open\n{rule}")
        done = subprocess.run([BINARY, "check", "--json", "network.toml"], cwd=tmp_path, capture_output=True)
        places = {kind: [(it["file"], it["line"]) for it in found] for kind, found in json.loads(done.stdout).items()}
        return done.returncode, places

    (tmp_path / "db.dl").write_text(FILES["db.dl"])
    (tmp_path / "network.toml").write_text(FILES["network.toml"] + '\nprograms.p = { rules = "p.dl", inputs = "db.*" }')
    assert check(MISSPELT) == (0, {"errors": [], "warnings": [("p.dl", 2)]})
    assert check(HEAD + "closed(vm).") == (1, {"errors": [("p.dl", 2)], "warnings": []})
