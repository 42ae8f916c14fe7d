"""A revision adds the source `us`. All log folders are put back from before it, and other rules are applied. Then that restore is undone, as operations.md
says: "put back all three newer folders". The network of those folders must be in force again. The supervisors are paused for a while, so that the log servers have their hosts' undone catalog."""
from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.item = "s.item"\n[views.chosen]\nfrom = "p.chosen"\npublic = true\n'
US = '[sources.us]\nschema = "s.dl"\n'
rules = lambda n: f".decl item, chosen(n: number)\n.input item\n.output chosen\nchosen(n) :- item(n), n = {n}.\n"


def apply(number, more=""):
    c.define({"next.dl": rules(number), "next.toml": NETWORK.replace("p.dl", "next.dl") + more})
    assert wait_for(lambda: c.cli("apply", c.folder / "next.toml").returncode == 0, 60)
    time.sleep(1)


def copy(folders, name):
    c.stop()
    for number, folder in enumerate(folders):
        shutil.copytree(folder, c.folder / f"{name}-{number}")


def put_back(folders, name):
    for number, folder in enumerate(folders):
        shutil.rmtree(folder)
        shutil.copytree(c.folder / f"{name}-{number}", folder)


with Cluster({"s.dl": ".decl item(n: number)\n", "p.dl": rules(1), "network.toml": NETWORK}, hosts=3) as c:
    logs = [node["dir"] for node in c.nodes("log")]
    c.write("s", insert={"item": [[1], [2], [3]]})
    c.register("t", "q", ".decl answer(n: number)\n.output answer\nanswer(n) :- chosen(n).\n")
    copy(logs, "older"), c.start()
    apply(2, US)
    copy(logs, "newer"), put_back(logs, "older"), c.start()
    assert c.call("operator", "GET", "/v1/network")[1]["revision"] == 1
    apply(3)
    c.stop(), put_back(logs, "newer")
    for host in 1, 2, 3:
        (c.data(host) / "nodes.json").unlink(missing_ok=True)
        c.launch(host)
        wait_for(lambda: any(node.get("pid") for node in c.nodes("log", host)), 60, 0.01) or unclear("a host has not started")
        c.ups[host].send_signal(signal.SIGSTOP)
    wait_for(lambda: any("their places back" in c.log(host) for host in c.ups), 6)
    time.sleep(1)
    for up in c.ups.values():
        up.send_signal(signal.SIGCONT)
    position = c.write("s", insert={"item": [[4]]})
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
    assert status == 200, answer
    (holds if answer["rows"] == [[2]] else broken)(f"the answer is {answer['rows']}")
