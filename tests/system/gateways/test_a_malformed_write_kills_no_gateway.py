"""A malformed write of 64 MiB is refused by a gateway that may take 1.5 GiB, wherever its bulk stands."""


from itertools import chain

import pytest
from harness import Cluster
from harness.faults import limit

FILES = {"s.dl": ".decl e(n: number)", "network.toml": 'sources.s.schema = "s.dl"'}
SIZE = (64 << 20) - 100
# An error that quoted the string would take six bytes for each of its characters.
PLACES = [
    "%s",
    '{"seq":%s}',
    '{"alone":%s}',
    '{"meta":%s}',
    '{"pipeline":{"id":"a","unanswered":%s}}',
    '{"follows":{"s":%s}}',
    '{"insert":{"e":[%s]}}',
    '{"clear":[{"relation":"e","where":%s}]}',
    "{%s:1}",
]


@pytest.mark.bug(1331)
def test_a_malformed_write_kills_no_gateway():
    bodies = (place % ('"' + "\x7f" * SIZE + '"') for place in PLACES)
    many = '{"clear":[{"relation":"e","where":{' + '"":0,' * (SIZE // 5) + '"":0}}]}'
    with limit(Cluster(FILES), "-d", 1536 << 10) as cluster:
        for body in chain(bodies, [many]):
            status, answer = cluster.once("source:s", "POST", "/v1/sources/s/transactions", body.encode(), timeout=90)
            assert status == 400, f"{body[:40]!r}: {status}, {answer}"
