"""A tenant that reads its large subscription, within its quotas, gets no other tenant refused."""

import http.client
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl e(t: symbol, a: number, b: number)",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.e]\nfrom = "s.e"\ntenant_column = "t"\n',
}
RULES = ".decl q(b: number) .output q q(b) :- e(_, {}, b)."


@pytest.mark.slow
@pytest.mark.bug(306)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_reading_a_large_subscription_refuses_no_other_tenant(trigger):
    with Cluster(FILES) as cluster:
        url, name = cluster.urls()[0], "databases-that-the-internet-can-reach-through-the-machine-{:036}"
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda n: cluster.register("big", name.format(n), RULES.format(n)), range(10_000)))
        cluster.ok("tenant:big", "PUT", "/v1/subscriptions/all", {"queries": "*"})
        cluster.register("other", "a", RULES.format(0))
        outcomes, deadline = Counter(), time.monotonic() + 20

        def read():
            connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
            headers = {"Authorization": f"Bearer {cluster.token('tenant:big')}"}
            with suppress(OSError, http.client.HTTPException):
                while time.monotonic() < deadline:
                    connection.request("GET", "/v1/subscriptions/all" if trigger else "/v1/queries", None, headers)
                    connection.getresponse().read()
                    time.sleep(0.05)

        for _ in range(128):
            threading.Thread(target=read, daemon=True).start()
        while time.monotonic() < deadline:
            status, answer = cluster.once("tenant:other", "GET", "/v1/queries/a/answer", url=url)
            outcomes[status, answer.get("limit") if status else None] += 1
            time.sleep(0.05)
        assert set(outcomes) == {(200, None)}, f"another tenant got {outcomes}"
