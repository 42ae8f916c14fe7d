"""What the tests on real processes share: a cluster, a Postgres, a feed and a proxy. See tests/README.md."""

from .cluster import BINARY, PORT, ROOT, Cluster
from .postgres import Feed, Postgres
from .proxy import Proxy
from .source_db import logged, network, rows, settled
from .streams import events, merged_diff
from .typescript import node
from .waiting import HarnessError, eventually, wait_for

__all__ = [
    "BINARY",
    "PORT",
    "ROOT",
    "Cluster",
    "Feed",
    "HarnessError",
    "Postgres",
    "Proxy",
    "events",
    "eventually",
    "logged",
    "merged_diff",
    "network",
    "node",
    "rows",
    "settled",
    "wait_for",
]
