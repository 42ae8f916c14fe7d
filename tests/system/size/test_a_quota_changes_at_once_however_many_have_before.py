"""Each change of a quota costs more than the one before, until `apply` fails.

The network has 4 MB of rules, most of them an allow-list. One quota is raised up to twelve times, within the default
retention. No program is rebuilt. In the control the retention is 2 s, and each `apply` waits for the floor to pass
the last.
"""

import os
from pathlib import Path

import pytest
from harness import Cluster
from harness.steps import await_floor

RULES = ".decl e, o, allow(x: symbol) .input e .output o\no(x) :- e(x), !allow(x).\n"
NETWORK = """
sources.s.schema = "s.dl"
programs.p = { rules = "p.dl", inputs.e = "s.e" }
views.o = { from = "p.o", public = true }
"""


def cpu_seconds(cluster: Cluster) -> float:
    """Of the log servers, gateways and `up`."""
    pids = [cluster.ups[1].pid, *(node["pid"] for role in ("log", "gateway") for node in cluster.nodes(role))]
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.bug(1122)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_quota_changes_at_once_however_many_have_before(trigger: bool) -> None:
    rules = RULES + "".join(f'allow("{os.urandom(16).hex()}").\n' for _ in range(100_000))
    files = {"s.dl": ".decl e(x: symbol)", "p.dl": rules, "network.toml": NETWORK}
    with Cluster(files, "--gateways", 1, "--retention", "10m" if trigger else "2s") as cluster:
        costs = []
        for n in range(12):
            cluster.define({"network.toml": f"{NETWORK}quotas.t.queries = {100 + n}"})
            before = cpu_seconds(cluster)
            done = cluster.cli("apply", cluster.folder / "network.toml")
            costs.append(round(cpu_seconds(cluster) - before, 1))
            assert done.returncode == 0, f"after CPU seconds of {costs}: {done.stderr}"
            assert costs[-1] < 3 * costs[0], f"the CPU seconds of each change of a quota: {costs}"
            if not trigger:
                await_floor(cluster)
        print(costs)
