"""An `ask` has every acknowledged write, also at a gateway that has yet to hear of a revision.

The view `may` is pointed from one source to another while the second gateway is paused. After `apply` has returned,
a permission is deleted from the new source, and that is acknowledged. Then an `ask` goes to the second gateway,
which wakes. The cluster runs with `--pace 1s`, so that the next cut does not come at once. It is a race between the
request and the catalog, so there are up to six rounds, each with another source. The control pauses the gateway only
after it has heard of the revision.
"""

import os
import signal
import subprocess
import threading
import time

import pytest
from harness import Cluster

SOURCES = [f"s{n}" for n in range(7)]
NETWORK = (
    "".join(f'sources.{name}.schema = "s.dl"\n' for name in SOURCES)
    + 'views.may = { from = "%s.may", tenant_column = "t" }'
)
FILES = {"s.dl": ".decl may(t: symbol, user: symbol)", "network.toml": NETWORK % SOURCES[0]}
RULES = ".decl q(user: symbol) .output q q(user) :- may(_, user)."
ANN = {"may": [["t", "ann"]]}


@pytest.mark.bug(1006)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_ask_is_fresh_after_a_revision(trigger):
    with Cluster(FILES, "--gateways", 2, "--pace", "1s") as cluster:
        first, second = cluster.nodes("gateway")
        for source in SOURCES:
            cluster.append(source, insert=ANN)
        for source in SOURCES[1:]:
            if trigger:
                cluster.signal(second["name"], signal.SIGSTOP)
            cluster.define({"network.toml": NETWORK % source})
            command = [cluster.binary, "apply", cluster.folder / "network.toml"]
            subprocess.run(
                command, env=cluster.access() | {"CUTWATER_URL": first["url"]}, check=True, capture_output=True
            )
            if not trigger:
                cluster.ok("tenant:t", "POST", "/v1/ask", {"rules": RULES}, url=second["url"])
                cluster.signal(second["name"], signal.SIGSTOP)
            path = f"/v1/sources/{source}/transactions"
            cluster.ok(f"source:{source}", "POST", path, {}, url=first["url"])
            position = cluster.ok(f"source:{source}", "POST", path, {"delete": ANN}, url=first["url"])["position"]
            threading.Timer(0.02, os.kill, (second["pid"], signal.SIGCONT)).start()
            status, answer = cluster.once("tenant:t", "POST", "/v1/ask", {"rules": RULES}, url=second["url"])
            assert status != 200 or answer["rows"] == [], (
                f"the delete was acknowledged at {source}:{position}: {answer}"
            )
            time.sleep(1)
