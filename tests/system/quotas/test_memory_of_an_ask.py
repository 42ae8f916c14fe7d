"""An `ask` keeps to its tenant's `memory`, though JSON takes six bytes for each of its own."""

import re
from pathlib import Path

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl e(t: symbol)",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.e]\nfrom = "s.e"\n[quotas.acme]\nmemory = "128MiB"\n',
}


def peak_mib(cluster):
    texts = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.nodes("examiner")]
    return sum(int(re.search(r"VmHWM:\s*(\d+)", text)[1]) for text in texts) >> 10


@pytest.mark.bug(307)
@pytest.mark.parametrize("is_escaped", [True, False])
def test_an_ask_keeps_to_its_tenants_memory(is_escaped):
    with Cluster(FILES) as cluster:
        before, text = peak_mib(cluster), ("\\a" if is_escaped else "a") * 10_000
        rules = f'.decl q(s: symbol, n: number) .output q q("{text}", n) :- n = range(0, 11000).'
        response = cluster.open("tenant:acme", "POST", "/v1/ask", {"rules": rules}, timeout=120)
        assert response.status in (200, 429)
        while response.read(1 << 20):
            pass
        grown = peak_mib(cluster) - before
        assert grown < 3 * 128 + 64, f"one ask with a quota of 128 MiB has grown the examiner by {grown} MiB"
