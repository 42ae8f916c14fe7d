"""0.6.0 took a `meta` with a number just beyond a double's range."""

import pytest
from harness import wait_for
from harness.command import start
from harness.stored import Stored

META = '{"n":179769313486231581e291}'


@pytest.mark.bug(551)
def test_a_meta_of_0_6_stops_no_reader():
    with Stored("language/format10-huge-meta") as cluster:
        watch = start(cluster, "watch", "q", "--after", cluster.served["cursor"])
        wait_for(lambda: "second" in watch.said() or watch.has_ended(), 60)
        assert "second" in watch.said() and META in watch.said(), watch.said()
        why = cluster.cli("why", "q", "first")
        assert META in why.stdout, why
        write = f'{{"meta": {META}, "insert": {{"e": [["third"]]}}}}'
        assert cluster.call("source:s", "POST", "/v1/sources/s/transactions", write)[0] == 400
