"""The limit of a row holds for its documents in canonical form, however small the body is."""

import pytest
from harness import Cluster

FILES = {"s.dl": ".decl w(a: json, b: json, c: json)", "network.toml": 'sources.s.schema = "s.dl"'}


@pytest.mark.bug(1483)
@pytest.mark.parametrize("case", ["trigger", "control_canonical", "control_padded"])
def test_a_row_of_three_megabytes_is_refused(case):
    number = str(10**20) if case == "control_canonical" else "1e20"
    document = "[" + ",".join([number] * 45_000) + "]"
    body = '{"insert":{"w":[[' + ",".join([document] * 3) + "]]}}" + " " * (500_000 if case == "control_padded" else 0)
    with Cluster(FILES) as cluster:
        status, answer = cluster.call("source:s", "POST", "/v1/sources/s/transactions", body.encode())
        assert status == 413, answer
