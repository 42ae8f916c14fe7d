"""A revision adds the relation `allow`, which gets a row. A `continued` write deletes it, so the cuts keep it. The cut log's folders are
put back from before, and another revision adds `deny`, which must be empty."""
from kit import *

network = lambda schema: f'[sources.s]\nschema = "{schema}"\n'
FILES = {"1.dl": ".decl item(name: symbol)\n", "2.dl": ".decl item(name: symbol)\n.decl allow(host: symbol)\n", "3.dl": ".decl item(name: symbol)\n.decl deny(host: symbol)\n",
         "network.toml": network("1.dl"), "second.toml": network("2.dl"), "third.toml": network("3.dl")}


def restart(change):
    servers = [node for node in c.nodes("log") if not node["sources"]]
    c.stop()
    for node in servers:
        change(node["dir"], c.folder / f"copy-{node['name']}")
    c.start()


def put_back(folder, copy):
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def apply(name):
    assert wait_for(lambda: c.cli("apply", c.folder / name).returncode == 0, 60)


FILES["third.toml"] += '[views.denied]\nfrom = "s.deny"\npublic = true\n'

with Cluster(FILES, "--log-servers", 6) as c:
    restart(shutil.copytree)
    apply("second.toml")
    c.write("s", insert={"allow": [["10.0.0.1"]]})
    c.write("s", producer="p", seq=1, continued=True, delete={"allow": [["10.0.0.1"]]})
    restart(put_back)
    c.write("s", insert={"item": [["a"]]})
    apply("third.toml")
    c.register("t", "q", ".decl answer(host: symbol)\n.output answer\nanswer(h) :- denied(h).\n")
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer")
    verdict = holds if status == 200 and not answer["rows"] else broken
    verdict(f"nothing was ever written to `deny`, and its view is {answer}")
