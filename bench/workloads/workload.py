"""The command line, tenants and files of a generator whose records each belong to one source and one lane."""

import argparse
import itertools
import json
import shutil
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from random import Random
from typing import Any

Row = tuple[str | int, ...]
Rows = dict[str, list[Row]]

LANES, STORM_LANE, ROWS_PER_LOAD = 4, 9999, 2000


class Workload:
    """A workload under construction, as the command line asks for it."""

    def __init__(self, description: str | None) -> None:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("--out", type=Path, required=True)
        parser.add_argument("--seed", type=int, default=1)
        parser.add_argument("--scale", type=float, default=1.0)
        parser.add_argument("--seconds", type=float, default=60.0)
        parser.add_argument("--storm", action="store_true", help="play the storm, and later undo it")
        self.args = parser.parse_args()
        self.rng = Random(self.args.seed)
        self.network: list[str] = []
        self.queries: list[dict[str, Any]] = []
        self.facts: dict[str, list[tuple[str, Row]]] = {}
        self.run: dict[str, list[dict[str, Any]]] = {}

    def scaled(self, full: int, least: int) -> int:
        return max(least, round(full * self.args.scale))

    def name(self, prefix: str, digits: int) -> str:
        return f"{prefix}{self.rng.getrandbits(4 * digits):0{digits}x}"

    def skewed(self, items: Sequence[str], count: int) -> list[str]:
        """So many draws by Zipf's law: the first item is the most frequent."""
        return self.rng.choices(items, [1 / (rank + 1) for rank in range(len(items))], k=count)

    def source(self, name: str, schema: str) -> None:
        self.network.append(f'[sources.{name}]\nschema = "rules/{schema}.dl"')
        self.facts[name], self.run[name] = [], []

    def program(self, name: str, rules: str, inputs: str) -> None:
        """Each input is `PRODUCER.RELATION`, and is read under the relation's name."""
        lines = (f'\ninputs.{it.split(".")[1]} = ["{it}"]' for it in inputs.split())
        self.network.append(f'[programs.{name}]\nrules = "rules/{rules}.dl"' + "".join(lines))

    def view(self, name: str, producers: str) -> None:
        self.network.append(f'[views.{name}]\nfrom = ["{producers}.{name}"]\ntenant_column = "tenant"')

    def query(self, tenant: str, name: str, columns: str, rules: str) -> None:
        """A query named `canary` is empty at every consistent cut."""
        query = {"tenant": tenant, "name": name, "text": f".decl answer({columns})\n.output answer\n{rules}\n"}
        self.queries.append({**query, "always_empty": True} if name == "canary" else query)

    def arrivals(self, rate: float) -> Iterator[int]:
        """Poisson arrivals through the run, in milliseconds. The rate is that of scale 1."""
        now = 0.0
        while (now := now + self.rng.expovariate(rate * self.args.scale)) < self.args.seconds:
            yield int(now * 1000)

    def edit(self, at_ms: int, source: str, record: int, delete: Rows, insert: Rows) -> None:
        """Edits of one record keep their order."""
        self.run[source].append({"at_ms": at_ms, "lane": record % LANES, "delete": delete, "insert": insert})

    def storm(self, source: str, delete: Rows, insert: Rows) -> None:
        """It comes after a quarter of the run, and is undone after five eighths."""
        for fraction, mark, gone, new in [(0.25, "storm", delete, insert), (0.625, "restore", insert, delete)]:
            if self.args.storm:
                when = {"at_ms": int(self.args.seconds * fraction * 1000), "lane": STORM_LANE, "mark": mark}
                self.run[source].append({**when, "delete": gone, "insert": new})

    def write(self, rules: Path) -> None:
        out = self.args.out
        shutil.copytree(rules, out / "rules", dirs_exist_ok=True, copy_function=shutil.copyfile)
        (out / "network.toml").write_text("\n\n".join(self.network) + "\n")
        write_lines(out / "queries.jsonl", self.queries)
        for source, facts in self.facts.items():
            write_lines(out / "load" / f"{source}.jsonl", loads(facts))
            write_lines(out / "run" / f"{source}.jsonl", sorted(self.run[source], key=lambda it: it["at_ms"]))


def loads(facts: Iterable[tuple[str, Row]]) -> Iterator[dict[str, Rows]]:
    rest = iter(facts)
    while some := list(itertools.islice(rest, ROWS_PER_LOAD)):
        rows: Rows = defaultdict(list)
        for relation, row in some:
            rows[relation].append(row)
        yield {"insert": rows}


def write_lines(path: Path, lines: Iterable[object]) -> None:
    path.parent.mkdir(exist_ok=True)
    with open(path, "w") as out:
        out.writelines(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
