"""A gateway that has missed `revoke operator` serves no earlier token, though its `iat` is the present."""

import os
import signal
import time

import pytest
from harness import wait_for
from harness.faults import url
from harness.operated import QUERY, Operated


@pytest.mark.bug(491)
def test_a_revoked_operators_token_is_not_taken_for_a_new_one():
    with Operated("--shards", 1, "--gateways", 3) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", QUERY)
        cluster.ok("operator", "PUT", "/v1/subscriptions/sub", {"queries": ["q"]})
        sign, token = cluster.token, cluster.token("operator", iat=time.time() + 3)
        cluster.token = lambda who: token if who == "old" else sign(who, iat=time.time())
        cluster.ok("old", "GET", "/v1/tenants/queries", url=url(3))
        os.kill(cluster.ups[3].pid, signal.SIGSTOP)
        cluster.ok("old", "POST", "/v1/revocations", {"subject": "operator"}, url=url(1))
        assert cluster.once("old", "GET", "/v1/tenants/queries", url=url(1))[0] == 401
        is_read = wait_for(lambda: cluster.once("old", "GET", "/v1/tenants/queries", url=url(3))[0] == 200, 6)
        deleted = cluster.once("old", "DELETE", "/v1/subscriptions/sub", url=url(3), timeout=8)[0]
        left = cluster.call("operator", "GET", "/v1/subscriptions/sub", url=url(1))[0]
        assert not is_read and left == 200, f"the revoked token reads: {is_read}; DELETE: {deleted}; then: {left}"
