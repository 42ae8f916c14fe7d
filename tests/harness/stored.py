"""Data that an earlier release has stored, and what that release served from it.

`system/upgrades/fixtures/NAME.tar.xz` has the network's files, the secret, each host's data folder, and `served.json`.
"""

import json
import tarfile
from collections.abc import Iterable
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import Any

from .cluster import ROOT, Cluster
from .folders import reseal
from .streams import events
from .waiting import eventually

FIXTURES = ROOT / "tests/system/upgrades/fixtures"
RETENTION = "--retention", "100y"
"""With this, no history of a fixture has expired."""
FIRST_SEALED_FORMAT = 10
"""From this one on, a folder that was unpacked counts as a copy."""

Request = dict[str, Any]
"""The arguments `who`, `method`, `target` and `body` of `Cluster.open`, and for a watch the number of `diffs`."""


def ask(cluster: Cluster, request: Request) -> Any:
    """What must stay the same of the reply. Any release may add fields, reword an error, and answer at a later cut."""
    arguments = request["who"], request["method"], request["target"], request.get("body")
    if "diffs" in request:
        return _diffs(cluster, arguments, request["diffs"])
    status, body = cluster.call(*arguments)
    if status != 200:
        return [status, body["code"]]
    if "?after=" in request["target"]:
        body = [json.loads(line) for line in body.splitlines()] if isinstance(body, str) else [body]
    fields = "position", "producer", "seq", "checkpoint", "follows", "insert", "delete", "rows", "name", "text", "key"
    return [_only(fields, document) for document in (body if isinstance(body, list) else [body])]


def _diffs(cluster: Cluster, arguments: tuple[Any, ...], count: int) -> list[Any]:
    def attempt() -> list[Any] | None:
        with closing(cluster.open(*arguments)) as response:
            if response.status != 200:
                return None if response.status == 503 else [response.status, json.load(response)["code"]]
            found = (document for kind, _, document in events(response) if kind not in ("progress", "comment"))
            return [_only(("cut", "time", "positions", "changes", "code"), diff) for diff in islice(found, count)]

    return list(eventually(attempt))


def _only(fields: tuple[str, ...], document: dict[str, Any]) -> Any:
    return {field: _sorted(document[field]) for field in fields if field in document}


def _sorted(value: Any) -> Any:
    """The same, with each list of rows in order."""
    if isinstance(value, dict):
        return {name: _sorted(member) for name, member in value.items()}
    return sorted(value, key=json.dumps) if isinstance(value, list) else value


def pack(cluster: Cluster, name: str, served: Any, flags: Iterable[str] = ()) -> None:
    """Makes a new fixture of a cluster that has ended."""
    made = {"first_hosts": cluster.hosts, "flags": list(flags), "served": served}
    (cluster.folder / "served.json").write_text(json.dumps(made, indent=1))
    for file in [*cluster.folder.glob("up-*.log"), *cluster.folder.glob("data-*/nodes.json")]:
        file.unlink()
    with tarfile.open(FIXTURES / f"{name}.tar.xz", "x:xz") as archive:
        archive.add(cluster.folder, ".")


class Stored(Cluster):
    """A fixture, unpacked. Its hosts start with the commands that they last had."""

    def __init__(self, name: str, fixtures: Path = FIXTURES, **how: Any) -> None:
        super().__init__({}, **how)
        with tarfile.open(fixtures / f"{name}.tar.xz") as archive:
            archive.extractall(self.folder, filter="tar")
        self.secret, self.needs_init = (self.folder / "secret").read_bytes(), False
        made = json.loads((self.folder / "served.json").read_text())
        self.served, self.hosts, self.flags = made["served"], made["first_hosts"], [*made["flags"], *RETENTION]
        self.present = [int(folder.name.removeprefix("data-")) for folder in sorted(self.folder.glob("data-*"))]
        if json.loads((self.data(self.present[0]) / "cluster.json").read_text())["format"] >= FIRST_SEALED_FORMAT:
            reseal(self, *self.present)

    def start(self) -> None:
        for host in self.present:
            if host <= self.hosts:
                self.launch(host)
            else:
                eventually(self.urls)
                self.launch(host, join=True)
        self.wait_until_ready()

    def assert_serves_the_same(self, *, has_history: bool = True) -> None:
        for request, expected in self.served:
            if has_history or "after=" not in request["target"]:
                found = ask(self, request)
                assert found == expected, f"{request} got {found}, and not {expected}"
