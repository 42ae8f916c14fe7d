"""`revoke` voids a token that was signed before it, even by a clock that is ahead."""

import time

import pytest
from harness import Cluster, network, wait_for
from harness.steps import run


@pytest.mark.slow
@pytest.mark.known_issue(349, match="is served")
def test_a_token_that_is_dated_ahead_is_revoked_too():
    with Cluster(network("item(id: number)")) as cluster:
        issued = int(time.time()) + 30
        token = cluster.token("tenant:t", iat=issued)
        run(cluster, "revoke", "tenant:t")
        assert wait_for(lambda: time.time() > issued + 1)
        status, _ = cluster.call(None, "GET", "/v1/queries", token=token)
        assert status == 401, f"the token is served, with {status}"
