"""Once `apply` has taken a source's `tenant_column` away, no tenant reads its rows, at any gateway.

While the second gateway is paused, a revision closes a source to tenants. After `apply` has returned, the source's
own producer writes a row that begins with "a". Tenant a asks the second gateway for the source's rows, and the
gateway wakes. It is a race between the request and the catalog, so there are up to six rounds. The control pauses
the gateway only after it has heard of the revision.
"""

import os
import signal
import subprocess
import threading
import time

import pytest
from harness import Cluster

SOURCES = [f"s{n}" for n in range(6)]


def network(closed):
    def column(source):
        return "" if source in closed else ', tenant_column = "t"'

    return "".join(f'sources.{it} = {{ schema = "s.dl"{column(it)} }}\n' for it in SOURCES)


@pytest.mark.bug(1010)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_closed_source_is_closed_to_a_tenant_at_a_gateway_that_slept(trigger):
    with Cluster({"s.dl": ".decl d(t: symbol, n: number)", "network.toml": network([])}, "--gateways", 2) as cluster:
        first, second = cluster.nodes("gateway")
        for count, source in enumerate(SOURCES, 1):
            rows = "tenant:a", "GET", f"/v1/sources/{source}/relations/d"
            if trigger:
                cluster.signal(second["name"], signal.SIGSTOP)
            cluster.define({"network.toml": network(SOURCES[:count])})
            command = [cluster.binary, "apply", cluster.folder / "network.toml"]
            subprocess.run(
                command, env=cluster.access() | {"CUTWATER_URL": first["url"]}, check=True, capture_output=True
            )
            write = f"source:{source}", "POST", f"/v1/sources/{source}/transactions", {"insert": {"d": [["a", 4242]]}}
            cluster.ok(*write, url=first["url"])
            assert cluster.call(*rows, url=first["url"])[0] == 403
            if not trigger:
                cluster.ok(*write, url=second["url"])
                cluster.signal(second["name"], signal.SIGSTOP)
            threading.Timer(0.05, os.kill, (second["pid"], signal.SIGCONT)).start()
            status, answer = cluster.once(*rows, url=second["url"])
            assert status != 200, f"`{source}` is closed to tenants, and a reads {answer['rows']}"
            time.sleep(1)
