"""A query that 0.8.0 served, and whose meaning has not changed, is served after the upgrade.

Under 0.8.0, register a query of 1.5 kB that adds up the 31 days of a month, each as `coalesce(sum n * rate : used(t,
DAY, n), 0)`. Upgrade, and read its answer. The control has 12 days.
"""

import os

import pytest
from harness import BINARY, Cluster

EARLIER = os.environ.get("EARLIER_BINARY", "")
pytestmark = pytest.mark.skipif(not EARLIER, reason="EARLIER_BINARY is not set")
FILES = {
    "s.dl": ".decl price(t: symbol, rate: number) .decl used(t: symbol, day: number, n: number)",
    "network.toml": "sources.s.schema = 's.dl'\nviews.price = { from = 's.price', tenant_column = 't' }\n"
    "views.used = { from = 's.used', tenant_column = 't' }\n",
}


@pytest.mark.bug(1191)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_stored_query_with_many_coalesces_still_compiles(trigger):
    days = " + ".join(f"coalesce(sum n * rate : used(t, {day}, n), 0)" for day in range(31 if trigger else 12))
    with Cluster(FILES, binary=EARLIER) as cluster:
        cluster.write("s", insert={"price": [["t", 3]], "used": [["t", 1, 5], ["t", 2, 2]]})
        cluster.register("t", "q", f".decl q(bill: number) .output q q(bill) :- price(t, rate), bill = {days}.")
        assert cluster.ok("tenant:t", "GET", "/v1/queries/q/answer")["rows"] == [[21]]
        cluster.stop()
        cluster.binary = BINARY
        cluster.start()
        status, answer = cluster.call("tenant:t", "GET", "/v1/queries/q/answer")
        assert (status, answer.get("rows")) == (200, [[21]]), answer.get("detail", "")[:120]
