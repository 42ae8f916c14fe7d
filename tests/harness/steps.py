"""Steps that many tests take on a cluster whose source is named `s`."""

import json
from collections.abc import Iterable, Mapping
from typing import Any

from .cluster import Cluster, Outcome
from .waiting import HarnessError, eventually

FAILING = ".decl e, o, n(x: number) .input e .output o n(0) :- e(%d). n(x + 1) :- n(x). o(x) :- e(x), x >= 0, !n(-1)."
"""A program that copies the rows of `e` that are not negative, and runs away on the one that is put in for `%d`."""
STEADY = "--round-trip", "250ms"
"""With so much slack, a busy machine seldom makes a leader change, or a gateway send its watches away."""


def numbers(*bounds: int) -> list[list[int]]:
    """A row for each number of a range."""
    return [[n] for n in range(*bounds)]


def read(cluster: Cluster, position: int, query: str = "q", tenant: str = "t", **how: Any) -> Outcome:
    """A query's answer at that position or later. `how` is for `Cluster.call`."""
    return cluster.call(f"tenant:{tenant}", "GET", f"/v1/queries/{query}/answer?at_least=s:{position}", **how)


def is_served(cluster: Cluster, position: int, query: str = "q", tenant: str = "t", **how: Any) -> bool:
    return read(cluster, position, query, tenant, **how)[0] == 200


def ended(cluster: Cluster, position: int, queries: Iterable[str], tenant: str = "t") -> list[str]:
    """Those of the queries that answer 409 at that position. The others must be served."""
    statuses = {query: read(cluster, position, query, tenant)[0] for query in queries}
    if set(statuses.values()) - {200, 409}:
        raise HarnessError(f"the queries answer {statuses}")
    return [query for query, code in statuses.items() if code == 409]


def status(cluster: Cluster) -> Any:
    return cluster.ok("operator", "GET", "/v1/status")


def failure(cluster: Cluster, program: int = 0) -> Any:
    """Why the program with that index has failed, or None."""
    return status(cluster)["programs"][program].get("failure")


def await_failure(cluster: Cluster, program: int = 0, seconds: float = 60) -> None:
    eventually(lambda: failure(cluster, program), seconds)


def await_floor(cluster: Cluster) -> None:
    """Waits until the floor has reached the present cut."""
    goal = status(cluster)["cut"]
    eventually(lambda: status(cluster)["floor"] >= goal)


def run(cluster: Cluster, *words: object, **how: Any) -> str:
    """The output of a command of `cutwater` that must succeed."""
    done = cluster.cli(*words, **how)
    if done.returncode != 0:
        raise HarnessError(f"{words} exited with {done.returncode}: {done.stderr}")
    return done.stdout


def apply(cluster: Cluster, files: Mapping[str, str] | None = None) -> None:
    """Changes these files, and applies the network."""
    cluster.define(files or {})
    run(cluster, "apply", cluster.folder / "network.toml")


def preview(cluster: Cluster, files: Mapping[str, str], **how: Any) -> Any:
    """Changes these files, and gives the preview of the network."""
    cluster.define(files)
    return json.loads(run(cluster, "apply", cluster.folder / "network.toml", "--preview", **how))
