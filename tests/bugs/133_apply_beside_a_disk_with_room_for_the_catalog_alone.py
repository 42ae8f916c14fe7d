"""One host's disk has room for the catalog, and for nothing else. A revision's new programs there start, report, fail at their first write, and start again.
The revision must come into force all the same."""
from kit import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
/* Once the mark is there, no file of a new program can be written below FULL. */
static int is_full(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (access(getenv("MARK"), F_OK) || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("FULL"))) return 0;
    if (!strstr(path, "-v1/")) return 0;
    errno = ENOSPC;
    return 1;
}
ssize_t write(int file, const void *bytes, size_t size) {
    return is_full(file) ? -1 : ((ssize_t (*)(int, const void *, size_t))dlsym(RTLD_NEXT, "write"))(file, bytes, size);
}
ssize_t pwrite64(int file, const void *bytes, size_t size, off64_t at) {
    return is_full(file) ? -1 : ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, size, at);
}
"""
RULES = ".decl item(key: number)\n.input item\n.decl out(key: number)\n.output out\nout(k) :- item(k).\n"
PROGRAM = '[programs.p{0}]\nrules = ["p.dl"]\nworkers = 1\ninputs.item = "s.item"\n[views.v{0}]\nfrom = "p{0}.out"\npublic = true\n'
FILES = {"shim.c": SHIM, "s.dl": ".decl item(key: number)\n", "p.dl": RULES,
         "network.toml": '[sources.s]\nschema = "s.dl"\n' + "".join(PROGRAM.format(n) for n in range(12))}

cluster = Cluster(FILES, "--shards", 1, hosts=3)
if subprocess.run(["cc", "-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"], cwd=cluster.folder).returncode:
    unclear("no C compiler")
os.environ |= {"LD_PRELOAD": str(cluster.folder / "shim.so"), "MARK": str(cluster.folder / "full"), "FULL": str(cluster.data(2))}

with cluster:
    cluster.write("s", insert={"item": [[1]]})
    (cluster.folder / "full").touch()
    cluster.define({"p.dl": RULES + "out(k + 1) :- item(k).\n"})
    try:
        applied = cluster.cli("apply", cluster.folder / "network.toml", timeout=40)
    except subprocess.TimeoutExpired:
        broken("for 40 s no revision came into force")
    if applied.returncode:
        broken(f"the revision failed: {applied.stderr}")
    if not any("-v1" in line and "No space left" in line for line in cluster.log(2).splitlines()):
        unclear("no new program met the full disk")
    holds("the revision came into force")
