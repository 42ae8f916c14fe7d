"""Bug 212. feeds.md: a feed "waits by itself while the cluster is unavailable". Its source is at its quota of connections for a few seconds, just as the
feed has to connect again. The clients' producers wait that out. With CONTROL=1 nobody else is connected."""
from feedkit import *

files = network("rule(id: number)")
files["network.toml"] += '[quotas."source:db"]\nconnections = 8\n'
with Postgres() as postgres, Cluster(files) as cluster:
    postgres.sql("CREATE TABLE rule (id int PRIMARY KEY)")
    gateway = cluster.urls()[0]
    proxy = Proxy(PORT + 80, gateway)
    with Feed(cluster, postgres, CUTWATER_URL=proxy.url) as feed:
        feed.await_stream()
        proxy.mode = "drop"
        postgres.sql("INSERT INTO rule VALUES (1)")
        time.sleep(3)
        others = [http.client.HTTPConnection(urlsplit(gateway).netloc) for _ in range(0 if os.environ.get("CONTROL") else 8)]
        for other in others:
            other.request("GET", "/v1/sources/db/relations", headers={"Authorization": f"Bearer {cluster.token('source:db')}"})
            other.getresponse().read()
        proxy.mode = "pass"
        time.sleep(3)
        for other in others:
            other.close()
        wait_for(lambda: rows(cluster, "rule") or feed.has_stopped(), 30)
        holds("it went on") if rows(cluster, "rule") else broken("the feed has stopped: " + feed.log().splitlines()[-1])
