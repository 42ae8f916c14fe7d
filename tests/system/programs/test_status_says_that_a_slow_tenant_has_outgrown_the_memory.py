"""If a tenant is set aside as slow, and then outgrows the program's `memory`, `status` gives that as the cause.

One tenant loads rows that take longer than `tenant_turn`, and more than `memory`. That is the usual order, as the
default 4 GiB take far over the default second to fill: examples/aws does so with one account of 600 instances. In
the control, `tenant_turn` is so long that the memory is exceeded first.
"""

import time

import pytest
from harness import Cluster

RULES = """.input ip
.decl pair(t: symbol, a: number, b: number)
pair(t, a, b) :- ip(t, a), ip(t, b), (a + b) % 16 = 0.
.decl out(t: symbol, a: number)
.output out
out(t, a) :- pair(t, a, b), pair(t, b, a), a = b + 16.
"""
NETWORK = """sources.s.schema = "s.dl"
programs.p = { rules = ["s.dl", "p.dl"], inputs = "s.*", memory = "256MiB", tenant_turn = "%s" }
views.out = { from = "p.out", tenant_column = "t" }
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(1048)), False],
    ids=["trigger", "control"],
)
def test_status_says_that_a_slow_tenant_has_outgrown_the_memory(trigger):
    files = {
        "s.dl": ".decl ip(t: symbol, a: number)",
        "p.dl": RULES,
        "network.toml": NETWORK % ("1s" if trigger else "5m"),
    }
    with Cluster(files, "--replicas", 1) as cluster:
        cluster.write("s", insert={"ip": [["globex", 1]]})
        cluster.append("s", insert={"ip": [["acme", n] for n in range(16_000)]})
        end, said = time.monotonic() + 60, []
        while time.monotonic() < end and not any("memory" in line for line in said):
            time.sleep(1)
            done = cluster.cli("status")
            said = [line for line in (done.stdout + done.stderr).splitlines() if "acme" in line]
        assert any("memory" in line for line in said), said
