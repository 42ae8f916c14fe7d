"""Six log servers, and one writer. Every sync of the sources' three servers takes SLOW seconds, evenly. The drain of one's host must end
(bug 150: "disks that are evenly slow hold up nothing"). SLOW=0 is the control. BUSY= writes nothing. WHO=stayers or one slows fewer."""
from kit import *
import threading

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_by(long call, int file) {
    char mark[4096];
    snprintf(mark, sizeof mark, "%s/slow-%d", getenv("MARKS"), getpid());
    if (access(mark, F_OK) == 0) usleep(atof(getenv("SLOW")) * 1e6);
    return syscall(call, file);
}
int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
"""
FILES = {"shim.c": SHIM, "s.dl": ".decl item(key: number)\n",
         "network.toml": '[sources.a]\nschema = "s.dl"\n[sources.b]\nschema = "s.dl"\n[views.item]\nfrom = ["a.item"]\npublic = true\n'}
cluster = Cluster(FILES, "--shards", 1, "--log-servers", 6, hosts=3)
if subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c"], cwd=cluster.folder).returncode:
    unclear("no C compiler")
os.environ |= {"LD_PRELOAD": str(cluster.folder / "shim.so"), "MARKS": str(cluster.folder), "SLOW": os.environ.get("SLOW", "0.7")}


def write():
    while cluster.ups:
        cluster.once("source:a", "POST", "/v1/sources/a/transactions", {}, timeout=10), time.sleep(0.1)


with cluster:
    cluster.write("a"), cluster.write("b")
    cluster.launch(4, join=True)
    time.sleep(5)
    servers = sorted((it for it in cluster.nodes("log") if it["sources"]), key=lambda it: it["name"])
    leaver = servers.pop(int(os.environ.get("LEAVER", 0)))
    for server in {"stayers": servers, "one": servers[:1]}.get(os.environ.get("WHO"), [*servers, leaver]):
        (cluster.folder / f"slow-{server['pid']}").touch()
    os.environ.get("BUSY", "1") and threading.Thread(target=write, daemon=True).start()
    began = time.time()
    try:
        assert cluster.cli("drain", leaver["host"], timeout=int(os.environ.get("PATIENCE", 110))).returncode == 0
    except subprocess.TimeoutExpired:
        print(*sorted(line[11:170] for host in (1, 2, 3) for line in cluster.log(host).splitlines()[-25:] if host == 2 or "node{" in line), sep="\n")
        broken(f"the drain has not ended in {time.time() - began:.0f} s, after {cluster.log(4).count('has a new catalog')} catalogs")
    holds(f"the drain took {time.time() - began:.0f} s, and {cluster.log(4).count('has a new catalog')} catalogs")
