"""The cut log has hosts of its own, which are put back to before an `apply`. Another network is applied, whose new relation gets the same
index. The host of the source's preferred leader still has the undone catalog: as it has run on with its supervisor paused, or as it
returns while the cut log is down. Its gateway may not take a write to the undone relation, and the other gateways must take writes."""
from kit import *

NETWORK = '[sources.s]\nschema = "s-{0}.dl"\n[views.v]\nfrom = ["s.item"]\npublic = true\n'
FILES = {f"{name}.toml": NETWORK.format(name) for name in ("network", "undone", "present")} | {"s-network.dl": ".decl item(n: number)\n"}
FILES |= {f"s-{name}.dl": f".decl item(n: number)\n.decl only_{name}(n: number)\n" for name in ("undone", "present")}
CUT_HOSTS, STALE, OTHER = (1, 2, 3), 4, 5
url = lambda host: f"http://127.0.0.{host}:{PORT}"


def writes(host, relation):
    return c.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {relation: [[1]]}}, url=url(host), timeout=2)[0] == 200


def have_revision(number, *hosts):
    answers = [c.once("operator", "GET", "/v1/network", url=url(host), timeout=2) for host in hosts]
    return all(status == 200 and network["revision"] == number for status, network in answers)


def elections():
    return sum("is elected leader" in line for line in c.log(STALE).splitlines())


for how in sys.argv[3:] or ["paused", "returned"]:
    with Cluster(FILES, "--move-after", "5m", "--log-servers", 6, "--gateways", 6, "--shards", 1, hosts=6) as c:
        {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
        c.urls = lambda: [url(OTHER)]
        c.write("s", insert={"item": [[0]]})
        c.stop(*CUT_HOSTS)
        for host in CUT_HOSTS:
            subprocess.run(["cp", "-a", c.data(host), c.folder / f"copy-{host}"], check=True)
            c.launch(host)
        c.cli("apply", c.folder / "undone.toml").returncode == 0 or unclear("not applied")
        wait_for(lambda: have_revision(2, STALE), 60) or unclear("the revision has not come")
        c.ups[STALE].send_signal(signal.SIGSTOP)
        c.crash(*CUT_HOSTS)
        for host in CUT_HOSTS:
            shutil.rmtree(c.data(host)), os.rename(c.folder / f"copy-{host}", c.data(host))
            c.launch(host)
        wait_for(lambda: have_revision(1, 5, 6) and writes(OTHER, "item"), 60) or unclear("the registry has not gone back")
        c.cli("apply", c.folder / "present.toml").returncode == 0 or unclear("not applied again")
        wait_for(lambda: have_revision(2, 5, 6) and writes(OTHER, "only_present"), 60) or unclear("the present revision has not come")
        if how == "returned":
            c.crash(*CUT_HOSTS, STALE)
            before = elections()
            c.launch(STALE)
            wait_for(lambda: elections() > before, 60) or unclear("the host has not come to lead")
        if wait_for(lambda: writes(STALE, "only_undone"), 8):
            broken(f"{how}: a write to an undone relation is acknowledged")
        wait_for(lambda: writes(OTHER, "only_present"), 20) or broken(f"{how}: a gateway with the present catalog takes no write")
holds("only gateways with the present catalog took writes")
