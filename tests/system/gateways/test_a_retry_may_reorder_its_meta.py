"""A retry gets its first answer, in whatever order its objects have their members."""

import pytest
from harness.cluster import Cluster

FILES = {"s.dl": ".decl a, b(k: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}


@pytest.mark.bug(509)
def test_a_retry_with_an_equal_meta_gets_its_first_answer():
    write = {
        "producer": "p",
        "seq": 1,
        "insert": {"a": [[1]], "b": [[2]]},
        "meta": {"user": "ann", "ticket": [{"a": 1, "b": 2}]},
    }
    meta = {"ticket": [{"b": 2, "a": 1}], "user": "ann"}
    retry = {"meta": meta, "insert": {"b": [[2]], "a": [[1]]}, "seq": 1, "producer": "p"}
    assert retry == write
    with Cluster(FILES) as cluster:
        first, second = (cluster.call("source:s", "POST", "/v1/sources/s/transactions", it) for it in (write, retry))
        assert first[0] == 200
        assert second == first
        other = write | {"meta": {"user": "ann", "ticket": [{"a": 2, "b": 1}]}}
        assert cluster.call("source:s", "POST", "/v1/sources/s/transactions", other)[0] == 409
