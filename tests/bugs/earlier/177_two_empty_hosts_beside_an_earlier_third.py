"""upgrading.md: "Hosts change their version one at a time."
Two hosts have been upgraded from 0.4.0, and the third has not. In an outage the two lose their disks. They must be refilled from the third.
It is run by hand before a release, with EARLIER_BINARY set to 0.4.0."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
FILES["next.toml"] = FILES["network.toml"] + '[sources.more]\nschema = "s.dl"\n'
EARLIER = os.environ.get("EARLIER_BINARY") or unclear("EARLIER_BINARY is not set")


def write(patience):
    return c.call("source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[1]]}}, timeout=3, patience=patience)[0]


with Cluster(FILES, "--shards", 1, "--gateways", 3, hosts=3, binary=EARLIER) as c:
    write(60) == 200 or unclear("no write")
    c.cli("apply", c.folder / "next.toml").returncode == 0 or unclear("not applied")
    write(60) == 200 or unclear("no write")
    c.crash()
    c.launch(1)
    c.binary = BINARY
    for host in 2, 3:
        shutil.rmtree(c.data(host)), c.launch(host)
    holds("they are refilled") if write(30) == 200 else broken("they wait for a `trust-disk` that the third cannot act on")
