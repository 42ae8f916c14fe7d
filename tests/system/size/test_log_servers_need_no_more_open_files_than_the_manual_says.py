"""Log servers that have nearly twice the open files that the manual asks for keep running.

A host allows 4,096 open files. The network has 60 sources and 50 programs, for which the manual asks about 2,200.
Each program reads one relation of all sources, as `inputs.link = "*.link"` does in docs/network-file.md. In the
control, each reads that of one source. There are no rows and no fault. A row is written every second, and read back.
"""

import time

import pytest
from harness import Cluster, wait_for
from harness.faults import limit

SOURCES, PROGRAMS, OPEN_FILES = 60, 50, 4096
RULES = ".decl link, out(tenant: symbol, key: number)\n.input link\n.output out\nout(t, k) :- link(t, k).\n"


@pytest.mark.slow
@pytest.mark.bug(1055)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_log_servers_need_no_more_open_files_than_the_manual_says(trigger: bool) -> None:
    network = "".join(f'[sources.region{n}]\nschema = "region.dl"\n' for n in range(SOURCES))
    for n in range(PROGRAMS):
        network += f'[programs.p{n}]\nrules = "p.dl"\ninputs.link = "region{"*" if trigger else n}.link"\n'
    network += '[views.out]\nfrom = ["p*.out"]\ntenant_column = "tenant"\n'
    files = {"region.dl": ".decl link(tenant: symbol, key: number)\n", "p.dl": RULES, "network.toml": network}
    cluster = limit(Cluster(files, "--shards", 1), "-n", OPEN_FILES)

    def ends() -> list[str]:
        return [line for line in cluster.log().splitlines() if "a node has ended" in line or " ERROR " in line]

    try:
        cluster.launch()
        up = cluster.ups[1]
        wait_for(lambda: up.poll() is not None or cluster.urls())
        if up.poll() is not None:
            assert "open files" in cluster.log(), cluster.log()
            return
        rules = ".decl q(key: number)\n.output q\nq(k) :- out(_, k)."
        cluster.call("tenant:t", "PUT", "/v1/queries/q", rules, timeout=3, patience=30)
        outcomes, deadline = [], time.monotonic() + 40
        while time.monotonic() < deadline:
            row = {"insert": {"link": [["t", len(outcomes)]]}}
            written = cluster.once("source:region0", "POST", "/v1/sources/region0/transactions", row, timeout=3)
            outcomes.append((written[0], cluster.once("tenant:t", "GET", "/v1/queries/q/answer", timeout=3)[0]))
            time.sleep(1)
        assert not ends(), f"nodes end in an idle cluster, whose writes and answers got {outcomes}:\n" + "\n".join(
            ends()[:12]
        )
        assert outcomes[-1] == (200, 200), outcomes
    finally:
        cluster.__exit__()
