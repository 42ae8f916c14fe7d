#!/usr/bin/env python3
# mypy: allow-untyped-defs, allow-untyped-calls
"""Writes the second workload, a watch on software supply chains, in the format of bench/workloads/README.md.

Package indexes publish packages and advisories, and sites report on the services that ship them. It has the reference
workload's size at scale 1 (60 sources, 400 programs, 200,000 packages, services and pods, 30,000 queries), and differs
from it wherever it can: 40,000 one-row transactions a second on 5,000 lanes, bursts of twice that, one site with a
quarter of the traffic, 20,000 streams, non-linear recursion, public views that most tenants read, views straight from
sources, queries of the operator, queries that come and go, and a storm that reaches nearly every tenant.
"""

import argparse
import itertools
import json
import math
import random
import shutil
from collections import defaultdict, deque
from pathlib import Path
from typing import Any

RULES = Path(__file__).with_name("provenance_rules")
RATE, LANES, INDEX_SHARE, HOT_SHARE = 40_000, 5000, 0.005, 0.25
BURST_EVERY, BURST_SECONDS = 10, 1
PASSING_PER_SECOND = 20  # queries that are registered during the run
UNDONE_AFTER = 3  # a lane keeps this many rows flipped, so the data neither grows nor drains

# Program -> input -> the producer of that relation. "source" is the log of the index or site itself.
OF_INDEX = {
    "closure": {"depends": "source"},
    "taint": {"package": "source", "needs": "closure", "advisory": "source", "withdrawn": "source"},
    "licensing": {"package": "source", "needs": "closure"},
    "triage": {"needs": "closure", "flaw": "taint"},
}
OF_SITE = {
    "mesh": {"service": "source", "calls": "source"},
    "health": {"service": "source", "pod": "source", "ready": "source", "symptom": "source"},
    "bill": {"ships": "source", "risk": "taint", "muted": "source"},
    "impact": {"relies": "mesh", "serving": "health", "ailing": "health"},
    "threat": {"listens": "source", "relies": "mesh", "vulnerable": "bill"},
    "verdict": {"reachable": "threat", "degraded": "impact"},
}
OF_AREA = {
    "scoring": {"verdict": "verdict"},
    "compliance": {"ships": "source", "listens": "source", "copyleft": "licensing"},
    "crosscheck": {
        "verdict": "verdict",
        "reachable": "threat",
        "degraded": "impact",
        "listens": "source",
        "muted": "source",
    },
}
AREA_VIEWS = {
    "service": "source",
    "ships": "source",
    "relies": "mesh",
    "serving": "health",
    "vulnerable": "bill",
    "degraded": "impact",
    "reachable": "threat",
    "verdict": "verdict",
    "obliged": "compliance",
}
WORLD_VIEWS = {
    "listens": ("a*.listens", 'tenant_column = "tenant"'),
    "score": ("scoring_*.score", 'tenant_column = "tenant"'),
    "glitch": ("crosscheck_*.glitch", 'tenant_column = "tenant"'),
    "risk": ("taint_*.risk", "public = true"),
    "advisory": ("index*.advisory", "public = true"),
    "spread": ("triage_*.spread", "# the operator's alone"),
}


class World:
    """Indexes, and areas of a few sites. The services of an area ship the packages of one index."""

    def __init__(self, scale):
        shrunk = min(1, math.sqrt(scale))
        self.indexes = [f"index{i}" for i in range(max(1, round(4 * shrunk)))]
        areas = [f"a{i:02}" for i in range(max(2, round(16 * shrunk)))]
        self.sites = [f"{areas[i % len(areas)]}_s{i:02}" for i in range(max(4, round(56 * shrunk)))]
        self.index_of = dict(zip(areas, itertools.cycle(self.indexes)))

    def relation(self, producer, place, name):
        area = place.split("_")[0]
        if producer in OF_INDEX:
            place = self.index_of.get(area, place)
        elif place in self.index_of and producer not in OF_AREA:
            place += "_*"
        return f"{place}.{name}" if producer == "source" else f"{producer}_{place}.{name}"

    def network(self):
        for schema, places in [("index", self.indexes), ("site", self.sites)]:
            yield from (f'\n[sources.{place}]\nschema = "rules/{schema}.dl"' for place in places)
        for kinds, places in [(OF_INDEX, self.indexes), (OF_SITE, self.sites), (OF_AREA, list(self.index_of))]:
            for place, (kind, inputs) in itertools.product(places, kinds.items()):
                yield f'\n[programs.{kind}_{place}]\nrules = "rules/{kind}.dl"'
                yield from (f'inputs.{name} = ["{self.relation(by, place, name)}"]' for name, by in inputs.items())
        for area, (name, by) in itertools.product(self.index_of, AREA_VIEWS.items()):
            yield f'\n[views.{name}_{area}]\nfrom = ["{self.relation(by, area, name)}"]\ntenant_column = "tenant"'
        yield from (f'\n[views.{name}]\nfrom = ["{parts}"]\n{access}' for name, (parts, access) in WORLD_VIEWS.items())


