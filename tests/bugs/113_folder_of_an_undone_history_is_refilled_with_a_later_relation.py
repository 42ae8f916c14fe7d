"""All hosts but one are put back to before an `apply`, whose new relation has no rows. Another relation gets its index, and rows. The last host's
log server is sent those, and still has the undone relation in its record. It must not take them for the undone relation's, and stop."""
from kit import *

NETWORK = '[sources.s]\nschema = "s-{0}.dl"\n[views.v]\nfrom = ["s.item"]\npublic = true\n'
FILES = {f"{name}.toml": NETWORK.format(name) for name in ("network", "undone", "present")} | {"s-network.dl": ".decl item(n: number)\n"}
FILES |= {f"s-{name}.dl": f".decl item(n: number)\n.decl only_{name}(n: number)\n" for name in ("undone", "present")}
PUT_BACK = (1, 2, 3, 4, 5)


def writes(relation):
    return c.once("source:s", "POST", "/v1/sources/s/transactions", {"insert": {relation: [[1]]}}, timeout=2)[0] == 200


def has_recorded(host, relation):
    return any(relation.encode() in file.read_bytes() for file in c.data(host).glob("nodes/log-*/source-relations"))


def has_stopped(host):
    return "has rows of" in c.log(host)


with Cluster(FILES, "--move-after", "5m", "--retention", "1s", "--log-servers", 6, "--gateways", 1, "--shards", 1, hosts=6) as c:
    {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
    c.write("s", insert={"item": [[0]]})
    c.stop(*PUT_BACK)
    for host in PUT_BACK:
        subprocess.run(["cp", "-a", c.data(host), c.folder / f"copy-{host}"], check=True)
        c.launch(host)
    wait_for(lambda: c.cli("apply", c.folder / "undone.toml").returncode == 0, 60) or unclear("not applied")
    wait_for(lambda: has_recorded(6, "only_undone"), 60) or unclear("the revision has not come")
    c.crash()
    # The two that are put back need the third to recover. Its record is hidden meanwhile, or it would put the relation back.
    record = next(c.data(6).glob("nodes/log-*/source-relations"))
    undone = record.read_bytes()
    record.unlink()
    for host in PUT_BACK:
        shutil.rmtree(c.data(host)), os.rename(c.folder / f"copy-{host}", c.data(host))
    c.start()
    c.write("s", insert={"item": [[1]]})
    wait_for(lambda: c.cli("apply", c.folder / "present.toml").returncode == 0, 60) or unclear("not applied again")
    wait_for(lambda: writes("only_present"), 60) or unclear("the present revision has not come")
    snapshots = lambda: set(record.parent.glob("source-s.*.state"))
    earlier = snapshots()
    wait_for(lambda: c.write("s", insert={"item": [[n] for n in range(2000)]}) and snapshots() - earlier, 60) or unclear("no snapshot")
    c.crash(6)
    record.write_bytes(undone)
    c.launch(6)
    wait_for(lambda: has_stopped(6) or has_recorded(6, "only_present"), 60) or unclear("no verdict")
    broken("a log server stops over a relation that has no rows") if has_stopped(6) else holds("the server goes on")
