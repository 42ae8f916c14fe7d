"""operations.md: "If the registry goes back to before an `apply`, the sources' servers keep the rows of its new sources and relations, which return
when that network is applied again." Two revisions add the relations `zone` and then `port`. The cut log's folders are put back from before, and
their servers start first, as that page advises. The last network is applied again."""
from kit import *

network = lambda schema, *relations: f'[sources.s]\nschema = "{schema}"\n[views.items]\nfrom = {json.dumps([f"s.{it}" for it in relations])}\npublic = true\n'
FILES = {"1.dl": ".decl item(name: symbol)\n", "2.dl": ".decl item, zone(name: symbol)\n", "3.dl": ".decl item, port, zone(name: symbol)\n",
         "network.toml": network("1.dl", "item"), "second.toml": network("2.dl", "item", "zone"), "third.toml": network("3.dl", "item", "port", "zone")}


def apply(name):
    return wait_for(lambda: c.cli("apply", c.folder / name, "--timeout", "20s").returncode == 0, 40)


with Cluster(FILES, "--log-servers", 6) as c:
    folders = {Path(node["dir"]): c.folder / node["name"] for node in c.nodes("log") if not node["sources"]}
    others = [Path(node["dir"]) for node in c.nodes("log") if node["sources"]]
    c.register("t", "q", ".decl answer(name: symbol)\n.output answer\nanswer(n) :- items(n).\n")
    c.write("s", insert={"item": [["item"]]})
    c.stop()
    for folder, copy in folders.items():
        shutil.copytree(folder, copy)
    c.start()
    assert apply("second.toml") and apply("third.toml")
    c.write("s", insert={"zone": [["zone"]], "port": [["port"]]})
    c.stop()
    for folder, copy in folders.items():
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)
    # A server that cannot read this file stops at its start, and changes nothing.
    for folder in others:
        (folder / "source-relations").rename(folder / "hidden")
        (folder / "source-relations").mkdir()
    c.launch()
    assert wait_for(lambda: c.urls() and (it := c.once("operator", "GET", "/v1/network"))[0] == 200 and it[1]["revision"] == 1, 90)
    text = {"network": FILES["third.toml"], "files": {"3.dl": FILES["3.dl"]}}
    early = c.call("operator", "POST", "/v1/revisions", text, patience=8)
    assert early[0] in (200, 503), early
    for folder in others:
        (folder / "source-relations").rmdir()
        (folder / "hidden").rename(folder / "source-relations")
    stops = lambda: [line for line in c.log().splitlines() if "their place to other" in line]
    wait_for(lambda: stops() or "their places back" in c.log(), 60) or unclear("the source's servers have not started")
    if stops():
        broken(f"the early request got {early}, and a server of the source has stopped: {stops()[-1]}")
    assert apply("third.toml")
    position = c.write("s", insert={"item": [["later"]]})
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
    assert status == 200, answer
    verdict = holds if sorted(answer["rows"]) == [["item"], ["later"], ["port"], ["zone"]] else broken
    verdict(f"the early request got {early}, and the answer is {answer}")