class Source:
    """The facts that a source loads, and the rows that its traffic may flip, each a relation's name and its values."""

    def __init__(self, name):
        self.flippable: dict[Any, dict[Any, Any]]
        self.name, self.facts, self.flippable = name, {}, defaultdict(dict)

    def add(self, *row, flips=False):
        self.facts[row] = None
        if flips:
            self.allow(*row)

    def allow(self, *row):
        self.flippable[row[0]][row] = None


class Index(Source):
    """Packages in four layers, each depending on the one below. Most come down to one core library."""

    WEIGHTS = {"depends": 6, "advisory": 3, "withdrawn": 1}

    def __init__(self, rng, name, size):
        super().__init__(name)
        self.core = f"{name}/core"
        layers = [
            [f"{name}/p{depth}-{i:x}" for i in range(max(2, round(size * share)))]
            for depth, share in enumerate([0.02, 0.08, 0.3, 0.6])
        ]
        self.add("package", self.core, "mit")
        for pkg in layers[0][::2]:
            self.add("depends", pkg, self.core)
        for pkg in itertools.chain(*layers):
            self.add("package", pkg, "gpl" if rng.random() < 0.01 else rng.choice(["mit", "bsd", "apache"]))
            if rng.random() < 0.02:
                self.add("advisory", f"adv-{pkg}", pkg, rng.randint(1, 9))
        for below, layer in itertools.pairwise(layers):
            for pkg in layer:
                for dep in rng.sample(below, rng.randint(1, 2)):
                    self.add("depends", pkg, dep, flips=layer is layers[-1])
        self.shipped = layers[2] + layers[3]
        for pkg in self.shipped:
            self.allow("advisory", f"new-{pkg}", pkg, rng.randint(1, 9))
            self.allow("withdrawn", f"adv-{pkg}")
        self.popularity = list(itertools.accumulate(1 / (rank + 50) for rank in range(len(self.shipped))))

    def pick(self, rng, count):
        return rng.choices(self.shipped, cum_weights=self.popularity, k=count)


class Site(Source):
    WEIGHTS = {"symptom": 56, "ready": 30, "ships": 8, "calls": 4, "listens": 1, "muted": 1}


class Stack:
    """Some services of one tenant at one site: the first listens, and each is called by an earlier one."""

    def __init__(self, rng, tenant, site, index):
        self.tenant, self.area, self.packages, self.size = tenant, site.name.split("_")[0], [], 0
        self.services = [f"svc-{rng.getrandbits(40):010x}" for _ in range(rng.choice([3, 4, 4, 5, 6, 8]))]
        site.add("listens", tenant, self.services[0], 443)
        for tier, svc in enumerate(self.services):
            site.add("service", tenant, svc, tier)
            if tier:
                site.add("calls", rng.choice(self.services[max(0, tier - 2) : tier]), svc, flips=True)
            site.allow("calls", svc, rng.choice(self.services))
            site.allow("listens", tenant, svc, rng.choice([22, 8080, 9090]))
            site.allow("muted", svc)
            spare, *shipped = index.pick(rng, 5)
            site.allow("ships", tenant, svc, spare)
            for pkg in shipped:
                site.add("ships", tenant, svc, pkg, flips=True)
            self.packages += shipped
            self.run(rng, site, svc)

    def run(self, rng, site, svc):
        pods = [f"{svc}.{i}" for i in range(rng.randint(1, 5))]
        for pod in pods:
            site.add("pod", pod, svc)
            site.add("ready", pod, flips=True)
            site.allow("symptom", pod, rng.choice(["slow", "oom", "errors"]), rng.randint(1, 9))
        self.size += 1 + len(pods)


