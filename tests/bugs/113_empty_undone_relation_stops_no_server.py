"""The cut log has hosts of its own, which are put back to before an `apply`, whose new relation has no rows. Another relation is added, and gets rows.
Servers of the source have missed all that: one that was `down`, or two whose supervisors were `paused`. They must not take those rows for the undone relation's, and stop."""
from kit import *

NETWORK = '[sources.s]\nschema = "s-{0}.dl"\n[views.v]\nfrom = ["s.item"]\npublic = true\n'
FILES = {f"{name}.toml": NETWORK.format(name) for name in ("network", "undone", "present")} | {"s-network.dl": ".decl item(n: number)\n"}
FILES |= {f"s-{name}.dl": f".decl item(n: number)\n.decl only_{name}(n: number)\n" for name in ("undone", "present")}
CUT_HOSTS = (1, 2, 3)


def writes(relation):
    return c.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {relation: [[1]]}}, timeout=2)[0] == 200


def has_recorded(host, relation):
    return any(relation.encode() in file.read_bytes() for file in c.data(host).glob("nodes/log-*/source-relations"))


def is_at_first_revision():
    status, network = c.once("operator", "GET", "/v1/network", timeout=2)
    return status == 200 and network["revision"] == 1


def pid_of_log(host):
    return next((node.get("pid") for node in c.nodes("log", host)), None)


def logs_are_healthy():
    status, body = c.once("operator", "GET", "/v1/status", timeout=2)
    return status == 200 and all(node["health"] == "healthy" for node in body["nodes"] if node["role"] == "log")


def has_stopped(host):
    return "has rows of" in c.log(host)


for how in sys.argv[3:] or ["down", "paused"]:
    with Cluster(FILES, "--move-after", "5m", "--log-servers", 6, "--gateways", 1, "--shards", 1, hosts=6) as c:
        {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
        stale = (6,) if how == "down" else (5, 6)
        c.write("s", insert={"item": [[0]]})
        c.stop(*CUT_HOSTS)
        for host in CUT_HOSTS:
            subprocess.run(["cp", "-a", c.data(host), c.folder / f"copy-{host}"], check=True)
            c.launch(host)
        c.cli("apply", c.folder / "undone.toml").returncode == 0 or unclear("not applied")
        # A rollout waits for a paused host's server unless that has a higher version, and putting the relation back takes one.
        c.define({"again.toml": FILES["undone.toml"] + "# again\n"})
        c.cli("apply", c.folder / "again.toml").returncode == 0 or unclear("not applied")
        wait_for(lambda: all(has_recorded(host, "only_undone") for host in (4, 5, 6)), 60) or unclear("the revision has not come")
        pids = {host: pid_of_log(host) for host in (4, 5)}
        for host in stale:
            c.ups[host].send_signal(signal.SIGSTOP)
        c.crash(*CUT_HOSTS)
        for host in CUT_HOSTS:
            shutil.rmtree(c.data(host)), os.rename(c.folder / f"copy-{host}", c.data(host))
            c.launch(host)
        wait_for(lambda: writes("item") and is_at_first_revision(), 60) or unclear("the registry has not gone back")
        if how == "down":
            # The other two restart by the earlier catalog, and need the third to recover.
            wait_for(lambda: all(pid_of_log(host) not in (None, pid) for host, pid in pids.items()), 60) or unclear("a server has not gone back")
            time.sleep(2)
            wait_for(logs_are_healthy, 60) or unclear("a server has not recovered")
            c.crash(6)
        c.cli("apply", c.folder / "present.toml").returncode == 0 or unclear("not applied again")
        wait_for(lambda: writes("only_present"), 60) or unclear("the present revision has not come")
        for host in stale:
            c.launch(host) if how == "down" else c.ups[host].send_signal(signal.SIGCONT)
        wait_for(lambda: any(map(has_stopped, stale)) or all(has_recorded(host, "only_present") for host in stale), 60) or unclear("no verdict")
        if any(map(has_stopped, stale)):
            broken(f"{how}: a log server stops over a relation that has no rows")
        wait_for(lambda: writes("only_present"), 30) or broken(f"{how}: the source takes no write")
holds("the servers go on")
