"""Bug 199, in a cluster that is held to format 8. Sources have two sets of log servers. One host of the first is down, so an `apply` that adds a source
there is refused, and a later source goes to the second. A backup must not wait for the log of the refused one. With CONTROL=1 the cluster has format 9."""
from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n[sources.u]\nschema = "s.dl"\n'
FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": NETWORK} | {f"{name}.toml": f'{NETWORK}[sources.{name}]\nschema = "s.dl"\n' for name in ("refused", "later")}
HOLD = [] if os.environ.get("CONTROL") else ["--max-format", 8]

with Cluster(FILES, *HOLD, "--move-after", "5m", "--log-servers", 9, "--gateways", 1, "--shards", 1, hosts=9) as c:
    c.write("s", insert={"item": [[1]]})
    c.crash(6)
    c.cli("apply", c.folder / "refused.toml", "--timeout", "5s").returncode == 1 or unclear("it was not refused")
    (applied := c.cli("apply", c.folder / "later.toml", "--timeout", "20s")).returncode == 0 or unclear(applied.stderr)
    c.write("later", insert={"item": [[2]]})
    try:
        backup = c.cli("backup", c.folder / "backup", timeout=20)
    except subprocess.TimeoutExpired:
        broken("a backup of two rows has not ended after 20 s")
    broken(f"backup says: {backup.stderr.strip()}") if backup.returncode else holds("the backup is taken")
