"""Three log servers, as by default. The host of log-0 is drained, and the syncs of log-1, which leads the registry, begin to hang about a
second before the mark. So the hang is there for the mark's sync to notice, and bug 150 says that the log waits "for a few seconds, until
the mark is taken back". CONTROL=1 leaves out the drain. CONTROL=2 has the hang begin earlier. HUNG and LEAVER choose other servers."""
from kit import *
import threading

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_by(long call, int file) {
    char mark[4096];
    snprintf(mark, sizeof mark, "%s/hung-%d", getenv("MARKS"), getpid());
    while (access(mark, F_OK) == 0) usleep(20000);
    return syscall(call, file);
}
int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }
"""
FILES = {"shim.c": SHIM, "s.dl": ".decl item(key: number)\n",
         "network.toml": '[sources.a]\nschema = "s.dl"\n[views.item]\nfrom = ["a.item"]\npublic = true\n'}
CONTROL, HUNG, LEAVER = os.environ.get("CONTROL"), os.environ.get("HUNG", "log-1"), os.environ.get("LEAVER", "log-0")
cluster = Cluster(FILES, "--shards", 1, hosts=3)
if subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c"], cwd=cluster.folder).returncode:
    unclear("no C compiler")
os.environ |= {"LD_PRELOAD": str(cluster.folder / "shim.so"), "MARKS": str(cluster.folder)}
writes = lambda: cluster.once("source:a", "POST", "/v1/sources/a/transactions", {}, timeout=2)[0] == 200
registers = lambda: cluster.once("tenant:t", "PUT", "/v1/queries/q", ".decl q(k: number)\n.output q\nq(k) :- item(k).", timeout=2)[0] in (200, 201)
catalogs = lambda: cluster.log(4).count("has a new catalog")

with cluster:
    cluster.write("a")
    cluster.launch(4, join=True)
    time.sleep(8)
    if CONTROL != "1":
        threading.Thread(target=cluster.cli, args=("drain", cluster.node(LEAVER)["host"]), daemon=True).start()
        # The mark is the next catalog, 3 to 4 s after the gateway's move.
        wait_for(lambda: cluster.nodes("gateway", 4), 20, pause=0.01) or unclear("the gateway did not move")
        time.sleep(0 if CONTROL else 2.3)
    mark, before, began = cluster.folder / f"hung-{cluster.node(HUNG)['pid']}", catalogs(), time.time()
    mark.touch()
    if wait_for(lambda: catalogs() > before, 5, pause=0.01):
        print(f"the mark came {time.time() - began:.1f} s after the hang began")
    time.sleep(8)
    stopped = [what for what, works in [("writes", writes), ("registrations", registers)] if not wait_for(works, 25, pause=0.5)]
    print(f"{catalogs() - before} catalogs in the {time.time() - began:.0f} s since the hang began")
    if stopped and os.environ.get("KILL"):
        cluster.signal(HUNG)
        print("after a restart of the hung server:", bool(wait_for(lambda: writes() and registers(), 30)))
    mark.unlink()
    if stopped:
        broken(f"{stopped} stopped; once the disk answered again: {bool(wait_for(lambda: writes() and registers(), 30))}")
    holds("writes and registrations went on")
