"""A stream ends when its token expires, however slowly it is read."""

import http.client
import socket
import time
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from harness import Cluster, HarnessError, eventually, wait_for
from harness.steps import read

FILES = {
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.v]\nfrom = ["s.f"]\ntenant_column = "t"\n'
    "[quotas.default]\nstreams = 3\n",
    "s.dl": ".decl f(t: symbol, x: symbol)\n",
}


def get(url, target, token, buffer=32 << 10):
    """The response, on a connection with so small a buffer."""
    gateway = urlsplit(url)
    connection = http.client.HTTPConnection(gateway.netloc)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
    connection.sock.settimeout(20)
    connection.sock.connect((gateway.hostname, gateway.port))
    connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse()


@pytest.mark.bug(75)
@pytest.mark.slow
def test_streams_that_nobody_reads_give_back_their_quota():
    with Cluster(FILES) as cluster:
        position = cluster.write("s", insert={"f": [["t", f"{n:0100}"] for n in range(10_000)]})
        cluster.register("t", "q", ".decl r(x: symbol) .output r r(x) :- v(_, x).")
        read(cluster, position)
        url, token = cluster.urls()[0], cluster.token("tenant:t", 4)
        held = [get(url, "/v1/watch?queries=q", token, 4096) for _ in range(3)]

        def can_watch():
            with cluster.open("tenant:t", "GET", "/v1/watch?queries=q", url=url) as response:
                return response.status == 200

        if any(response.status != 200 for response in held) or can_watch():
            raise HarnessError("the quota was not reached")
        assert wait_for(can_watch, 100, 2)


@pytest.mark.bug(75)
@pytest.mark.slow
def test_a_slow_reader_of_a_log_gets_nothing_that_is_written_later():
    with Cluster(FILES) as cluster:

        def fill():
            for _ in range(8):
                cluster.write("s", insert={"f": [["filler", "x" * 500_000]]})

        fill()
        url, token = cluster.urls()[0], cluster.token("operator", 3)
        response = get(url, "/v1/sources/s/transactions?limit=1000000000", token)
        if response.status != 200:
            raise HarnessError(f"the log gives {response.status}")
        time.sleep(6)
        eventually(lambda: get(url, "/v1/status", token).status == 401)

        # It stays a few megabytes behind the end of the log, and so never reaches it.
        with suppress(OSError, http.client.HTTPException):
            for lines in 8, 9, 9, 9, 9:
                cluster.write("s", insert={"f": [["t", "written after the expiry"]]})
                fill()
                assert not any(b"after the expiry" in response.readline() for _ in range(lines))
                time.sleep(2)
