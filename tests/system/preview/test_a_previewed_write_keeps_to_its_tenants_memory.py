"""A previewed write keeps the examiner to about its tenant's `memory`."""

import re
from pathlib import Path

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl e(t: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", tenant_column = "t" }\n'
    'quotas.acme.memory = "64MiB"',
}


def peak_mib(cluster):
    texts = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.nodes("examiner")]
    return sum(int(re.search(r"VmHWM:\s*(\d+)", text)[1]) for text in texts) >> 10


@pytest.mark.slow
@pytest.mark.bug(307)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_previewed_write_keeps_to_its_tenants_memory(trigger):
    with Cluster(FILES) as cluster:
        text = ("\\a" if trigger else "a") * 10_000
        cluster.register(
            "acme", "q", f'.decl q(s: symbol, n: number) .output q q("{text}", n) :- e(_), n = range(0, 5500).'
        )
        cluster.ok("tenant:acme", "GET", "/v1/queries/q/answer")
        before, write = peak_mib(cluster), {"s": {"insert": {"e": [["acme"]]}}}
        response = cluster.open("operator", "POST", "/v1/ask", {"suppose": write}, timeout=120)
        assert response.status in (200, 429)
        while response.read(1 << 20):
            pass
        grown = peak_mib(cluster) - before
        assert grown < 3 * 64 + 64, f"one preview for a quota of 64 MiB has grown the examiner by {grown} MiB"
