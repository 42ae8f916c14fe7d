"""A write whose documents outgrow an entry in canonical form is refused for good, and not told to try again."""


import pytest
from harness import Cluster

FILES = {"s.dl": ".decl j(id: number, doc: json)", "network.toml": 'sources.s.schema = "s.dl"'}


@pytest.mark.bug(1332)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_write_that_can_never_fit_is_not_told_to_retry(trigger):
    doc = ",".join(["1e20" if trigger else "1e02"] * 45_000)
    rows = ",".join(f"[{n},[{doc}]]" for n in range(280))
    body = ('{"producer":"p","seq":1,"insert":{"j":[' + rows + "]}}").encode()
    with Cluster(FILES) as cluster:
        status, answer = cluster.call("source:s", "POST", "/v1/sources/s/transactions", body, timeout=90)
        assert status == (413 if trigger else 200), answer
