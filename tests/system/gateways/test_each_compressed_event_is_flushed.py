"""Go's HTTP client asks for gzip by itself, and its inflater hands bytes on only at a sync flush or after 32 KiB."""

import http.client
import zlib
from urllib.parse import urlsplit

import pytest
from harness import Cluster, eventually

FILES = {
    "network.toml": "sources.s.schema = 's.dl'\nviews.open = { from = 's.open', tenant_column = 't' }",
    "s.dl": ".decl open(t: symbol, vm: symbol)",
}


@pytest.mark.bug(554)
@pytest.mark.parametrize("padding", [0, 5000])
def test_each_compressed_event_is_flushed(padding):
    def watch():
        connection = http.client.HTTPConnection(urlsplit(cluster.urls()[0]).netloc, timeout=60)
        headers = {"Authorization": f"Bearer {cluster.token('tenant:t')}", "Accept-Encoding": "gzip"}
        connection.request("GET", "/v1/watch?queries=q", headers=headers)
        return (response := connection.getresponse()).status == 200 and response

    # The only gateway sends no watch away.
    with Cluster(FILES, "--gateways", 1) as cluster:
        cluster.register("t", "q", ".decl q(vm: symbol) .output q q(vm) :- open(_, vm).")
        response = eventually(watch)
        assert response.getheader("Content-Encoding") == "gzip"
        cluster.write("s", insert={"open": [["t", "db-1" + "x" * padding]]})
        inflater, wire, text = zlib.decompressobj(31), b"", b""
        while not (b"db-1" in text and text.endswith(b"\n\n") and wire.endswith(b"\x00\x00\xff\xff")):
            assert (byte := response.read(1))
            wire, text = wire[-3:] + byte, text + inflater.decompress(byte)
            assert len(text.partition(b"db-1")[2].split(b"\n\n")) < 5, "later events have come, and no flush"
