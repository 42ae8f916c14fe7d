"""A host that has joined is started again, by the same command, on a full disk. While it was down, two log servers have moved.
CONTROL=1 leaves that out. It needs root, to mount a file system of its own."""
from kit import *

if not os.environ.get("IS_UNSHARED"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IS_UNSHARED": "1"})

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}


def mount(options):
    return subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", c.data(4)], capture_output=True).returncode == 0


def join(host):
    c.launch(host, join=True)
    assert wait_for(lambda: (c.data(host) / "nodes.json").exists(), 60)


def move_two_log_servers():
    for old, new in (2, 5), (3, 6):
        join(new)
        assert c.cli("drain", f"127.0.0.{old}").returncode == 0
        c.stop(old)


with Cluster(FILES, hosts=3) as c:
    c.data(4).mkdir()
    assert mount("size=8g")
    try:
        join(4)
        c.stop(4)
        disk = os.statvfs(c.data(4))
        assert mount(f"remount,size={(disk.f_blocks - disk.f_bfree) * disk.f_bsize}")
        if not os.environ.get("CONTROL"):
            move_two_log_servers()
        c.write("s", insert={"item": [[1]]})
        assert c.call("operator", "GET", "/v1/status")[0] == 200
        c.launch(4, join=True)
        if wait_for(lambda: c.ups[4].poll() is not None, 6):
            broken(f"`up` has exited: {c.log(4).splitlines()[-1]}")
        holds("`up` runs on the full disk")
    finally:
        c.crash()
        subprocess.run(["umount", "--lazy", c.data(4)])
