"""The cut log's three folders are lost, and one is trusted. The registry then has no catalog, and version 0 is not stored.

Host 4 has joined after a revision and has log servers. With RESTORED=1 the cluster instead began with a backup of that revision, so
that no host knows version 0. Writes, queries and revisions must go on."""

from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}
VIEW = '[views.{}]\nfrom = "s.item"\npublic = true\n'
FILES["second.toml"] = FILES["network.toml"] + VIEW.format("items")
FILES["third.toml"] = FILES["second.toml"] + VIEW.format("more")


def join(cluster):
    cluster.launch(4, join=True)
    wait_for(lambda: (cluster.data(4) / "nodes.json").exists(), 60)
    assert cluster.cli("drain", "127.0.0.2").returncode == 0
    cluster.stop(2)


def restore(cluster):
    assert cluster.cli("backup", cluster.folder / "backup").returncode == 0
    cluster.stop()
    for host in 1, 2, 3:
        shutil.rmtree(cluster.data(host))
        assert cluster.cli("restore", cluster.folder / "backup", "--data", cluster.data(host)).returncode == 0
    cluster.start()


with Cluster(FILES, "--log-servers", 6, "--shards", 1, hosts=3) as cluster:
    cluster.write("s", producer="p", seq=1, insert={"item": [[1]]})
    assert cluster.cli("apply", cluster.folder / "second.toml").returncode == 0
    restore(cluster) if os.environ.get("RESTORED") else join(cluster)
    cluster.write("s", producer="p", seq=2, insert={"item": [[2]]})
    hosts, lost = list(cluster.ups), [node for node in cluster.nodes("log") if not node["sources"]]
    cluster.stop()
    for node in lost:
        shutil.rmtree(node["dir"])
    cluster.urls = lambda: [f"http://127.0.0.{host}:{PORT}" for host in (1, 3)]
    for host in hosts:
        cluster.launch(host, join=host == 4)
    trust = lambda: cluster.cli("trust-disk", "log-0", "--data", cluster.data(1), "--yes").returncode == 0
    time.sleep(3)
    assert wait_for(trust, 30, pause=1)
    body = {"producer": "p", "seq": 3, "insert": {"item": [[3]]}}
    written = cluster.call("source:s", "POST", "/v1/sources/s/transactions", body, patience=60, timeout=10)
    if written != (200, {"position": 3}):
        broken(f"a write gets {written}")
    if not wait_for(lambda: cluster.cli("apply", cluster.folder / "third.toml").returncode == 0, 60, pause=1):
        broken("no revision can be applied")
    cluster.register("t", "q", ".decl q(n: number)\n.output q\nq(n) :- items(n), more(n).")
    status, answer = cluster.call("tenant:t", "GET", "/v1/queries/q/answer?at_least=s:3", patience=60, timeout=10)
    if status != 200 or sorted(answer["rows"]) != [[1], [2], [3]]:
        broken(f"a query gets {status}: {answer}")
    holds("writes, revisions and queries go on")
