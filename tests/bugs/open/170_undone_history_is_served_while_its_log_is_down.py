"""interface.md: a cursor answers 410 if it belongs to a history that a restore of any kind has undone.
The sources' folders are put back while the cut log runs on, and their servers have yet to start again."""
from kit import *

FILES = {"s.dl": ".decl r(x: number)\n", "network.toml": '[sources.a]\nschema = "s.dl"\n[views.r]\nfrom = "a.r"\npublic = true\n'}
with Cluster(FILES, "--log-servers", 6) as c:
    cursor_of = lambda row: c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=a:{c.write('a', insert={'r': [[row]]})}")[1]["cursor"]
    c.register("t", "q", ".decl a(x: number) .output a a(x) :- r(x).")
    cursor_of(1)
    logs = [node for node in c.nodes("log") if "a" in node["sources"]]
    c.stop()
    for node in logs:
        shutil.copytree(node["dir"], c.folder / node["name"])
    c.start()
    cursor = cursor_of(2)
    c.ups[1].send_signal(signal.SIGSTOP)
    for node in logs:
        c.signal(node["name"]), time.sleep(0.5), shutil.rmtree(node["dir"]), shutil.copytree(c.folder / node["name"], node["dir"])
    status = c.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}").status
    broken("the undone cursor is served") if status == 200 else holds(f"it gets {status}")
