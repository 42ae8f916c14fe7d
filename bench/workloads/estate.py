#!/usr/bin/env python3
"""Writes the whole estate of Tessellate Networks, in the format of README.md: many stored facts, many live queries.

Scale 1 is 61 sources, 342 programs six deep, 20,000 tenants, 40 million facts, 200,000 queries and 5,000 fact changes
a second. A smaller scale keeps the shape with fewer areas; a larger one keeps the graph and fills it more. The storm is
one advisory against a library that every image has.
"""

import argparse
import itertools
import json
import math
import os
import shutil
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

from estate_holdings import (
    TLS_BUILDS_FLAWED,
    TLS_LIBRARIES,
    WEAKNESSES,
    Catalog,
    Department,
    Fact,
    Project,
    by_relation,
    new_name,
)
from estate_queries import RULES, Samples, queries

Planned = tuple[Any, ...]  # a class of holding, and its arguments

TENANTS, PROJECTS = 20_000, 100_000  # at scale 1
EDITS_PER_FACT_SECOND = 5000 / 40e6 / 3.07  # an edit is 3.07 changes on average
NAMED_IN_QUERIES = {"project", "machine", "image", "network", "secgroup", "user", "team"}
LANES, ROWS_PER_LOAD, PROJECTS_PER_DEPARTMENT = 4, 2000, 8

# Program -> the relations that it reads, under the same names. "@" is the program's own region or area.
PER_REGION = {
    "inventory": "@.project @.machine @.placed @.boots @.label @.disk @.mounted @.encrypted",
    "reach": "@.project @.network @.gateway @.peering @.secgroup @.allow",
    "scanning": "@.installed bulletins_world.bulletin",
    "exposure": "inventory_@.host reach_@.online reach_@.reached @.subnet @.interface @.attached @.guarded",
    "findings": "inventory_@.host scanning_@.flaw @.waiver",
    "triage": "findings_@.finding exposure_@.exposed",
}
PER_AREA = {
    "teams": "@_dir.team @_dir.nested @_dir.grant",
    "access": "@_dir.user @_dir.suspended @_dir.member @_dir.permits teams_@.holds",
    "posture": "inventory_@_*.census triage_@_*.backlog triage_@_*.urgent access_@.admin",
    "crosscheck": "inventory_@_*.torn triage_@_*.split triage_@_*.urgent exposure_@_*.exposed",
}
WORLD = {
    "bulletins": "catalog.advisory catalog.affects catalog.disputed",
    "totals": "posture_*.posture crosscheck_*.glitch",
}
# View -> the programs that offer a relation of that name.
VIEWS = {
    "host": "inventory",
    "bare": "inventory",
    "peered": "reach",
    "talks": "reach",
    "within": "teams",
    "admin": "access",
    "exposed": "exposure",
    "finding": "findings",
    "urgent": "triage",
    "posture": "posture",
    "totals": "totals",
    "alarm": "totals",
}


class Geography:
    """Areas of five regions and a directory, and the one catalog of advisories."""

    def __init__(self, scale: float) -> None:
        self.areas = [f"a{a}" for a in range(min(10, max(2, round(10 * math.sqrt(scale)))))]
        self.directory_of = {f"{area}_r{r}": f"{area}_dir" for area in self.areas for r in range(5)}
        self.regions = list(self.directory_of)

    def network(self) -> Iterator[str]:
        for schema, sources in [
            ("catalog", ["catalog"]),
            ("directory", dict.fromkeys(self.directory_of.values())),
            ("region", self.regions),
        ]:
            yield from (f'\n[sources.{source}]\nschema = "rules/{schema}.dl"' for source in sources)
        for places, programs in [(self.regions, PER_REGION), (self.areas, PER_AREA), (["world"], WORLD)]:
            for place, (kind, inputs) in itertools.product(places, programs.items()):
                yield f'\n[programs.{kind}_{place}]\nrules = "rules/{kind}.dl"'
                yield from (f'inputs.{name.split(".")[1]} = ["{name}"]' for name in inputs.replace("@", place).split())
        for name, producer in VIEWS.items():
            yield f'\n[views.{name}]\nfrom = ["{producer}_*.{name}"]\ntenant_column = "tenant"'
        yield '\n[views.advisory]\nfrom = ["catalog.advisory"]\npublic = true'


def line(fields: object) -> str:
    return json.dumps(fields, separators=(",", ":"), check_circular=False) + "\n"