def build_stacks(rng, world, sites, indexes, entities, tenants):
    """Tenants are uneven, and each keeps to one area. The first site is six times as large as another."""
    homes = rng.choices(world.sites, [6] + [1] * (len(world.sites) - 1), k=tenants)
    sizes = list(itertools.accumulate(1 / (rank + 10) for rank in range(tenants)))
    stacks: dict[Any, list[Any]] = defaultdict(list)
    for i in itertools.count():
        if entities <= 0:
            return stacks
        t = i if i < tenants else rng.choices(range(tenants), cum_weights=sizes)[0]
        area = homes[t].split("_")[0]
        site = homes[t] if rng.random() < 0.7 else rng.choice([site for site in world.sites if site.startswith(area)])
        stack = Stack(rng, f"t{t:05}", sites[site], indexes[world.index_of[area]])
        stacks[stack.tenant].append(stack)
        entities -= stack.size


def query_text(columns, *rules):
    return "\n".join([f".decl answer({columns})", ".output answer", *rules]) + "\n"


def canary(rng, a):
    """Empty at every consistent cut: it compares views of different depth, the public one among them."""
    return query_text(
        "svc: symbol",
        *rng.sample(
            [
                "answer(s) :- glitch(_, s).",
                f"answer(s) :- vulnerable_{a}(_, s, p, n), !risk(p, n).",
                f"answer(s) :- vulnerable_{a}(_, s, p, _), !ships_{a}(_, s, p).",
                f'answer(s) :- verdict_{a}(_, s, "isolate"), !degraded_{a}(_, s, _).',
                f"answer(d) :- reachable_{a}(_, d, _, _), !listens(_, d, _).",
            ],
            2,
        ),
    )


def risk_query(rng, a):
    """What most tenants ask first: their own packages, looked up in the public view."""
    return query_text(
        "svc: symbol, pkg: symbol, severity: number",
        f"answer(s, p, n) :- ships_{a}(_, s, p), risk(p, n), n >= {rng.randint(4, 9)}.",
    )


def stock_query(rng, stack):
    a, svc, pkg = stack.area, rng.choice(stack.services), rng.choice(stack.packages)
    return query_text(
        *rng.choice(
            [
                ("severity: number", f'answer(n) :- risk("{pkg}", n).'),
                ("id: symbol, pkg: symbol", f'answer(id, p) :- ships_{a}(_, "{svc}", p), advisory(id, p, _).'),
                ("worst: number", f'answer(w) :- w = max n : {{ ships_{a}(_, "{svc}", p), risk(p, n) }}.'),
                ("action: symbol, services: number", f"answer(x, n) :- score(_, x, n), n >= {rng.randint(1, 3)}."),
                ("cause: symbol", f'answer(c) :- degraded_{a}(_, "{svc}", c).'),
                ("pods: number", f'answer(n) :- serving_{a}(_, "{svc}", n).'),
                (
                    "svc: symbol, port: number",
                    f"answer(s, p) :- listens(_, s, p), p != 443, p < {rng.choice([1024, 9000, 65536])}.",
                ),
                ("svc: symbol, pkg: symbol", f"answer(s, p) :- obliged_{a}(_, s, p)."),
                ("door: symbol, pkg: symbol", f'answer(d, p) :- reachable_{a}(_, d, "{svc}", p).'),
                ("svc: symbol", f'answer(s) :- relies_{a}(_, "{svc}", s), relies_{a}(_, s, "{svc}").'),
            ]
        )
    )


