"""A cluster's three log servers have moved. Two of their hosts are lost, and a backup is restored on new hosts and on one of the old cluster's that gets no log server.
That one is started first, while the last old log host still runs. Once that is stopped, `apply` must work."""
from kit import *


def files(k):
    return {"s.dl": ".decl item(n: number)\n", "p.dl": f".decl a, out(n: number)\n.input a\n.output out\nout(n + {k}) :- a(n).\n",
            "network.toml": '[sources.s]\nschema = "s.dl"\n[programs.p]\nrules = "p.dl"\ninputs.a = "s.item"\n[views.v]\nfrom = "p.out"\npublic = true\n'}


def succeed(*words):
    (result := c.cli(*words)).returncode == 0 or unclear(f"{words}: {result.stderr}")


with Cluster(files(0), hosts=4) as c:
    c.write("s", insert={"item": [[1]]})
    for host in (5, 6, 7):
        c.launch(host, join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in (5, 6, 7)), 60) or unclear("a host has not joined")
    for host in (1, 2, 3):
        succeed("drain", f"127.0.0.{host}")
    for host in (1, 2, 3):
        c.crash(host), shutil.rmtree(c.data(host))
    succeed("backup", c.folder / "backup")
    logs = [host for host in (4, 5, 6, 7) if c.nodes("log", host)]
    kept, = {4, 5, 6, 7} - {*logs}
    c.crash(kept, *logs[:2]), shutil.rmtree(c.data(kept))
    survivor = c.ups.pop(logs[2])

    c.hosts = 1
    for host in (kept, 1, 2, 3):
        succeed("restore", c.folder / "backup", "--data", c.data(host))
        c.launch(host, "--hosts", ",".join(f"127.0.0.{n}" for n in (1, 2, 3, kept)), "--host", f"127.0.0.{host}")
        time.sleep(2)
    c.write("s", insert={"item": [[2]]})
    survivor.terminate(), survivor.wait()
    time.sleep(5)
    c.define(files(1))
    result = c.cli("apply", c.folder / "network.toml", "--timeout", "15s")
    if result.returncode or "has a new catalog" not in c.log(kept).rpartition("ready after")[2]:
        print(result.stderr, c.cli("status").stdout[-400:])
        broken(f"host {kept} never hears the restored cluster's catalog, and `apply` exits with {result.returncode}")
    holds("every host follows the restored cluster")