def storm(scale: float, seconds: float) -> Iterator[dict[str, Any]]:
    """The advisory comes after a quarter of the run and goes after five eighths. It stops growing at scale 1."""
    name, builds = "TSA-libtls-0001", range(max(1, round(TLS_BUILDS_FLAWED / max(1, scale))))
    rows = {
        "advisory": [(name, WEAKNESSES[0], 98)],
        "affects": [(name, f"{library}:3.0.{b}", f"{library}:3.1.0") for library in TLS_LIBRARIES for b in builds],
    }
    for fraction, op, mark in [(0.25, "insert", "storm"), (0.625, "delete", "restore")]:
        yield {"at_ms": int(seconds * fraction * 1000), "lane": 9999, "mark": mark, op: rows}


def plan(rng: Random, geography: Geography, scale: float) -> tuple[dict[str, list[str]], dict[str, list[Planned]]]:
    """Returns each tenant's projects, and each source's holdings as (class, *arguments).

    Sizes follow Zipf's law. A small tenant keeps to one region, and a large one spreads over all."""
    count, regions = max(4, round(TENANTS * scale)), geography.regions
    shares = list(itertools.accumulate((1 / (rank + 1) for rank in range(count)), initial=0))
    further = [round(share / shares[-1] * count * (PROJECTS / TENANTS - 1)) for share in shares]
    tenants: dict[str, list[str]] = {}
    holdings: dict[str, list[Planned]] = {source: [] for source in [*regions, *geography.directory_of.values()]}
    for rank in range(count):
        tenant, home, by_directory = f"tenant-{rank:06}", rng.randrange(len(regions)), defaultdict(list)
        size = 1 + further[rank + 1] - further[rank]
        tenants[tenant] = [new_name(rng, "project-", 16) for _ in range(size)]
        for project in tenants[tenant]:
            region = regions[(home + rng.randrange(1 + size // 4)) % len(regions)]
            holdings[region].append((Project, tenant, project))
            by_directory[geography.directory_of[region]].append(project)
        for directory, near in by_directory.items():
            starts = range(0, len(near), PROJECTS_PER_DEPARTMENT)
            holdings[directory] += ((Department, tenant, near[i : i + PROJECTS_PER_DEPARTMENT]) for i in starts)
    return tenants, holdings | {"catalog": [(Catalog,)]}


def write_source(args: argparse.Namespace, source: str, holdings: list[Planned]) -> Samples:
    """Writes one source's load and traffic, and returns for each project some names that its queries may use.

    A holding is loaded in one transaction, or the canaries would see it half made. Its edits are Poisson arrivals."""
    pending: list[Fact] = []
    samples: Samples = {}
    run = list(storm(args.scale, args.seconds)) if args.storm and source == "catalog" else []
    with (
        open(args.out / "load" / f"{source}.jsonl", "w") as load,
        open(args.out / "owners" / f"{source}.jsonl", "w") as owners,
    ):
        for number, (make, *details) in enumerate(holdings, 1):
            holding, now = make(Random(f"{args.seed}/{source}/{number}"), *details), 0.0
            pending += (facts := holding.present())
            if len(pending) >= ROWS_PER_LOAD or number == len(holdings):
                load.write(line({"insert": by_relation(pending)}))
                pending = []
            for project in holding.projects:
                samples[project] = {kind: holding.pick(kind) for kind in holding.names if kind in NAMED_IN_QUERIES}
            names = {fact[1] for fact in facts}
            while (now := now + holding.rng.expovariate(len(facts) * EDITS_PER_FACT_SECOND)) < args.seconds:
                if changes := holding.edit():
                    run.append({"at_ms": int(now * 1000), "lane": number % LANES, **changes})
                    names |= {row[0] for rows in changes.get("insert", {}).values() for row in rows}
            if holding.tenant:
                owners.write(line({"tenant": holding.tenant, "facts": len(facts), "names": sorted(names)}))
    run.sort(key=lambda transaction: transaction["at_ms"])
    (args.out / "run" / f"{source}.jsonl").write_text("".join(map(line, run)))
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seconds", type=float, default=60.0)
    parser.add_argument("--storm", action="store_true", help="publish and withdraw an advisory for most tenants")
    args = parser.parse_args()

    rng, geography = Random(args.seed), Geography(args.scale)
    tenants, holdings = plan(rng, geography, args.scale)

    shutil.copytree(
        RULES,
        args.out / "rules",
        dirs_exist_ok=True,
        copy_function=shutil.copyfile,
        ignore=shutil.ignore_patterns("queries"),
    )
    (args.out / "network.toml").write_text("\n".join(geography.network()).lstrip() + "\n")
    for folder in ("load", "run", "owners"):
        (args.out / folder).mkdir(exist_ok=True)
    samples: Samples = defaultdict(dict)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for found in pool.map(write_source, itertools.repeat(args), holdings, holdings.values()):
            for project, names in found.items():
                samples[project] |= names
    with open(args.out / "queries.jsonl", "w") as out:
        out.writelines(map(line, queries(rng, tenants, samples, args.scale, args.seconds)))


if __name__ == "__main__":
    main()
