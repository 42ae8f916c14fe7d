"""The queries of the workload `estate`: keyed, ranged, of shapes of their own, and visiting."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random
from string import Template
from typing import Any

from estate_holdings import AGE, EPOCH, STAGES, WEAKNESSES

Shape = tuple[str, Template]
Samples = dict[str, dict[str, str]]  # project -> kind of resource -> the name of one

RULES = Path(__file__).with_name("estate_rules")
QUERIES, VISITS_PER_SECOND = 200_000, 250  # at scale 1
OWN_SHARE, RANGED_SHARE = 0.205, 0.2  # of the queries that are no canaries; of those that are not own either
TENANTS_PER_CANARY, QUERIES_PER_WATCH = 4, 100
RUSH_START, RUSH_END = 0.85, 0.9  # parts of the run, between which five times as many queries come

# The parts of the queries that tenants write themselves. A step makes the set of machines NEW from the set OLD.
STARTS = [
    'NEW(v) :- host(_, v, "$project", _, _, _, _).',
    'NEW(v) :- host(_, v, _, "$image", _, _, _).',
    'NEW(v) :- finding(_, v, "$project", _, _, _, _, _, _).',
    'NEW(v) :- admin(_, "$user", p), host(_, v, p, _, _, _, _).',
    'NEW(v) :- host(_, "$machine", _, i, _, _, _), host(_, v, _, i, _, _, _).',
    'NEW(v) :- host(_, v, "$project", _, _, _, _), !within(_, _, "$team").',
]
TESTS = [
    "!urgent(_, v, _, _)",
    "exposed(_, v, _, _, _)",
    "!exposed(_, v, _, _, $port)",
    "bare(_, _, v, _)",
    "!bare(_, _, v, _)",
    'host(_, v, _, _, _, g, _), g != "$stage"',
    "host(_, v, _, _, _, _, at), at < $until",
    "finding(_, v, _, _, _, _, _, _, s), s >= $severity",
    '!finding(_, v, _, _, _, _, "$weakness", _, _)',
    "host(_, v, p, _, _, _, _), posture(_, p, _, _, _, _, a), a >= $few",
]
STEPS = [
    *["NEW(v) :- OLD(v), {0}."] * 4,
    *["NEW(v) :- OLD(v), ({0} ; {1})."] * 2,
    "NEW(w) :- OLD(v), host(_, v, _, i, _, _, _), host(_, w, _, i, _, _, _).",
    "NEW(w) :- OLD(v), host(_, v, p, _, _, g, _), host(_, w, p, _, _, g, _).",
    "NEW(v) :- OLD(v).\nNEW(v) :- NEW(w), exposed(_, w, _, i, _), host(_, v, _, i, _, _, _), {0}.",
    "NEW(v) :- OLD(v), n = count : {{ finding(_, v, _, _, _, _, _, _, _) }}, n < $few.",
    "NEW(v) :- OLD(v), n = sum x : {{ bare(_, _, v, x) }}, n < $gib.",
]
ENDS = [
    ".decl answer(vm: symbol)\nanswer(v) :- OLD(v).",
    ".decl answer(vm: symbol, rack: symbol)\nanswer(v, r) :- OLD(v), host(_, v, _, _, r, _, _).",
    ".decl answer(vm: symbol, fix: symbol)\nanswer(v, fix) :- OLD(v), finding(_, v, _, _, _, _, _, fix, _).",
    ".decl answer(machines: number)\nanswer(n) :- n = count : { OLD(_) }.",
    ".decl answer(oldest: number)\nanswer(n) :- n = min at : { OLD(v), host(_, v, _, _, _, _, at) }.",
]


def own_shapes(rng: Random) -> Iterator[Shape]:
    """Yields (name, template) without end: a set of machines, narrowed and widened a few times. No two are alike."""
    seen = set()
    while True:
        steps = [step.format(*rng.sample(TESTS, 2)) for step in rng.sample(STEPS, rng.randint(1, 3))]
        parts = [*(f".decl NEW(vm: symbol)\n{step}" for step in [rng.choice(STARTS), *steps]), rng.choice(ENDS)]
        text = "\n".join(part.replace("NEW", f"set{i}").replace("OLD", f"set{i - 1}") for i, part in enumerate(parts))
        if text not in seen:
            seen.add(text)
            yield "own", Template(text + "\n.output answer\n")


def read_shapes(file: str) -> list[Shape]:
    """Queries with blanks for constants, a paragraph each, headed `// name: purpose`."""
    paragraphs = (RULES / "queries" / file).read_text().strip().split("\n\n")
    return [(text.removeprefix("// ").partition(":")[0], Template(text + "\n.output answer\n")) for text in paragraphs]


def constants(rng: Random, projects: int) -> dict[str, object]:
    """A tenant of many projects sets higher thresholds and narrower ranges, so that its answers stay readable."""
    period = int(AGE * rng.uniform(0.2, 1) / projects)
    since = EPOCH + rng.randrange(AGE - period)
    return {
        "since": since,
        "until": since + period,
        "gib": int(rng.uniform(10, 40) * projects ** (2 / 3)),
        "findings": int(rng.uniform(2, 20) * projects**0.45),
        "severity": rng.randrange(10, 90),
        "few": rng.randint(1, 4),
        "port": rng.choice([22, 443, 5432, 8080]),
        "stage": rng.choice(STAGES),
        "weakness": rng.choice(WEAKNESSES),
    }


def visits(rng: Random, rate: float, seconds: float) -> Iterator[dict[str, Any]]:
    """Yields the times of queries that stay for 2 to 8 s. Some are there at the start, and some at the end."""
    now = -8.0
    while (now := now + rng.expovariate(rate * (5 if RUSH_START <= now / seconds < RUSH_END else 1))) < seconds:
        if (end := now + rng.uniform(2, 8)) > 0:
            yield {key: math.ceil(at * 1000) for key, at in [("at_ms", now), ("until_ms", end)] if 0 < at < seconds}


def queries(
    rng: Random, tenants: dict[str, list[str]], samples: Samples, scale: float, seconds: float
) -> Iterator[dict[str, object]]:
    """Every tenant has a query. Larger ones have more, though not in proportion."""
    (canary,), keyed, ranged = map(read_shapes, ["canary.dl", "keyed.dl", "ranged.dl"])
    names, own = list(tenants), own_shapes(rng)
    counts: Counter[str] = Counter()
    turns: dict[str, int] = {}
    weights = list(itertools.accumulate((rank + 1) ** -0.6 for rank in range(len(names))))

    def choose(project: str) -> Shape:
        if rng.random() < OWN_SHARE:
            return next(own)
        if rng.random() < RANGED_SHARE:
            return rng.choice(ranged)
        turns[project] = turns.get(project, rng.randrange(len(keyed))) + 1  # in turn, so that few are asked twice
        return keyed[turns[project] % len(keyed)]

    def query(tenant: str, shape: Shape | None = None, **fields: object) -> dict[str, object]:
        project, number = rng.choice(tenants[tenant]), counts[tenant]
        name, template = shape or choose(project)
        counts[tenant] += 1
        text = template.substitute(samples[project] | constants(rng, len(tenants[tenant])))
        watch = f"w{number // QUERIES_PER_WATCH}"
        return {"tenant": tenant, "watch": watch, "name": f"{name}-{number}", "text": text, **fields}

    yield from (query(tenant, canary, always_empty=True) for tenant in names[::TENANTS_PER_CANARY])
    yield from map(query, names)
    yield from map(query, rng.choices(names, cum_weights=weights, k=round(QUERIES * scale) - counts.total()))
    for times in visits(rng, VISITS_PER_SECOND * scale, seconds):
        yield query(rng.choices(names, cum_weights=weights)[0], **times)
