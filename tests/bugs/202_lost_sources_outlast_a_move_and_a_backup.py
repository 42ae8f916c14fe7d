"""The cut log's folders are put back to before two revisions, which added `us` and then `eu`. All three log hosts are drained, and the cluster is
backed up and restored, before the last network is applied again. `us` must still have its row, and a write that followed it must go on saying so."""
from kit import *

network = lambda *names: "".join(f'[sources.{name}]\nschema = "s.dl"\n' for name in ("a", *names)) + '[views.items]\nfrom = "*.item"\npublic = true\n'
FILES = {"s.dl": ".decl item(source: symbol)\n", "network.toml": network(), "second.toml": network("us"), "third.toml": network("eu", "us")}


def restart(change):
    servers = [node for node in c.nodes("log") if not node["sources"]]
    c.stop()
    for node in servers:
        change(node["dir"], c.folder / f"copy-{node['name']}")
    c.start()


def put_back(folder, copy):
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def run(*words):
    assert wait_for(lambda: c.cli(*words).returncode == 0, 60), words


def read_log():
    return c.call("source:a", "GET", "/v1/sources/a/transactions?after=0", patience=30)


with Cluster(FILES, "--log-servers", 6, hosts=3) as c:
    restart(shutil.copytree)
    run("apply", c.folder / "second.toml"), run("apply", c.folder / "third.toml")
    c.write("us", insert={"item": [["us"]]})
    c.write("a", follows={"us": 1}, insert={"item": [["a"]]})
    sent = read_log()
    restart(put_back)
    assert c.call("operator", "GET", "/v1/network")[1]["revision"] == 1
    between = read_log()
    for host in 1, 2, 3:
        c.launch(host + 3, join=True)
        assert wait_for(lambda: (c.data(host + 3) / "nodes.json").exists(), 60)
        run("drain", f"127.0.0.{host}")
        c.stop(host)
    later = read_log()
    run("backup", c.folder / "saved")
    c.stop()
    shutil.rmtree(c.data(1))
    c.hosts, c.flags = 1, []
    subprocess.run([BINARY, "restore", c.folder / "saved", "--data", c.data(1)], check=True, capture_output=True)
    c.start()
    run("apply", c.folder / "third.toml")
    c.register("t", "q", ".decl answer(source: symbol)\n.output answer\nanswer(s) :- items(s).\n")
    rows = sorted(c.call("tenant:t", "GET", "/v1/queries/q/answer")[1]["rows"])
    verdict = holds if rows == [["a"], ["us"]] and sent == between == later else broken
    verdict(f"the answer is {rows}; the log was {sent}, then {between}, and after the drains {later}")
