"""A host that has joined (or with RESTORED=1, one that was restored) is started again, by the same command, while its disk is full.
CONTROL=1 restarts it once before the disk fills. It needs root, to mount a file system of its own."""
from kit import *

if not os.environ.get("IS_UNSHARED"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IS_UNSHARED": "1"})

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
IS_RESTORED = bool(os.environ.get("RESTORED"))
HOST = 3 if IS_RESTORED else 4


def mount(options):
    return subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", c.data(HOST)], capture_output=True).returncode == 0


def restart():
    c.stop(HOST)
    c.launch(HOST, join=not IS_RESTORED)
    time.sleep(5)


with Cluster(FILES, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    if IS_RESTORED:
        assert c.cli("backup", c.folder / "saved").returncode == 0
        c.stop()
        for host in (1, 2, 3):
            shutil.rmtree(c.data(host))
    c.data(HOST).mkdir()
    assert mount("size=8g")
    try:
        if IS_RESTORED:
            for host in (1, 2, 3):
                assert c.cli("restore", c.folder / "saved", "--data", c.data(host)).returncode == 0
            c.start()
        else:
            c.launch(HOST, join=True)
            assert wait_for(lambda: (c.data(HOST) / "nodes.json").exists(), 30)
            assert c.cli("drain", "127.0.0.3").returncode == 0
        if os.environ.get("CONTROL"):
            restart()
        c.write("s", insert={"item": [[2]]})
        c.stop(HOST)
        disk = os.statvfs(c.data(HOST))
        assert mount(f"remount,size={(disk.f_blocks - disk.f_bfree) * disk.f_bsize}")
        c.launch(HOST, join=not IS_RESTORED)
        if wait_for(lambda: c.ups[HOST].poll() is not None, 6):
            broken(f"`up` has exited: {c.log(HOST).splitlines()[-1]}")
        holds("`up` runs on the full disk")
    finally:
        c.crash()
        subprocess.run(["umount", "--lazy", c.data(HOST)])
