"""After a kill of everything, four times the sources take about four times the work.

Two clusters of empty sources, with the default placement, are each killed and started. The second has four times the
sources: 400 and 1,600, or in the control 50 and 200. What counts is the CPU that the cut log's three servers take
until the first write is in a cut.
"""

import os
import time
from pathlib import Path

import pytest
from harness import Cluster


def cost_of_a_restart(sources: int) -> tuple[float, float]:
    """The CPU of the cut log's servers, and the wait, in seconds."""
    files = {
        "s.dl": ".decl item(key: number)\n",
        "network.toml": "".join(f'[sources.s{n}]\nschema = "s.dl"\n' for n in range(sources)),
    }
    with Cluster(files, "--shards", 1) as cluster:
        cluster.write("s0", insert={"item": [[1]]})
        time.sleep(3)
        cluster.kill_up()
        began = time.monotonic()
        cluster.start()
        cluster.write("s0", insert={"item": [[2]]})
        stats = [Path(f"/proc/{cluster.node(f'log-{n}')['pid']}/stat").read_text() for n in range(3)]
        ticks = sum(int(field) for stat in stats for field in stat.rpartition(")")[2].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK"), time.monotonic() - began


@pytest.mark.slow
@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.bug(1059)), False],
    ids=["trigger", "control"],
)
def test_a_restart_costs_no_more_than_its_sources(trigger: bool) -> None:
    few = 400 if trigger else 50
    (small, short), (large, long) = cost_of_a_restart(few), cost_of_a_restart(4 * few)
    assert large <= max(8 * small, 4), (
        f"{few} empty sources restart in {short:.1f} s with {small:.1f} s of CPU, "
        f"and {4 * few} in {long:.1f} s with {large:.1f} s"
    )
