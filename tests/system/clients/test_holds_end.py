"""No `continued` write holds its source for ever."""

import pytest
from harness import Cluster, network, rows, wait_for

FILES = network("r(x: number)")
LOG = "/v1/sources/db/transactions"


@pytest.mark.bug(58)
def test_a_part_with_the_last_seq_is_refused_as_no_write_could_follow_it():
    with Cluster(FILES) as cluster:
        part = {"producer": "p", "seq": 2**64 - 1, "continued": True, "insert": {"r": [[1]]}}
        assert cluster.call("source:db", "POST", LOG, part)[0] == 400


@pytest.mark.bug(58)
def test_transactions_in_parts_appear_though_two_producers_always_overlap():
    """A part may be refused or delayed for that."""
    seq = {"a": 1, "b": 1}
    with Cluster(FILES) as cluster:

        def write_next_parts(producers):
            for producer in producers:
                n = seq[producer]
                part = {"producer": producer, "seq": n, "continued": n % 2 == 1, "insert": {"r": [[n]]}}
                seq[producer] += cluster.once("source:db", "POST", LOG, part, timeout=2)[0] == 200

        cluster.write("db", producer="a", seq=1, continued=True, insert={"r": [[1]]})
        seq["a"] = 2
        assert wait_for(lambda: write_next_parts("baab") or rows(cluster, "r"), 20)