def own_query(rng, stack):
    """Rules that a tenant wrote itself: a set of services, narrowed and widened a few times."""
    a, svc = stack.area, rng.choice(stack.services)

    def test():
        return rng.choice(
            [
                f'verdict_{a}(_, s, "{rng.choice(["patch", "isolate", "repair"])}")',
                f"!degraded_{a}(_, s, _)",
                f"serving_{a}(_, s, k), k {rng.choice('<>')} {rng.randint(1, 3)}",
                f"!vulnerable_{a}(_, s, _, _)",
                f"ships_{a}(_, s, p), risk(p, r), r > {rng.randint(0, 8)}",
                f"service_{a}(_, s, t), t % 2 = 0",
            ]
        )

    def step(this, last):
        return rng.choice(
            [
                [f"{this}(s) :- {last}(s), {test()}."],
                [f"{this}(s) :- {last}(s), ({test()} ; {test()})."],
                [f"{this}(s) :- {last}(s).", f"{this}(s) :- {last}(c), relies_{a}(_, s, c)."],
                [
                    f"{this}(s) :- {last}(s), n = count : {{ relies_{a}(_, s, _) }}, "
                    f"n {rng.choice('<>')} {rng.randint(1, 3)}."
                ],
                [
                    f".decl {this}_kin(a: symbol, b: symbol)",
                    f"{this}_kin(s, c) :- {last}(s), relies_{a}(_, s, c).",
                    f"{this}_kin(c, s) :- {this}_kin(s, c).",
                    f"{this}_kin(x, z) :- {this}_kin(x, y), {this}_kin(y, z).",
                    f"{this}(s) :- {this}_kin(s, _).",
                ],
            ]
        )

    steps = rng.randint(1, 3)
    rules = [f".decl set{i}(svc: symbol)" for i in range(steps + 1)]
    rules.append(
        rng.choice(
            [
                f'set0(s) :- relies_{a}(_, "{stack.services[0]}", s).',
                f'set0(s) :- relies_{a}(_, s, "{svc}").',
                f'set0(s) :- ships_{a}(_, s, "{rng.choice(stack.packages)}").',
            ]
        )
    )
    for i in range(steps):
        rules += step(f"set{i + 1}", f"set{i}")
    return query_text(
        *rng.choice(
            [
                ("svc: symbol", *rules, f"answer(s) :- set{steps}(s)."),
                ("pods: number", *rules, f"answer(n) :- n = sum k : {{ set{steps}(s), serving_{a}(_, s, k) }}."),
            ]
        )
    )


def chosen_query(rng, stack):
    return rng.choice([stock_query, own_query])(rng, stack)


def tenants_queries(rng, stacks, total):
    chosen = defaultdict(list)
    for stack in rng.choices(list(itertools.chain(*stacks.values())), k=max(0, total - 2 * len(stacks))):
        chosen[stack.tenant].append(chosen_query(rng, stack))
    for tenant, (first, *_) in stacks.items():
        own = [
            {"name": "risks", "text": risk_query(rng, first.area) if rng.random() < 0.8 else chosen_query(rng, first)},
            {"name": "canary", "always_empty": True, "text": canary(rng, first.area)},
            *({"name": f"q{i}", "text": text} for i, text in enumerate(chosen[tenant])),
        ]
        yield from ({"tenant": tenant, "watch": f"w{i * 2 // 3}", **query} for i, query in enumerate(own))


def operators_queries(world):
    """They have no tenant, and see every tenant's rows."""
    yield {"name": "canary", "always_empty": True, "text": query_text("svc: symbol", "answer(s) :- glitch(_, s).")}
    yield {
        "name": "widest",
        "text": query_text("pkg: symbol, n: number", "answer(p, n) :- spread(p, s, n), s >= 7, n >= 5."),
    }
    yield {
        "name": "totals",
        "watch": "totals",
        "text": query_text(
            "action: symbol, services: number",
            "answer(x, total) :- score(_, x, _), total = sum n : { score(_, x, n) }.",
        ),
    }
    for a in world.index_of:
        yield {
            "name": f"isolated_{a}",
            "watch": a,
            "text": query_text("tenant: symbol, svc: symbol", f'answer(t, s) :- verdict_{a}(t, s, "isolate").'),
        }


def passing_queries(rng, stacks, count, seconds):
    """Registered during the run; most are deleted before it ends."""
    for i, stack in enumerate(rng.choices(list(itertools.chain(*stacks.values())), k=count)):
        at_ms = rng.randrange(int(seconds * 900))
        until_ms = at_ms + rng.randint(2000, 10_000)
        yield {
            "tenant": stack.tenant,
            "name": f"passing{i}",
            "text": chosen_query(rng, stack),
            "at_ms": at_ms,
            **({"until_ms": until_ms} if until_ms < seconds * 1000 else {}),
        }


