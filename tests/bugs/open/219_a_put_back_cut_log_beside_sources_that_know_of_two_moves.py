"""operations.md: "If log servers have moved since the copy was made, stop the hosts that they moved to first", and "If some logs go back and others do not, the cluster … begins a new
epoch". The cut log has three hosts of its own. Two are drained. Then those three are put back from a copy of before that, and the later hosts stay down. The source's
servers keep their folders. With CONTROL=1 no host is drained."""
from kit import *

FILES = {"s.dl": ".decl item(key: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = ["s.item"]\npublic = true\n'}
CUT_HOSTS, JOINED = (1, 2, 3), (7, 8)

with Cluster(FILES, "--move-after", "5m", "--log-servers", 6, "--shards", 1, "--gateways", 3, hosts=6) as c:
    {node["host"][-1] for node in c.nodes("log") if node["sources"]} == {*"456"} or unclear("another layout")
    c.register("t", "q", ".decl q(key: number)\n.output q\nq(k) :- item(k).")
    c.stop()
    for host in CUT_HOSTS:
        subprocess.run(["cp", "-a", c.data(host), c.folder / f"copy-{host}"], check=True)
    c.start()
    for host in JOINED:
        c.launch(host, join=True)
    wait_for(lambda: all((c.data(host) / "nodes.json").exists() for host in JOINED), 60) or unclear("a host has not joined")
    for host in () if os.environ.get("CONTROL") == "1" else CUT_HOSTS[:2]:
        c.cli("drain", f"127.0.0.{host}").returncode == 0 or unclear("a drain has failed")
    position = c.write("s", insert={"item": [[1]]})
    c.stop()
    for host in CUT_HOSTS:
        shutil.rmtree(c.data(host)), os.rename(c.folder / f"copy-{host}", c.data(host))
    for host in range(1, 7):
        c.launch(host)
    status, answer = c.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}", timeout=5, patience=40)
    (holds if status == 200 and answer["rows"] == [[1]] else broken)(f"the answer is {status}: {answer}")
