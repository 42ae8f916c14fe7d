"""A conditional write is not refused for a replacement of rows by the same rows."""

import pytest
from harness.cluster import Cluster

FILES = {"s.dl": ".decl a(k: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n', "a.csv": "1\n2\n"}


@pytest.mark.bug(510)
def test_a_conditional_write_is_refused_only_if_its_source_has_changed():
    with Cluster(FILES) as cluster:
        position = cluster.write("s", insert={"a": [[1], [2]]})
        assert cluster.cli("write", "s", "--file", cluster.folder / "a.csv", "--replace").returncode == 0
        write = {"if_positions": {"s": position}, "delete": {"a": [[1]]}}
        status, answer = cluster.call("source:s", "POST", "/v1/sources/s/transactions", write)
        assert status == 200, answer
        assert cluster.call("source:s", "POST", "/v1/sources/s/transactions", write)[0] == 409
