#!/usr/bin/env python3
"""Makes the fixtures of a release: `make_fixtures.py BINARY NAME...`, with names of `SHAPES`. A fixture never changes.

The binaries were built from e77be3e9 (format 5), 4162ba98 (6), 8eb817cf (7), 6cc81476 (8), dcdf73f5 (9),
0885b619 (10), 48509a76 (11) and the commit that added its fixtures (12).

The first run has a short retention, so that the logs are compacted and an answer is saved. The second leaves entries in
the archives. The third leaves some in the write-ahead logs, and is killed. From format 12 on, `local` also
has an archive of that run.
"""

import json
import shutil
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from harness import Cluster, eventually
from harness.archives import Archive
from harness.stored import RETENTION, Request, ask, pack

NETWORK = """
[sources.cloud]
schema = "cloud.dl"
keys.owner = ["tenant"]

[sources.notes]
schema = "notes.dl"

[programs.reach]
rules = ["reach.dl"]
inputs.edge = ["cloud.edge"]

[views.reach]
from = ["reach.reach"]
tenant_column = "tenant"

[views.owner]
from = ["cloud.owner"]
tenant_column = "tenant"

[views.note]
from = ["notes.note"]
public = true
"""
FILES = {
    "network.toml": NETWORK,
    "cloud.dl": ".decl owner(tenant: symbol, name: symbol)\n.decl edge(tenant: symbol, from: number, to: number)\n",
    "notes.dl": ".decl note(number: number, text: symbol)\n",
    "reach.dl": """.decl edge, reach(tenant: symbol, from: number, to: number) .input edge .output reach
reach(t, a, b) :- edge(t, a, b).
reach(t, a, c) :- reach(t, a, b), edge(t, b, c).
""",
}
# The new relation comes first in its file, and the new source first by its name, so neither has the id of its place.
REVISED = {
    "network.toml": NETWORK
    + '[sources.alarms]\nschema = "alarms.dl"\n[views.tag]\nfrom = ["cloud.tag"]\npublic = true\n',
    "cloud.dl": ".decl tag(tenant: symbol, text: symbol)\n" + FILES["cloud.dl"],
    "alarms.dl": ".decl alarm(level: number)\n",
    "reach.dl": FILES["reach.dl"] + "reach(t, a, a) :- edge(t, a, _), a > 7.\n",
}
FIRST_ARCHIVED_FORMAT = 12
HEAD = ".decl answer(a: number, b: number)\n.output answer\n"
REACH = HEAD + "answer(a, b) :- reach(_, a, b).\n"
QUERIES = {
    "owners": ".decl answer(name: symbol)\n.output answer\nanswer(name) :- owner(_, name).\n",
    "notes": HEAD + "answer(n, strlen(text)) :- note(n, text).\n",
    "endless": REACH + "answer(a, b + 1) :- answer(a, b).\n",
    "tags": ".decl answer(text: symbol)\n.output answer\nanswer(text) :- tag(_, text).\n",
}


@dataclass
class Shape:
    hosts: int = 1
    flags: tuple[str, ...] = ()
    is_revised: bool = True
    is_restored: bool = False
    """Whether its first run ends with a backup, from which the others go on."""
    has_moved: bool = False
    """Whether a fourth host has joined, and the first was drained and is gone."""


SHAPES = {
    "local": Shape(),
    "unchanged": Shape(hosts=3, is_revised=False),
    "moved": Shape(hosts=3, has_moved=True),
    "restored": Shape(hosts=3, is_restored=True),
    "two-sets": Shape(hosts=3, flags=("--log-servers", "6")),
}


def edges(tenant: str, *pairs: tuple[int, int]) -> dict[str, Any]:
    return {"edge": [[tenant, a, b] for a, b in pairs]}


EARLY = {
    "producer": "early",
    "seq": 7,
    "checkpoint": "0/16B3748",
    "insert": edges("acme", (1, 2), (2, 3)) | {"owner": [["acme", "Zoë"]]},
}
LATE = {
    "producer": "late",
    "seq": 1,
    "checkpoint": "offset 9",
    "delete": edges("acme", (3, 4)),
    "insert": edges("acme", (3, -5)) | {"owner": [["acme", "Noor"]]},
}


