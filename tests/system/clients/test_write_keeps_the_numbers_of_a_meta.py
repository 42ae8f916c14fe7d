"""`cutwater write` logs the numbers of a `meta` as they were given."""

import json

import pytest
from harness import Cluster

FILES = {"network.toml": "sources.s.schema = 's.dl'", "s.dl": ".decl e(x: number)"}


@pytest.mark.bug(499)
@pytest.mark.parametrize(
    "number",
    [0.9999999999999999, pytest.param(10**29 + 1, marks=pytest.mark.known_issue(499, match="a number was rounded"))],
)
def test_write_keeps_the_numbers_of_a_meta(number):
    meta = {"number": number}
    with Cluster(FILES) as cluster:
        cluster.cli("write", "s", "--insert", "e(1)", "--meta", json.dumps(meta), check=True)
        logged = cluster.ok("operator", "GET", "/v1/sources/s/transactions?after=0")
        assert (json.loads(logged) if isinstance(logged, str) else logged)["meta"] == meta, "a number was rounded"
