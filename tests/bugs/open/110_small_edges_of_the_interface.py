"""interface.md and limits.md, at their edges: a producer's name, the id of a rollout that there has never been, and the size of a request's head."""
from kit import *

FILES = {"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}

with Cluster(FILES) as c:
    wrong = []
    if c.call("source:s", "POST", "/v1/sources/s/transactions", {"producer": "", "seq": 1})[0] == 200:
        wrong.append("a producer without a name is taken, and cannot be asked for")
    if (status := c.once("operator", "GET", "/v1/rollouts/99")[0]) != 404:
        wrong.append(f"a rollout that there has never been answers {status}")
    connection = http.client.HTTPConnection(urlsplit(c.urls()[0]).netloc, timeout=20)
    try:
        connection.request("GET", "/readyz", headers={"Padding": "x" * 90_000})
        if connection.getresponse().status == 200:
            wrong.append("a head of 90,000 bytes is served")
    except OSError:
        pass
    broken("; ".join(wrong)) if wrong else holds("all are refused")
