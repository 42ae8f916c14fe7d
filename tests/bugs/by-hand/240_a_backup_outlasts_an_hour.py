"""A backup that signs its own token must not end when that expires, an hour after it began. To spare the hour, the command's clock
is 59 minutes and 50 s behind, and its reader stalls for 15 s. CONTROL=1 leaves it ten minutes."""
from kit import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec -= atol(getenv("BEHIND"));
    return outcome;
}
"""
FILES = {"s.dl": ".decl item(text: symbol)\n", "network.toml": '[sources.a]\nschema = "s.dl"\n', "shim.c": SHIM}

with Cluster(FILES, "--round-trip", "250ms") as c:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.folder / "shim.so", c.folder / "shim.c", "-ldl"], check=True)
    for _ in range(30):
        c.write("a", insert={"item": [[os.urandom(500).hex()] for _ in range(2000)]})
    clock = {"LD_PRELOAD": str(c.folder / "shim.so"), "BEHIND": "3000" if os.environ.get("CONTROL") else "3590"}
    command = [BINARY, "backup", c.folder / "saved", "--url", c.urls()[0], "--secret-file", c.folder / "secret"]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=os.environ | clock)
    assert wait_for(lambda: any(draft.stat().st_size > 1 << 20 for draft in c.folder.glob(".tmp*")), 30, 0.001)
    backup.send_signal(signal.SIGSTOP)
    time.sleep(15)
    backup.send_signal(signal.SIGCONT)
    output = backup.communicate(timeout=60)[0]
    (broken if backup.returncode else holds)(f"the backup says: {output.strip()}")
