"""A log needs two of its three replicas. One log server's fsync stops returning, and another is restarted on its own sound disk.
The two whose disks are well must go on taking writes, and revisions."""
from kit import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int file) {
    char mark[4096];
    snprintf(mark, sizeof mark, "%s/hung-%d", getenv("MARKS"), getpid());
    while (access(mark, F_OK) == 0) usleep(100000);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""
FILES = {"shim.c": SHIM, "s.dl": ".decl item(key: number, value: symbol)\n",
         "network.toml": '[sources.s]\nschema = "s.dl"\nkeys.item = ["key"]\n[sources.t]\nschema = "s.dl"\n[views.item]\nfrom = ["t.item"]\npublic = true\n'}

cluster = Cluster(FILES, "--shards", 1, "--retention", "5s")
if subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"], cwd=cluster.folder).returncode:
    unclear("no C compiler")
os.environ |= {"LD_PRELOAD": str(cluster.folder / "shim.so"), "MARKS": str(cluster.folder)}
post = lambda body: cluster.once("source:s", "POST", "/v1/sources/s/transactions", body)

with cluster:
    cluster.write("s")
    time.sleep(5)
    (cluster.folder / f"hung-{cluster.node('log-0')['pid']}").touch()
    cluster.write("s")
    os.kill(cluster.node("log-1")["pid"], 9)
    time.sleep(2)
    if not wait_for(lambda: post({})[0] == 200, 30, pause=1):
        broken(f"for 30 s after the restart no write was taken: {post({})}")
    cluster.define({"s.dl": FILES["s.dl"] + ".decl more(key: number)\n"})
    try:
        applied = cluster.cli("apply", cluster.folder / "network.toml", timeout=60)
    except subprocess.TimeoutExpired:
        broken("no revision came into force")
    if applied.returncode:
        broken(f"the revision failed: {applied.stderr}")
    holds("the writes went on, and a revision came into force")
