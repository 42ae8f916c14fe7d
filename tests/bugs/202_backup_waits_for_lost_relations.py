"""A revision adds the relation `denied` to a source. The cut log's folders are put back from before, and a backup is taken as soon as the cluster gives one.
In a cluster that is restored from it, the new relation `allowed` must be empty, and `denied` must have its row."""
from kit import *

FILES = {"s.dl": ".decl vm(name: symbol)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
QUERY = '.decl answer(relation: symbol, name: symbol)\n.output answer\nanswer("allowed", n) :- allowed(n).\nanswer("denied", n) :- denied(n).\n'


def apply(*relations):
    views = "".join(f'[views.{name}]\nfrom = "s.{name}"\npublic = true\n' for name in relations)
    c.define({"next.dl": "".join(f".decl {name}(name: symbol)\n" for name in ("vm", *relations)), "next.toml": '[sources.s]\nschema = "next.dl"\n' + views})
    assert wait_for(lambda: c.cli("apply", c.folder / "next.toml").returncode == 0, 60)


with Cluster(FILES, "--log-servers", 6, hosts=3) as c:
    folders = {Path(node["dir"]): c.folder / node["name"] for node in c.nodes("log") if not node["sources"]}
    c.stop()
    for folder, copy in folders.items():
        shutil.copytree(folder, copy)
    c.start()
    apply("denied")
    c.write("s", insert={"denied": [["bad"]]})
    c.stop()
    for folder, copy in folders.items():
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)
    for host in 1, 2, 3:
        c.launch(host)
    assert wait_for(lambda: c.cli("backup", c.folder / "saved").returncode == 0, 60)
    c.stop()
    shutil.rmtree(c.data(1))
    c.hosts, c.flags = 1, []
    subprocess.run([BINARY, "restore", c.folder / "saved", "--data", c.data(1)], check=True, capture_output=True)
    c.start()
    apply("allowed", "denied")
    c.register("t", "q", QUERY)
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer")
    assert status == 200, answer
    (holds if answer["rows"] == [["denied", "bad"]] else broken)(f"the answer is {answer['rows']}")
