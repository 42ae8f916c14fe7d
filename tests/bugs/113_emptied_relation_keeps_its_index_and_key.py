"""A revision adds a relation with a key, which is written and emptied again. The cut log's folders are put back from before. Later another relation, with
another key, is added to that source. It must keep a row for each of its own keys, and the log must not show the old writes as its own."""
from kit import *

FILES = {"s.dl": ".decl vm(name: symbol)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}


def apply(relation, key):
    c.define({"next.dl": FILES["s.dl"] + f".decl {relation}(tenant: symbol, vm: symbol)\n",
              "next.toml": f'[sources.s]\nschema = "next.dl"\nkeys.{relation} = ["{key}"]\n[views.{relation}]\nfrom = "s.{relation}"\npublic = true\n'})
    assert wait_for(lambda: c.cli("apply", c.folder / "next.toml").returncode == 0, 60)


with Cluster(FILES, "--log-servers", 6) as c:
    folders = {Path(node["dir"]): c.folder / node["name"] for node in c.nodes("log") if not node["sources"]}
    c.stop()
    for folder, copy in folders.items():
        shutil.copytree(folder, copy)
    c.start()
    apply("bastion", "tenant")
    c.write("s", insert={"bastion": [["acme", "vm-0"]]})
    c.write("s", delete={"bastion": [["acme", "vm-0"]]})
    c.stop()
    for folder, copy in folders.items():
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)
    c.start()
    c.write("s", insert={"vm": [["vm-1"]]})
    apply("quarantined", "vm")
    for vm in "vm-1", "vm-2":
        position = c.write("s", insert={"quarantined": [["acme", vm]]})
    c.register("t", "q", ".decl answer(vm: symbol)\n.output answer\nanswer(vm) :- quarantined(_, vm).\n")
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
    assert status == 200, answer
    log = c.call("source:s", "GET", "/v1/sources/s/transactions?after=0", patience=10)[1]
    verdict = holds if sorted(answer["rows"]) == [["vm-1"], ["vm-2"]] and '"quarantined":[["acme","vm-0"]]' not in log else broken
    verdict(f"the answer is {answer['rows']}, and the log {log!r}")
