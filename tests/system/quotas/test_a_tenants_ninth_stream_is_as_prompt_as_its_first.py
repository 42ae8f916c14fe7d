"""A large diff comes within 2 s, however many idle streams its tenant has opened before.

Three hosts with a round trip of 10 ms, for which `--round-trip` is not needed. With the trigger a tenant opens eight
streams that never have a diff. Then it opens one more, and a write of one row adds 60,000 rows of 400 bytes to its
answer.
"""

import fcntl
import http.client
import json
import multiprocessing
import os
import random
import select
import struct
import sys
import time
from collections import deque
from contextlib import closing
from pathlib import Path

import pytest
from harness import BINARY
from harness.cluster import ROOT

sys.path.append(str(ROOT / "tests" / "audit"))
from auditor.cluster import Cluster  # noqa: E402
from auditor.hosts import ip  # noqa: E402
from auditor.wire import token  # noqa: E402

ONE_WAY, ROWS, ROW_BYTES = 0.005, 60_000, 400
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
FILES = {
    "s.dl": ".decl r(tenant: symbol, v: symbol)\n.decl on(tenant: symbol, n: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n'
    + "".join(f'[views.{view}]\nfrom = ["s.{view}"]\ntenant_column = "tenant"\n' for view in ("r", "on")),
}
ANSWER = ".decl answer(v: symbol)\n.output answer\n"


def hold_packets(device: int) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while True:
        if select.select([device], [], [], max(0, held[0][0] - time.monotonic()) if held else 1)[0]:
            held.append((time.monotonic() + ONE_WAY, os.read(device, 65536)))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])


def lengthen_the_way(cluster: Cluster) -> multiprocessing.process.BaseProcess:
    """All that the hosts send each other passes through a process, in the namespace of their router."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"slow", TUN_WITHOUT_HEADERS))
    for name in ("all", "slow"):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    commands = ["link set slow mtu 60000 up", "route add default dev slow table 100"]
    for n, namespace in enumerate(cluster.network.namespaces.values()):
        commands += [f"link set host{n} mtu 60000", f"rule add iif host{n} table 100"]
        ip(namespace, ["link set eth0 mtu 60000"])
    ip(cluster.network.hub, commands)
    process = multiprocessing.get_context("fork").Process(target=hold_packets, args=(device,), daemon=True)
    process.start()
    os.close(device)
    return process


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(1091)), False],
    ids=["trigger", "control"],
)
def test_a_tenants_ninth_stream_is_as_prompt_as_its_first(trigger: bool, tmp_path: Path) -> None:
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    with closing(Cluster(BINARY, tmp_path / "network.toml", tmp_path / "data", tmp_path, [], hosts=3)) as cluster:
        way = lengthen_the_way(cluster)
        try:
            cluster.start()
            evaluator = next(node["dir"] for node in cluster.nodes() if node["name"] == "query-0-0")
            addresses = [url.removeprefix("http://") for url in cluster.urls()]
            gateway = next(address for address in addresses if f"/{address.partition(':')[0]}/" not in evaluator)

            def call(subject: str, method: str, target: str, body: str | None = None) -> http.client.HTTPResponse:
                kind = "application/json" if method == "POST" else "text/plain"
                headers = {"Authorization": f"Bearer {token(cluster.secret, subject)}", "Content-Type": kind}
                connection = http.client.HTTPConnection(gateway, timeout=60)
                connection.request(method, target, body, headers | {"Origin": "null"})
                response = connection.getresponse()
                assert response.status < 300, response.read()
                return response

            def write(**change: object) -> None:
                call("source:s", "POST", "/v1/sources/s/transactions", json.dumps(change)).read()

            for _ in range(6):
                write(insert={"r": [["t", random.randbytes(ROW_BYTES // 2).hex()] for _ in range(ROWS // 6)]})
            call("tenant:t", "PUT", "/v1/queries/large", ANSWER + "answer(v) :- r(_, v), on(_, 1).")
            call("tenant:t", "PUT", "/v1/queries/idle", ANSWER + "answer(v) :- r(_, v), on(_, 2).")
            idle = [call("tenant:t", "GET", "/v1/watch?queries=idle") for _ in range(8 if trigger else 0)]
            stream = call("tenant:t", "GET", "/v1/watch?queries=large")
            stream.read1()
            time.sleep(2)
            waits = []
            for kind in ("insert", "delete", "insert"):
                began, size = time.monotonic(), 0
                write(**{kind: {"on": [["t", 1]]}})
                while size < ROWS * ROW_BYTES:
                    size += len(stream.read1(1 << 20))
                waits.append(round(time.monotonic() - began, 2))
                time.sleep(1)
            assert min(waits) < 2, f"beside {len(idle)} idle streams, the diffs took {waits} s"
        finally:
            way.kill()
            way.join()
