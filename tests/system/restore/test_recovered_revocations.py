"""Revoked tokens stay void in a cluster that is restored from what `recover` has saved."""

import json
import shutil
import time
import urllib.error
import urllib.request

import pytest
from harness import Cluster, eventually
from harness.recovery import is_healthy, launch, recover, restore

FILES = {
    "s.dl": ".decl item(tenant: symbol, n: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = "s.item"\ntenant_column = "tenant"\n',
}
QUERY = ".decl q(n: number)\n.output q\nq(n) :- item(_, n).\n"


def status_with(cluster, token, target, body=None):
    """The first status that is not 503."""

    def attempt():
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        request = urllib.request.Request(cluster.urls()[0] + target, body and json.dumps(body).encode(), headers)
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=40).status
        except urllib.error.HTTPError as error:
            return None if error.code == 503 else error.code
        except OSError:
            return None

    return eventually(attempt)


@pytest.mark.bug(302)
def test_a_revocation_outlasts_recover():
    with Cluster(FILES, hosts=3) as cluster:
        leaked = {who: cluster.token(who, iat=int(time.time()) - 5) for who in ("tenant:acme", "source:s")}

        def statuses():
            return [
                status_with(cluster, leaked["tenant:acme"], "/v1/queries/q/answer"),
                status_with(
                    cluster, leaked["source:s"], "/v1/sources/s/transactions", {"insert": {"item": [["acme", 1]]}}
                ),
            ]

        cluster.register("acme", "q", QUERY)
        assert statuses() == [200, 200]
        for who in leaked:
            assert cluster.cli("revoke", who).returncode == 0
        cluster.register("other", "q", QUERY)
        assert statuses() == [401, 401]
        eventually(lambda: is_healthy(cluster))
        time.sleep(2)

        cluster.stop()
        for host in 1, 2:
            shutil.rmtree(cluster.data(host))
        launch(cluster, 3)
        recovered = recover(cluster, "network.toml", "--data", cluster.data(3))
        assert recovered["queries"] == 2, "the folder has what came after the revocations"
        restore(cluster, hosts=3)

        assert statuses() == [401, 401], "revoked tokens are valid again"
        leaked = {who: cluster.token(who, iat=int(time.time())) for who in leaked}
        assert statuses() == [200, 200]
        told = cluster.cli("restore", cluster.folder / "recovered", "--data", cluster.folder / "another").stderr
        assert "repeat each later `cutwater revoke`" in told
