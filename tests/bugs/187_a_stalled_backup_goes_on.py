"""A backup whose reader stalls for 35 s, as on a slow disk or link, goes on afterwards, though the floor has passed its cut.
CONTROL=1 stalls for 20 s, which is also longer than the retention. A run in which a leader changes shows nothing."""
from kit import *

FILES = {"s.dl": ".decl item(text: symbol)\n", "network.toml": '[sources.a]\nschema = "s.dl"\n'}

with Cluster(FILES, "--retention", os.environ.get("RETENTION", "4s"), "--round-trip", "250ms") as c:
    for _ in range(30):
        c.write("a", insert={"item": [[os.urandom(500).hex()] for _ in range(2000)]})
    elections = c.log().count("is elected leader")
    command = [BINARY, "backup", c.folder / "saved", "--url", c.urls()[0], "--secret-file", c.folder / "secret"]
    backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert wait_for(lambda: any(draft.stat().st_size > 1 << 20 for draft in c.folder.glob(".tmp*")), 30, 0.001)
    backup.send_signal(signal.SIGSTOP)
    for _ in range(20 if os.environ.get("CONTROL") else 35):
        c.write("a", insert={"item": [[os.urandom(500).hex()]]})
        time.sleep(1)
    backup.send_signal(signal.SIGCONT)
    output = backup.communicate(timeout=60)[0]
    if backup.returncode and c.log().count("is elected leader") > elections:
        holds("a leader has changed, which may end a backup")
    (broken if backup.returncode else holds)(f"the backup says: {output.strip()}")
