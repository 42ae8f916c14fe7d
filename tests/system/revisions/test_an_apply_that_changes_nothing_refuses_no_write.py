"""An `apply` of the unchanged network makes no gateway refuse writes."""

import os
import signal
import time

import pytest
from harness import Cluster, eventually
from harness.faults import url
from harness.steps import run

VIEW = '[views.item]\nfrom = ["s.item"]\npublic = true\n'
FILES = {
    "s.dl": ".decl item(key: number)\n",
    "both.dl": ".decl item, other(key: number)\n",
    "network.toml": '[sources.s]\nschema = "both.dl"\n' + VIEW,
    "new.toml": '[sources.s]\nschema = "s.dl"\n' + VIEW,
}


@pytest.mark.slow
@pytest.mark.bug(296)
@pytest.mark.parametrize("case", ["trigger", "control"])
def test_an_apply_that_changes_nothing_refuses_no_write(case):
    with Cluster(FILES, "--shards", 1, "--move-after", "1h", hosts=3) as cluster:

        def write():
            return cluster.once(
                "source:s", "POST", "/v1/sources/s/transactions", {"insert": {"item": [[1]]}}, url=url(3)
            )

        words = "apply", cluster.folder / "new.toml", "--url", url(1)
        run(cluster, *words)
        time.sleep(2)
        os.kill(cluster.ups[3].pid, signal.SIGSTOP)
        cluster.urls = lambda: [url(1)]
        for host in 4, 5:
            cluster.launch(host, join=True)
            eventually(lambda host=host: (cluster.data(host) / "nodes.json").exists())
        time.sleep(2)
        assert write()[0] == 200, "the setup failed"
        if case == "trigger":
            run(cluster, *words)
        answers = [time.sleep(1) or write() for _ in range(7)]
        assert [status for status, _ in answers] == [200] * 7, answers[-1]
