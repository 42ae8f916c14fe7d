"""A backup may take longer than the retention, as its logs are pinned. Another backup that begins meanwhile must not drop those pins.
The first `cutwater backup` is slowed by pausing it for 15 s, as a slow disk or link would. CONTROL=1 leaves the second out.
A change of leader may end so slow a backup too, as backups.md says. A run that has one shows nothing."""
from kit import *

FILES = {"s.dl": ".decl item(text: symbol)\n", "network.toml": "".join(f'[sources.{name}]\nschema = "s.dl"\n' for name in "ab")}

for _ in range(5):
    with Cluster(FILES, "--retention", "4s") as c:
        for _ in range(30):
            c.write("a", insert={"item": [[os.urandom(500).hex()] for _ in range(2000)]})
        elections = c.log().count("is elected leader")
        command = [BINARY, "backup", c.folder / "first", "--url", c.urls()[0], "--secret-file", c.folder / "secret"]
        first = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert wait_for(lambda: any(draft.stat().st_size > 1 << 20 for draft in c.folder.glob(".tmp*")), 30, 0.001)
        first.send_signal(signal.SIGSTOP)
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            assert c.cli("backup", c.folder / "second").returncode == 0
        for _ in range(14):
            c.write("b", insert={"item": [["x"]]})
            time.sleep(1)
        first.send_signal(signal.SIGCONT)
        output = first.communicate(timeout=60)[0]
        if first.returncode == 0 or c.log().count("is elected leader") == elections:
            (broken if first.returncode else holds)(f"the first backup says: {output.strip()}")
unclear("leaders changed in every run")
