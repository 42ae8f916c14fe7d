"""Two of three hosts have joined. All are stopped, and started again with a longer --retention in the first host's command. A joined host takes
the cluster's retention, so a cursor must then outlast the old one. The joined hosts start first, unless CONTROL=1."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = "s.item"\npublic = true\n'}


def is_healthy():
    status, body = c.once("operator", "GET", "/v1/status", timeout=5)
    return status == 200 and all(node["health"] == "healthy" for node in body["nodes"])


with Cluster(FILES, "--retention", "2s", hosts=3) as c:
    c.register("t", "q", ".decl answer(n: number)\n.output answer\nanswer(n) :- item(n).\n")
    for host in 2, 3:
        c.stop(host)
        shutil.rmtree(c.data(host))
        c.launch(host, join=True)
        assert wait_for(lambda host=host: (c.data(host) / "nodes.json").exists(), 30)
        time.sleep(3)
        assert wait_for(is_healthy, 60)
    urls = c.urls()
    c.stop()
    c.flags, c.urls = ["--retention", "1h"], lambda: urls
    for host in (1, 2, 3) if os.environ.get("CONTROL") else (2, 3, 1):
        c.launch(host, join=host > 1)
        time.sleep(3)
    assert wait_for(is_healthy, 60)
    del c.urls
    status, answer = c.call("tenant:t", "GET", "/v1/queries/q/answer")
    assert status == 200, answer
    c.stop(1)
    for n in range(20):
        c.write("s", insert={"item": [[n]]})
        time.sleep(1)
    response = c.open("tenant:t", "GET", f"/v1/watch?queries=q&after={answer['cursor']}")
    if response.status == 410:
        broken(f"a cursor that is 20 s old gets 410 with a retention of 1h: {response.read()}")
    (holds if response.status == 200 else unclear)(f"the watch gets {response.status}")
