"""The smallest network, for tests of writers: one source, `db`, with a view of each relation."""

import json
from collections.abc import Collection
from typing import Any

from .cluster import Cluster
from .waiting import wait_for


def network(*relations: str, unkeyed: Collection[str] = ()) -> dict[str, str]:
    """Its files, for relations such as "rule(id: number, vm: symbol)". The first column is the key."""
    named = [(text.split("(")[0], text.split("(")[1].split(":")[0]) for text in relations]
    keys = "".join(f'keys.{name} = ["{key}"]\n' for name, key in named if name not in unkeyed)
    views = "".join(f'[views.{name}]\nfrom = ["db.{name}"]\n' for name, _ in named)
    return {
        "network.toml": f'[sources.db]\nschema = "db.dl"\n{keys}{views}',
        "db.dl": "".join(f".decl {text}\n" for text in relations),
    }


def rows(cluster: Cluster, relation: str) -> list[tuple[Any, ...]]:
    """The rows of a relation at the latest cut, sorted."""
    return sorted(map(tuple, cluster.ok("operator", "GET", f"/v1/relations/db/{relation}")["rows"]))


def settled(cluster: Cluster, relation: str) -> list[tuple[Any, ...]]:
    """The same, once a cut has all that was written so far, or after 20 s if the source is held."""
    end = cluster.write("db")
    wait_for(lambda: cluster.ok("operator", "GET", f"/v1/relations/db/{relation}")["positions"]["db"] >= end, 20)
    return rows(cluster, relation)


def logged(cluster: Cluster, after: int = 0) -> list[Any]:
    """The transactions in the source's log."""
    with cluster.open("operator", "GET", f"/v1/sources/db/transactions?after={after}&limit=100000") as response:
        return [json.loads(line) for line in response.read().splitlines()]
