"""The logs are put back to before an `apply`, and another network is applied, which gets the same ids. One host still has the undone
catalog: first as it has run on with its supervisor paused, and then as it starts again and cannot save the present one. No subscriber
may get a row of the undone rules, and that host's gateway may not take a write to an undone relation. Then the host must recover."""
import threading

from kit import *

NETWORK = '[sources.s]\nschema = "s-{0}.dl"\n[programs.p]\nrules = "{0}.dl"\ninputs.item = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n'
SCHEMA = ".decl item(n: number)\n.decl only_{0}(n: number)\n"
RULES = '.decl item(n: number)\n.decl out(rules: symbol, n: number)\n.input item\n.output out\nout("{0}", n) :- item(n).\n'
QUERY = ".decl answer(rules: symbol, n: number)\n.output answer\nanswer(rules, n) :- v(rules, n).\n"
TEXTS = {"{0}.toml": NETWORK, "s-{0}.dl": SCHEMA, "{0}.dl": RULES}
FILES = {path.format(name): text.format(name) for name in ("network", "undone", "present") for path, text in TEXTS.items()}
WRITES = "source:s", "POST", "/v1/sources/s/transactions"


class Zoned(Cluster):
    """With these zones, the host without a log server has the program's first copy, which readers prefer."""

    def launch(self, host):
        self.hosts = 1
        super().launch(host, "--hosts", "127.0.0.1@a,127.0.0.2@b,127.0.0.3@c,127.0.0.4@a", "--host", f"127.0.0.{host}")
        self.hosts = 4


def revision_at(url):
    status, network = c.once("operator", "GET", "/v1/network", url=url, timeout=2)
    return status == 200 and network["revision"]


def rows_at(url):
    status, answer = c.once("tenant:t", "GET", "/v1/queries/q/answer", url=url, timeout=2)
    return answer["rows"] if status == 200 else []


def write():
    for n in range(10**6):
        c.once(*WRITES, {"insert": {"item": [[n]]}}, url=gateway, timeout=2)
        time.sleep(0.05)


def check(when):
    """Until the answer has grown by some seconds' writes."""
    goal, deadline = len(rows_at(gateway)) + 40, time.time() + 60
    while len(rows := rows_at(gateway)) < goal:
        time.time() < deadline or unclear(f"{when}, the answer has stalled")
        time.sleep(0.1)
    if wrong := [row for row in rows + rows_at(stale) if row[0] != "present"]:
        broken(f"{when}, an answer has {wrong[:3]}")
    if c.once(*WRITES, {"insert": {"only_undone": [[1]]}}, url=stale, timeout=2)[0] == 200:
        broken(f"{when}, a write to an undone relation is acknowledged")


with Zoned(FILES, "--move-after", "5m", "--gateways", 4, "--shards", 1, hosts=4) as c:
    c.register("t", "q", QUERY)
    servers = c.nodes("log")
    away = next(host for host in c.ups if not c.nodes("log", host))
    others = sorted({1, 2, 3, 4} - {away})
    gateway, stale = (c.nodes("gateway", host)[0]["url"] for host in (others[0], away))
    assert any(node["name"] == "p-0" for node in c.nodes(host=away))
    c.stop()
    for node in servers:
        shutil.copytree(node["dir"], c.folder / node["name"])
    c.start()
    assert c.cli("apply", c.folder / "undone.toml").returncode == 0
    wait_for(lambda: revision_at(stale) == 2, 60) or unclear("the revision has not come")
    c.ups[away].send_signal(signal.SIGSTOP)
    c.stop(*others)
    for node in servers:
        shutil.rmtree(node["dir"]), shutil.copytree(c.folder / node["name"], node["dir"])
    for host in others:
        c.launch(host)
    wait_for(lambda: revision_at(gateway) == 1, 60) or unclear("the registry has not gone back")
    c.urls = lambda: [gateway]
    assert c.cli("apply", c.folder / "present.toml").returncode == 0
    threading.Thread(target=write, daemon=True).start()
    wait_for(lambda: len(rows_at(gateway)) > 20, 60)
    check("while the supervisor is paused")

    c.crash(away)
    (obstacle := c.data(away) / ".catalog.draft").unlink(missing_ok=True)
    os.mkfifo(obstacle)
    c.launch(away)
    wait_for(lambda: "for a small file" in c.log(away), 60) or unclear("the host has not tried to save the catalog")
    check("while the catalog cannot be saved")
    wait_for(lambda: not c.nodes(host=away), 30) or broken("nodes go on by the undone catalog")

    reader = os.open(obstacle, os.O_RDONLY | os.O_NONBLOCK)
    obstacle.unlink()
    wait_for(lambda: (rows := rows_at(stale)) and rows[0][0] == "present", 60) or broken("the host does not recover")
    check("once the host has the present catalog")
    holds("no row and no write was of the undone network")
