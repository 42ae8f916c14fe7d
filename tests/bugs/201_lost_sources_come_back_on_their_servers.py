"""Two revisions add `us` and then `eu`, to two sets of servers. The cut log's folders are put back from before, and the last network is applied
again at once: first while the sources' servers are down, and then as they start. Each source must find its rows, and go on from its position."""
from kit import *

network = lambda *names: "".join(f'[sources.{name}]\nschema = "s.dl"\n' for name in ("a", "b", *names)) + '[views.items]\nfrom = "*.item"\npublic = true\n'
FILES = {"s.dl": ".decl item(source: symbol)\n", "network.toml": network(), "second.toml": network("us"), "third.toml": network("eu", "us")}


def apply(name):
    assert wait_for(lambda: c.cli("apply", c.folder / name).returncode == 0, 90)


with Cluster(FILES, "--log-servers", 9) as c:
    folders = {Path(node["dir"]): c.folder / node["name"] for node in c.nodes("log") if not node["sources"]}
    others = [Path(node["dir"]) for node in c.nodes("log") if node["sources"]]
    c.write("a", insert={"item": [["a"]]})
    c.stop()
    for folder, copy in folders.items():
        shutil.copytree(folder, copy)
    c.start()
    apply("second.toml"), apply("third.toml")
    for source in "eu", "us":
        assert c.write(source, insert={"item": [[source]]}) == 1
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
    text = {"network": FILES["third.toml"], "files": {"s.dl": FILES["s.dl"]}}
    early = c.call("operator", "POST", "/v1/revisions", text, patience=14)
    assert early[0] in (200, 503), early
    for folder in others:
        (folder / "source-relations").rmdir()
        (folder / "hidden").rename(folder / "source-relations")
    apply("third.toml")
    c.register("t", "q", ".decl answer(source: symbol)\n.output answer\nanswer(s) :- items(s).\n")
    position = c.write("eu", insert={"item": [["later"]]})
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=eu:{position}")
    assert status == 200, answer
    verdict = holds if (position, sorted(answer["rows"])) == (2, [["a"], ["eu"], ["later"], ["us"]]) else broken
    verdict(f"the early request got {early}, the next write to eu has position {position}, and the answer is {sorted(answer['rows'])}")
