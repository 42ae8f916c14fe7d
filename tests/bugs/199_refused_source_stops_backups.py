"""revisions.md: "A refusal exits with 1, says why, and changes nothing." One host is down, so an `apply` that adds a source is refused.
One without that source is taken. A backup must not wait for the log of the refused source. CONTROL=1 leaves the refused `apply` out."""
from kit import *

NETWORK = '[sources.s]\nschema = "s.dl"\n'
FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": NETWORK, "refused.toml": NETWORK + '[sources.new]\nschema = "s.dl"\n',
         "second.toml": NETWORK + '[views.items]\nfrom = "s.item"\n'}
FILES["third.toml"] = NETWORK + '[sources.other]\nschema = "s.dl"\n'
FILES["all.toml"] = FILES["third.toml"] + '[sources.new]\nschema = "s.dl"\n'

with Cluster(FILES, hosts=3) as c:
    c.write("s", insert={"item": [[1]]})
    time.sleep(2)
    c.crash(3)
    time.sleep(4)
    if not os.environ.get("CONTROL"):
        assert c.cli("apply", c.folder / "refused.toml", "--timeout", "5s").returncode == 1
    assert c.cli("apply", c.folder / "second.toml").returncode == 0
    c.write("s", insert={"item": [[2]]})
    backup = c.cli("backup", c.folder / "backup", timeout=200)
    if backup.returncode:
        broken(f"backup says: {backup.stdout.strip()} {backup.stderr.strip()}")
    # In a second backup another source comes after the refused one.
    c.launch(3)
    assert wait_for(lambda: c.cli("apply", c.folder / "third.toml").returncode == 0, 60)
    c.write("other", insert={"item": [[3]]})
    assert c.cli("backup", c.folder / "later", timeout=200).returncode == 0

    for name, network, others in ("backup", "second.toml", 0), ("later", "third.toml", 1):
        restored = Cluster(FILES | {"network.toml": FILES[network]}, port=PORT + 500)
        assert subprocess.run([BINARY, "restore", c.folder / name, "--data", restored.data()]).returncode == 0
        with restored:
            assert restored.cli("apply", restored.folder / "all.toml").returncode == 0
            positions = [restored.write(source, insert={"item": [[4]]}) for source in ("s", "new", "other")]
            if positions != [3, 1, others + 1]:
                broken(f"after a restore of `{name}`, writes get the positions {positions}")
    holds("backups are taken, and are whole")
