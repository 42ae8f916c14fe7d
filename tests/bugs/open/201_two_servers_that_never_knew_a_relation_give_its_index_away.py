"""One of a source's three servers is down during an `apply` that adds `denied`, and a second is then put back from before, with the cut log's
folders. The third server, which has the row and the record, starts last, and another `apply` comes before it."""

from kit import *

network = lambda *names: (
    '[sources.s]\nschema = "next.dl"\n'
    + "".join(f'[views.{name}]\nfrom = "s.{name}"\npublic = true\n' for name in names)
)
FILES = {"s.dl": ".decl vm(name: symbol)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
QUERY = '.decl answer(relation: symbol, name: symbol)\n.output answer\nanswer("allowed", n) :- allowed(n).\nanswer("denied", n) :- denied(n).\n'


def apply(*relations, patience=30):
    schema = "".join(f".decl {name}(name: symbol)\n" for name in ("vm", *relations))
    return c.call(
        "operator",
        "POST",
        "/v1/revisions",
        {"network": network(*relations), "files": {"next.dl": schema}},
        patience=patience,
    )


def is_in_force(number):
    return wait_for(
        lambda: (it := c.once("operator", "GET", "/v1/network"))[0] == 200 and it[1]["revision"] == number, 40
    )


with Cluster(FILES, "--log-servers", 6, "--move-after", "5m", hosts=6) as c:
    {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
    folders = {
        Path(node["dir"]): c.folder / node["name"]
        for node in c.nodes("log")
        if not node["sources"] or node["host"][-1] == "5"
    }
    assert wait_for(lambda: any(c.data(5).glob("nodes/log-*/source-relations")), 30)
    c.stop()
    for folder, copy in folders.items():
        shutil.copytree(folder, copy)
    c.start()
    c.write("s", insert={"vm": [["vm"]]})
    assert wait_for(lambda: any(c.data(6).glob("nodes/log-*/source-relations")), 30)
    c.crash(6)
    assert apply("denied")[0] == 200 and is_in_force(2)
    position = c.write("s", insert={"denied": [["bad"]]})
    c.stop()
    for folder, copy in folders.items():
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)
    for host in 1, 2, 3, 5, 6:
        c.launch(host)
    assert is_in_force(1)
    early = apply("allowed", "denied", patience=8)
    c.launch(4)
    stops = lambda: [line for host in c.ups for line in c.log(host).splitlines() if "their place to other" in line]
    wait_for(lambda: stops() or "their places back" in c.log(4), 20)
    apply("allowed", "denied"), is_in_force(2)
    c.register("t", "q", QUERY)
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=20, timeout=10)
    verdict = holds if status == 200 and answer["rows"] == [["denied", "bad"]] and not stops() else broken
    verdict(f"the early request got {early[0]}; the answer is {answer}; log servers have stopped {len(stops())} times")
