"""One of the first hosts runs with --join as the cluster has its first change, and is then started again while its disk is full.
It needs root, to mount a file system of its own."""
from kit import *

if not os.environ.get("IS_UNSHARED"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IS_UNSHARED": "1"})

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}


def mount(options):
    return subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", c.data(3)], capture_output=True).returncode == 0


def join(host, has_joined):
    """`up` gives a gateway only some seconds to answer."""
    for _ in range(4):
        c.launch(host, join=True)
        if wait_for(has_joined, 20):
            return
        c.stop(host)
    unclear(f"host {host} has not joined: {c.log(host)[-500:]}")


c = Cluster(FILES, hosts=3)
c.data(3).mkdir()
assert mount("size=8g")
with c:
    try:
        c.write("s", insert={"item": [[1]]})
        c.stop(3)
        join(3, lambda: '"retention"' in (c.data(3) / "cluster.json").read_text())
        join(4, (c.data(4) / "nodes.json").exists)
        assert wait_for((c.data(3) / "catalog").exists, 60)
        c.stop(3)
        disk = os.statvfs(c.data(3))
        assert mount(f"remount,size={(disk.f_blocks - disk.f_bfree) * disk.f_bsize}")
        c.launch(3, join=True)
        if wait_for(lambda: c.ups[3].poll() is not None, 6):
            broken(f"`up` has exited: {c.log(3).splitlines()[-1]}")
        holds("`up` runs on the full disk")
    finally:
        c.crash()
        subprocess.run(["umount", "--lazy", c.data(3)])
