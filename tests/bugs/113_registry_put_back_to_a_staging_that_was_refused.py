"""operations.md: "If the registry goes back to before an `apply`, the sources' servers keep the rows of its new sources and relations, which return when
that network is applied again." The cut log's folders are copied while a revision that adds `port` is staged. That is refused for its timeout, as the
evaluators are paused, and is then sent again. Later the copy is put back."""

from concurrent.futures import ThreadPoolExecutor

from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n'
NEXT = (
    NETWORK.replace("s.dl", "next.dl")
    + '[programs.p]\nrules = "p.dl"\ninputs.port = "s.port"\n[views.ports]\nfrom = "p.open"\npublic = true\n'
)
FILES = {
    "s.dl": ".decl item(name: symbol)\n",
    "next.dl": ".decl item, port(name: symbol)\n",
    "network.toml": NETWORK,
    "next.toml": NEXT,
    "p.dl": ".decl port, open(name: symbol)\n.input port\n.output open\nopen(n) :- port(n).\n",
}


def apply(timeout="20s"):
    return c.cli("apply", c.folder / "next.toml", "--timeout", timeout).returncode == 0


def signal_all(nodes, number):
    for node in nodes:
        c.signal(node["name"], number)


def copy():
    signal_all(registry, signal.SIGSTOP)
    for node in registry:
        shutil.copytree(node["dir"], c.folder / node["name"])
    signal_all(registry, signal.SIGCONT)


with Cluster(FILES, "--log-servers", 6) as c, ThreadPoolExecutor() as pool:
    registry, evaluators = [node for node in c.nodes("log") if not node["sources"]], c.nodes("query")
    c.write("s", insert={"item": [["item"]]})
    signal_all(evaluators, signal.SIGSTOP)
    first = pool.submit(apply, "8s")
    assert wait_for(lambda: c.nodes("program"), 30)
    copy()
    assert not first.result()
    signal_all(evaluators, signal.SIGCONT)
    assert wait_for(apply, 40)
    position = c.write("s", insert={"port": [["port"]]})
    c.stop()
    for node in registry:
        shutil.rmtree(node["dir"])
        shutil.copytree(c.folder / node["name"], node["dir"])
    c.launch()
    stops = lambda: [line for line in c.log().splitlines() if "their place to other" in line]
    wait_for(lambda: stops() or "their places back" in c.log(), 30)
    assert wait_for(apply, 40) or stops()
    c.register("t", "q", ".decl answer(name: symbol)\n.output answer\nanswer(n) :- ports(n).\n")
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", patience=20, timeout=10)
    before = len(stops())
    goes_on_stopping = wait_for(lambda: len(stops()) > before, 10 * bool(before))
    verdict = holds if status == 200 and answer["rows"] == [["port"]] and not goes_on_stopping else broken
    verdict(f"the answer is {answer}; log servers had stopped {before} times, and then {len(stops())}")