def line(changes, **fields):
    for op, (relation, *row) in changes:
        fields.setdefault(op, {}).setdefault(relation, []).append(row)
    return json.dumps(fields, separators=(",", ":")) + "\n"


def traffic(rng, source, rate, lanes, seconds):
    """Yields (at_ms, line): Poisson arrivals. Each row belongs to one lane, so every transaction changes something."""
    rows = {relation: list(rows) for relation, rows in source.flippable.items()}
    relations, weights = list(rows), list(itertools.accumulate(source.WEIGHTS[relation] for relation in rows))
    flipped: list[deque[Any]]
    flipped, now = [deque() for _ in range(lanes)], 0.0
    while (
        rows
        and (now := now + rng.expovariate(rate * (1 + (now % BURST_EVERY >= BURST_EVERY - BURST_SECONDS)))) < seconds
    ):
        candidates = rows[rng.choices(relations, cum_weights=weights)[0]]
        number = rng.randrange(len(candidates))
        row, lane = candidates[number], number % lanes
        if row in flipped[lane]:
            flipped[lane].remove(row)
        elif len(flipped[lane]) >= UNDONE_AFTER:
            row = flipped[lane].popleft()
        else:
            flipped[lane].append(row)
        op, at_ms = "insert" if (row in source.facts) != (row in flipped[lane]) else "delete", int(now * 1000)
        yield at_ms, line([(op, row)], at_ms=at_ms, lane=lane)


def storm(index, seconds):
    """The core library gets the worst of advisories after a quarter of the run, and loses it after five eighths."""
    for fraction, op, mark in [(0.25, "insert", "storm"), (0.625, "delete", "restore")]:
        at_ms = int(seconds * fraction * 1000)
        yield at_ms, line([(op, ("advisory", "adv-core", index.core, 10))], at_ms=at_ms, lane=9999, mark=mark)


def write_source(out, source, timed):
    facts = [("insert", row) for row in source.facts]
    (out / "load" / f"{source.name}.jsonl").write_text(
        "".join(line(facts[i : i + 2000]) for i in range(0, len(facts), 2000))
    )
    (out / "run" / f"{source.name}.jsonl").write_text(
        "".join(text for _, text in sorted(timed, key=lambda pair: pair[0]))
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seconds", type=float, default=60.0)
    parser.add_argument(
        "--storm", action="store_true", help="publish and retract an advisory against what most packages need"
    )
    args = parser.parse_args()

    rng, world, scale = random.Random(args.seed), World(args.scale), args.scale
    indexes = {name: Index(rng, name, 40_000 * scale / len(world.indexes)) for name in world.indexes}
    sites = {name: Site(name) for name in world.sites}
    stacks = build_stacks(rng, world, sites, indexes, 160_000 * scale, max(4, round(5000 * scale)))

    shutil.copytree(RULES, args.out / "rules", dirs_exist_ok=True, copy_function=shutil.copyfile)
    (args.out / "network.toml").write_text("\n".join(world.network()).lstrip() + "\n")
    queries = [
        *tenants_queries(rng, stacks, round(30_000 * scale)),
        *operators_queries(world),
        *passing_queries(rng, stacks, math.ceil(PASSING_PER_SECOND * scale * args.seconds), args.seconds),
    ]
    (args.out / "queries.jsonl").write_text("".join(json.dumps(query) + "\n" for query in queries))

    shares = dict.fromkeys(sites, (1 - HOT_SHARE - INDEX_SHARE) / (len(sites) - 1)) | {world.sites[0]: HOT_SHARE}
    shares |= dict.fromkeys(indexes, INDEX_SHARE / len(indexes))
    for folder in ("load", "run"):
        (args.out / folder).mkdir(exist_ok=True)
    for name, source in (indexes | sites).items():
        timed = [
            *traffic(rng, source, RATE * scale * shares[name], math.ceil(LANES * scale * shares[name]), args.seconds)
        ]
        if args.storm and name in indexes:
            timed += storm(source, args.seconds)
        write_source(args.out, source, timed)


if __name__ == "__main__":
    main()
