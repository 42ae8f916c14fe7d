"""A tenant that deletes its queries and then its subscriptions does not stall the log servers for everybody."""

import http.client
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from harness import Cluster, events

FILES = {
    "s.dl": ".decl e(t: symbol, a: number, b: number)",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.e]\nfrom = "s.e"\ntenant_column = "t"\n',
}
COUNT, CONNECTIONS, SECONDS = 9000, 16, 25


def send_all(cluster, requests, until=float("inf")):
    def send(share):
        connection = http.client.HTTPConnection(urlsplit(cluster.urls()[0]).netloc, timeout=60)
        headers = {"Authorization": f"Bearer {cluster.token('tenant:big')}"}
        for method, target, body in share:
            while time.monotonic() < until:
                connection.request(method, target, body, headers)
                response = connection.getresponse()
                text = response.read()
                if response.status not in (429, 503):
                    assert response.status < 300 or (method, response.status) == ("DELETE", 404), text
                    break
                time.sleep(0.1)

    with ThreadPoolExecutor(CONNECTIONS) as pool:
        list(pool.map(send, [requests[n::CONNECTIONS] for n in range(CONNECTIONS)]))


@pytest.mark.slow
@pytest.mark.bug(304)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_tenant_that_cleans_up_stalls_nobody(trigger):
    with Cluster(FILES) as cluster:
        rules = ".decl q(b: number) .output q q(b) :- e(_, {}, b)."
        send_all(cluster, [("PUT", f"/v1/queries/q{n}", rules.format(n)) for n in range(COUNT)])
        send_all(
            cluster, [("PUT", f"/v1/subscriptions/s{n}", json.dumps({"queries": [f"q{n}"]})) for n in range(COUNT)]
        )
        queries = [("DELETE", f"/v1/queries/q{n}", None) for n in range(COUNT)]
        subscriptions = [("DELETE", f"/v1/subscriptions/s{n}", None) for n in range(COUNT)]
        first, second = (queries, subscriptions) if trigger else (subscriptions, queries)
        send_all(cluster, first)

        cluster.register("other", "q", rules.format(0))
        stream = events(cluster.open("tenant:other", "GET", "/v1/watch?queries=q"))
        cleaning = threading.Thread(target=send_all, args=(cluster, second, time.monotonic() + SECONDS))
        cleaning.start()
        waits, endings = [], []
        while cleaning.is_alive():
            began = time.monotonic()
            position = cluster.append("s", insert={"e": [["other", 0, len(waits)]]})
            while (event := next(stream, ("error", None, {})))[0] == "comment" or event[2].get("positions", {}).get(
                "s", 0
            ) < position:
                if event[0] == "error":
                    endings.append(event[2].get("detail"))
                    stream = events(cluster.open("tenant:other", "GET", "/v1/watch?queries=q"))
            waits.append(round(time.monotonic() - began, 2))
            time.sleep(0.05)
        late = [wait for wait in waits if wait > 2]
        assert sum(late) < 5, (
            f"of {len(waits)} diffs of another tenant, these came late: {late}; its streams ended: {endings}"
        )
