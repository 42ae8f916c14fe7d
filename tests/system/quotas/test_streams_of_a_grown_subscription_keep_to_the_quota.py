"""The open streams of a subscription that gains queries stay within their tenant's quotas at the gateway."""

import re
import selectors
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import Cluster, events

FILES = {
    "s.dl": ".decl e(t: symbol, a: number, b: number)",
    "network.toml": (
        '[sources.s]\nschema = "s.dl"\n[views.e]\nfrom = "s.e"\ntenant_column = "t"\n'
        '[quotas.big]\nwatched_queries = 10_000\nmemory = "64MiB"\n'
    ),
}
QUERIES, SUBSCRIPTIONS, STREAMS = 2000, 5, 400


def resident_mib(node):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


@pytest.mark.slow
@pytest.mark.bug(305)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_streams_of_a_grown_subscription_keep_to_the_quota(trigger):
    with Cluster(FILES) as cluster, selectors.DefaultSelector() as streams:
        gateway, names = cluster.nodes("gateway")[0], [f"q{n}" for n in range(QUERIES)]
        address, token = urlsplit(gateway["url"]), cluster.token("tenant:big")
        with ThreadPoolExecutor(16) as pool:
            rules = ".decl q(b: number) .output q q(b) :- e(_, {}, b)."
            list(pool.map(lambda n: cluster.register("big", names[n], rules.format(n)), range(QUERIES)))
        before = resident_mib(gateway)

        def read_for(seconds):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                for key, _ in streams.select(0.1):
                    if not key.fileobj.recv(1 << 20):
                        streams.unregister(key.fileobj).fileobj.close()

        for n in range(SUBSCRIPTIONS):
            cluster.ok("tenant:big", "PUT", f"/v1/subscriptions/s{n}", {"queries": names[:1] if trigger else names})
            for _ in range(STREAMS):
                stream = socket.create_connection((address.hostname, address.port))
                head = f"GET /v1/subscriptions/s{n}/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
                stream.sendall(head.encode())
                streams.register(stream, selectors.EVENT_READ)
                time.sleep(0.002)
            read_for(2)
            assert cluster.call("tenant:big", "PUT", f"/v1/subscriptions/s{n}", {"queries": names})[0] in (200, 429)
            read_for(3)
        grown = resident_mib(gateway) - before
        for key in list(streams.get_map().values()):
            key.fileobj.close()
        assert grown < 256, f"a tenant with 64 MiB and 10,000 watched queries has grown the gateway by {grown} MiB"


@pytest.mark.bug(305)
def test_the_streams_beyond_the_quota_end_and_the_others_go_on():
    with Cluster(FILES | {"network.toml": FILES["network.toml"].replace("10_000", "7")}) as cluster:
        for name in "abc":
            cluster.register("big", name, ".decl q(b: number) .output q q(b) :- e(_, _, b).")
        cluster.ok("tenant:big", "PUT", "/v1/subscriptions/s", {"queries": ["a"]})
        url = cluster.urls()[0]
        streams = [events(cluster.open("tenant:big", "GET", "/v1/subscriptions/s/events", url=url)) for _ in range(3)]
        for stream in streams:
            next(kind for kind, _, _ in stream if kind == "snapshot")
        cluster.ok("tenant:big", "PUT", "/v1/subscriptions/s", {"queries": list("abc")})
        got = [next(event for kind, _, event in stream if kind in ("diff", "error")) for stream in streams]
        assert sorted(event.get("limit") or "".join(event["added"]) for event in got) == ["bc", "bc", "watched_queries"]
