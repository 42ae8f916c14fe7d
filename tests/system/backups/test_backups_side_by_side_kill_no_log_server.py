"""As many backups as are allowed, just after a large write, do not kill the source's leader.

Every process may take 2 GiB (`ulimit -d`). A source writes 600,000 rows at once, which is 57 MB. The operator then
takes 30 backups side by side. In the control it takes them one after another.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster
from harness.faults import limit

FILES = {"s.dl": ".decl k(id: number, v: symbol)", "network.toml": 'sources.s = { schema = "s.dl", keys.k = ["id"] }'}


@pytest.mark.bug(1337)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_backups_side_by_side_kill_no_log_server(trigger):
    with limit(Cluster(FILES), "-d", 2 << 20) as cluster, ThreadPoolExecutor(30 if trigger else 1) as pool:
        cluster.append("s", insert={"k": [[n, "v" * 80] for n in range(600_000)]})
        statuses = list(pool.map(lambda _: cluster.once("operator", "GET", "/v1/backup")[0], range(30)))
        ends = [line for line in cluster.log().splitlines() if "a node has ended" in line]
        assert not ends, f"the backups got {set(statuses)}, and killed nodes:\n" + "\n".join(ends)
