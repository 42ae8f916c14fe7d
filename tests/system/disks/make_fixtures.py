#!/usr/bin/env python3
"""Makes folders with an oversized file of rows: `make_fixtures.py BINARY NAME...`, with names of `KINDS`.

The binary is version 0.6.0, built from 0885b619. A fixture never changes. Derived data is left out, to keep it small.
"""

import json
import shutil
import sys
import tarfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from harness import Cluster, eventually
from harness.stored import RETENTION

FILES = {
    "s.dl": ".decl item(a: number, b: number)\n.decl note(n: number, text: symbol)\n"
    ".decl rule(name: symbol, action: symbol)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\nkeys.rule = ["name"]\n'
    '[views.rule]\nfrom = "s.rule"\npublic = true\n',
}
QUERY = ".decl q(name: symbol, action: symbol)\n.output q\nq(n, a) :- rule(n, a)."


class Maker(Cluster):
    def answer(self, position: int) -> list[Any]:
        return sorted(self.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")["rows"])

    def compact(self) -> None:
        cut = self.ok("operator", "GET", "/v1/status")["cut"]
        eventually(lambda: self.ok("operator", "GET", "/v1/status")["floor"] > cut)
        time.sleep(10)  # For the snapshots to follow the floor.
        assert not list(self.data().glob("nodes/log-*/source-s.*.checkpoint"))

    def overfill(self, *spared: str) -> None:
        """A checkpoint ends a file's last block, and the rules come after that. A restart begins another file."""
        self.register("t", "q", QUERY)
        self.write("s", insert={"item": [divmod(n, 8192) for n in range(524_280)]})
        self.compact()
        for name in spared:
            self.signal(name)
            time.sleep(10)
        for number, name in enumerate(["dns", "ftp", "ssh", "web"]):
            self.write("s", insert={"rule": [[name, "allow"]]})
            self.write("s", insert={"note": [[-1 - number, "x" * 60_000]]})  # This ends the rule's block.

    def begin_another_file(self) -> None:
        for part in range(4):
            self.write("s", insert={"note": [[part * 150 + n, "x" * 60_000] for n in range(150)]})

    def ignore_changes(self) -> int:
        self.begin_another_file()
        position = self.write(
            "s", delete={"rule": [["ssh", "allow"]]}, insert={"rule": [["web", "deny"], ["dns", "allow"]]}
        )
        self.write("s", insert={"note": [[600, "x" * 60_000]]})  # So that a checkpoint is worth writing.
        self.compact()
        return position

    def dying(self) -> None:
        """A delete ends all three servers, again at each start."""
        self.overfill()
        self.compact()
        self.once("source:s", "POST", "/v1/sources/s/transactions", {"delete": {"rule": [["ssh", "allow"]]}})
        eventually(lambda: self.log().count("panicked at crates/log/src/heap/segments.rs") > 9)

    def ignoring(self) -> None:
        """All three have ignored changes before their snapshots, and a delete that their logs still have."""
        self.overfill()
        assert ["ssh", "allow"] in self.answer(self.ignore_changes())
        assert self.cli("backup", self.folder / "last.backup").returncode == 0
        self.stop()
        self.flags = [*RETENTION]
        self.start()
        position = self.write("s", delete={"rule": [["ftp", "allow"]]}, insert={"note": [[601, "x" * 60_000]]})
        assert ["ftp", "allow"] in self.answer(position)
        eventually(lambda: len(list(self.data().glob("nodes/log-*/source-s.*.checkpoint"))) == 3, 120)

    def recent(self) -> None:
        """All three have ignored one delete, after their last checkpoints. The file `cursor` is from after that."""
        self.overfill()
        self.begin_another_file()
        self.write("s", insert={"note": [[600, "x" * 60_000]]})
        self.compact()
        self.stop()
        self.flags = [*RETENTION]
        self.start()
        position = self.write("s", delete={"rule": [["ssh", "allow"]]})
        answer = self.ok("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")
        assert ["ssh", "allow"] in answer["rows"]
        self.ok("tenant:t", "POST", "/v1/acks", {"queries": ["q"], "cursor": answer["cursor"]})
        (self.folder / "cursor").write_text(answer["cursor"])

    def differing(self) -> None:
        """Two have ignored changes before their snapshots, and the third has not."""
        self.overfill(self.nodes("log")[2]["name"])
        self.ignore_changes()

    def striking(self) -> None:
        """Clearing the notes strikes four rules, and four items of which one was deleted before."""
        absent = {"rule": [["", "x" * 60_000]]}  # Deleting it makes a checkpoint worth writing.
        self.register("t", "q", QUERY)
        self.write("s", insert={"item": [divmod(n, 8192) for n in range(524_280)]})
        self.compact()
        self.write("s", insert={"note": [[n, "old"] for n in range(8)]}, delete=absent)
        time.sleep(4)
        self.stop()
        self.start()
        self.write("s", insert={"rule": [[name, "allow"] for name in ("dns", "ftp", "ssh", "web")]})
        self.write("s", insert={"item": [[-1, n] for n in range(4)]})
        self.write("s", insert={"item": [[-2, n] for n in range(100)]}, delete={"item": [[-1, 0]]})
        self.write("s", clear=["note"], insert={"note": [[0, "new"]]}, delete=absent)
        self.compact()

    def save(self, name: str) -> None:
        derived = [node["dir"] for node in self.nodes() if node["role"] != "log"]
        self.crash()
        for folder in derived:
            shutil.rmtree(folder)
        for file in [*self.folder.glob("up-*.log"), self.data() / "nodes.json", *self.data().glob("nodes/*/stream-*")]:
            file.unlink()
        (self.folder / "served.json").write_text(json.dumps({"first_hosts": 1, "flags": [], "served": []}))
        with tarfile.open(Path(__file__).parent / f"fixtures/{name}.tar.xz", "x:xz", preset=9) as archive:
            archive.add(self.folder, ".")


KINDS = {kind.__name__: kind for kind in (Maker.dying, Maker.ignoring, Maker.recent, Maker.differing, Maker.striking)}

for name in sys.argv[2:]:
    with Maker(FILES, "--retention", "5s", binary=sys.argv[1]) as maker:
        KINDS[name](maker)
        maker.save(name)
