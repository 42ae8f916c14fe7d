"""A `meta` that a source has accepted does not stop the Python client's watch.

An `alone` write has a `meta` with the number 1e-99999999999999999999, which the gateway takes, as a double reads it
as 0. In the control it is 1e-999. The operator watches a query from the cursor before.
"""

import cutwater
import pytest
from harness import Cluster, network


@pytest.mark.bug(1174)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_no_meta_stops_a_python_watch(trigger):
    with Cluster(network("vm(name: symbol)")) as cluster:
        cluster.ok("operator", "PUT", "/v1/queries/q", ".decl q(name: symbol) .output q q(name) :- vm(name).")
        cursor = cluster.ok("operator", "GET", "/v1/queries/q/answer")["cursor"]
        body = b'{"alone":true,"meta":{"a":1e-%b},"insert":{"vm":[["a"]]}}' % (b"9" * (20 if trigger else 3))
        cluster.ok("source:db", "POST", "/v1/sources/db/transactions", body)
        events = cutwater.Client(cluster.urls(), token=cluster.token("operator")).watch("q", after=cursor)
        assert next(event for event in events if event.kind == "diff").cause.position == 1
