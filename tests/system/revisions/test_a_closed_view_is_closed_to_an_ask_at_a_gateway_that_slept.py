"""Once `apply` has closed a public view, no `ask` of a tenant gets its rows at an earlier cursor, at any gateway.

The view `nic` is public by mistake. While the second gateway is paused, a revision gives it a `tenant_column`. After
`apply` has returned, tenant a sends that gateway a new `ask` at a cursor from before, and the gateway wakes. It is a
race between the request and the catalog, so there are up to six rounds, each with another view. The control pauses
the gateway only after it has heard of the revision.
"""

import os
import signal
import subprocess
import threading

import pytest
from harness import Cluster

VIEWS = [f"nic{n}" for n in range(6)]


def network(closed):
    def audience(view):
        return 'tenant_column = "t"' if view in closed else "public = true"

    return 'sources.s.schema = "s.dl"\n' + "".join(
        f'views.{it} = {{ from = "s.nic", {audience(it)} }}\n' for it in VIEWS
    )


@pytest.mark.bug(1009)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_closed_view_is_closed_to_an_ask_at_a_gateway_that_slept(trigger):
    files = {"s.dl": ".decl nic(t: symbol, ip: number)", "network.toml": network([])}
    with Cluster(files, "--gateways", 2) as cluster:
        first, second = cluster.nodes("gateway")
        cluster.register("a", "q", ".decl q(x: number) .output q q(1).")
        cluster.write("s", insert={"nic": [["a", 1], ["b", 4242]]})
        cursor = cluster.ok("tenant:a", "GET", "/v1/queries/q/answer")["cursor"]
        for count, view in enumerate(VIEWS, 1):
            ask = {"rules": f".decl q(t: symbol, ip: number) .output q q(t, ip) :- {view}(t, ip).", "cursor": cursor}
            if trigger:
                cluster.signal(second["name"], signal.SIGSTOP)
            cluster.define({"network.toml": network(VIEWS[:count])})
            command = [cluster.binary, "apply", cluster.folder / "network.toml", "--break-queries"]
            subprocess.run(
                command, env=cluster.access() | {"CUTWATER_URL": first["url"]}, check=True, capture_output=True
            )
            assert cluster.call("tenant:a", "POST", "/v1/ask", ask, url=first["url"])[0] == 410
            if not trigger:
                cluster.ok("tenant:a", "GET", "/v1/queries/q/answer", url=second["url"])
                cluster.signal(second["name"], signal.SIGSTOP)
            threading.Timer(0.05, os.kill, (second["pid"], signal.SIGCONT)).start()
            status, answer = cluster.once("tenant:a", "POST", "/v1/ask", ask, url=second["url"])
            assert status != 200 or ["b", 4242] not in answer["rows"], (
                f"`{view}` is closed, and a gets b's row: {answer}"
            )
            cluster.ok("tenant:a", "GET", "/v1/queries/q/answer", url=second["url"])