class Maker(Cluster):
    def __init__(self, binary: str, shape: Shape) -> None:
        super().__init__(FILES, *shape.flags, "--retention", "5s", hosts=shape.hosts, binary=binary)
        self.shape, self.needs_init = shape, self.needs_init and "init" in self.run("--help")

    def run(self, *words: object) -> str:
        done = self.cli(*words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def cursor(self, tenant: str, query: str, at_least: str) -> str:
        return str(self.ok(f"tenant:{tenant}", "GET", f"/v1/queries/{query}/answer?at_least={at_least}")["cursor"])

    def acknowledge(self, tenant: str, query: str, at_least: str) -> None:
        body = {"queries": [query], "cursor": self.cursor(tenant, query, at_least)}
        self.ok(f"tenant:{tenant}", "POST", "/v1/acks", body)

    def status(self) -> Any:
        return self.ok("operator", "GET", "/v1/status")

    def first_run(self) -> None:
        self.write("cloud", **EARLY)
        self.write("cloud", insert=edges("bolt", (8, 9), (-(2**63), 2**63 - 1)))
        self.write("notes", insert={"note": [[0, ""]]})
        if self.shape.is_revised:
            self.define(REVISED)
            self.run("apply", self.folder / "network.toml")
            self.write("alarms", insert={"alarm": [[1]]})
        for tenant, name in [("acme", "saved"), ("acme", "gone"), ("acme", "owners"), ("bolt", "endless")]:
            self.register(tenant, name, QUERIES.get(name, REACH))
        self.acknowledge("acme", "saved", "cloud:2")
        self.write("cloud", insert=edges("acme", (3, 4)))
        eventually(lambda: self.call("tenant:bolt", "GET", "/v1/queries/endless/answer")[0] != 200)
        cut = self.status()["cut"]
        eventually(lambda: self.status()["floor"] > cut)
        time.sleep(5)  # For the snapshots to follow the floor.
        assert list(self.folder.glob("data-*/nodes/log-*/source-cloud.*.state"))

    def restart(self) -> None:
        self.flags = [*self.shape.flags, *RETENTION]
        if self.shape.is_restored and not (self.folder / "first.backup").exists():
            self.run("backup", self.folder / "first.backup")
            self.stop()
            for host in range(1, self.hosts + 1):
                shutil.rmtree(self.data(host))
                self.run("restore", self.folder / "first.backup", "--data", self.data(host))
        self.stop()
        self.start()

    def second_run(self) -> str:
        """Gives a cursor that is never acknowledged."""
        self.ok("tenant:acme", "DELETE", "/v1/queries/gone")
        self.register("bolt", "recent", REACH)
        self.register("bolt", "notes", QUERIES["notes"])
        self.acknowledge("bolt", "recent", "cloud:3")
        cursor = self.cursor("acme", "owners", "cloud:3")
        self.write("cloud", **LATE)
        self.write("notes", insert={"note": [[n, "long " * 200] for n in range(1, 141)]})  # So large that it is sliced.
        return cursor

    def move(self) -> None:
        self.launch(4, join=True)
        eventually(lambda: len(self.status()["hosts"]) == 4)
        self.run("drain", "127.0.0.1")
        self.stop(1)
        shutil.rmtree(self.data(1))
        assert self.nodes("log", host=4)

    def third_run(self, cursor: str) -> list[Request]:
        tag = {"tag": [["bolt", "red"]]} if self.shape.is_revised else {}
        self.write("cloud", follows={"notes": 2}, delete=edges("bolt", (8, 9)), insert=tag)
        answers = [("acme", "saved"), ("acme", "owners"), ("acme", "gone")]
        answers += [("bolt", "recent"), ("bolt", "notes"), ("bolt", "endless")]
        reads = [f"cloud/{part}" for part in ("relations", "producers/early", "producers/late")]
        reads += ["cloud/transactions?after=0", "cloud/transactions?after=3", "notes/transactions?after=1"]
        if self.shape.is_revised:
            self.register("bolt", "tags", QUERIES["tags"])
            answers.append(("bolt", "tags"))
            reads.append("alarms/relations")
        watches = [("acme", "saved", "acked"), ("bolt", "recent", "acked"), ("acme", "owners", cursor)]

        def get(who: str, target: str) -> Request:
            return {"who": who, "method": "GET", "target": f"/v1/{target}"}

        retry = {"who": "source:cloud", "method": "POST", "target": "/v1/sources/cloud/transactions"}
        return [
            *(get(f"tenant:{tenant}", f"queries/{name}/answer?at_least=cloud:5,notes:2") for tenant, name in answers),
            *(get(f"tenant:{tenant}", "queries") for tenant in ("acme", "bolt")),
            *(get("operator", f"sources/{read}") for read in reads),
            *(
                get(f"tenant:{who}", f"watch?queries={name}&after={after}") | {"diffs": 1}
                for who, name, after in watches
            ),
            *(retry | {"body": body} for body in (EARLY, LATE, EARLY | {"seq": 6}, LATE | {"insert": {}})),
        ]

    def make(self, name: str) -> None:
        self.first_run()
        self.restart()
        cursor = self.second_run()
        self.restart()
        if self.shape.has_moved:
            self.move()
        archive = Archive(self) if name == "local" and self.status()["format"] >= FIRST_ARCHIVED_FORMAT else None
        if archive:
            archiver = archive.start()
            archive.catch_up()
        served = [(request, ask(self, request)) for request in self.third_run(cursor)]
        if archive:
            archive.catch_up()
            archiver.signal(signal.SIGTERM)
            eventually(archiver.has_ended)
        if name == "local":
            self.run("backup", self.folder / "last.backup")
        self.crash()
        number = json.loads(next(self.folder.glob("data-*/cluster.json")).read_text())["format"]
        pack(self, f"format{number}-{name}", served, self.shape.flags)


for name in sys.argv[2:]:
    with Maker(sys.argv[1], SHAPES[name]) as maker:
        maker.make(name)
