"""Chooses the tenants that the oracle judges, where a workload is too large for all and says whose each fact is."""

import random
from collections import Counter, defaultdict
from itertools import chain, zip_longest
from typing import NamedTuple

from .parallel import fork_map
from .workload import Workload


class Sample(NamedTuple):
    tenants: frozenset[str]
    facts: int  # that these own
    all_facts: int  # that any tenant owns
    largest: int  # the facts of the largest of these


def draw(workload: Workload, most_facts: int, seed: int, jobs: int) -> Sample | None:
    """Tenants that own at most so many facts together, or None if all of them do."""

    def count(source: str) -> Counter[str]:
        own: Counter[str] = Counter()
        for owner in workload.owners(source):
            own[owner["tenant"]] += owner["facts"]
        return own

    sizes: Counter[str] = Counter()
    for counted in fork_map(count, workload.sources, jobs):
        sizes.update(counted)
    if sizes.total() <= most_facts:
        return None
    chosen = choose(sizes, most_facts, seed)
    return Sample(frozenset(chosen), sum(chosen.values()), sizes.total(), max(chosen.values(), default=0))


def choose(sizes: Counter[str], most_facts: int, seed: int) -> dict[str, int]:
    """Takes one of each class of size in turn, the largest class first, or the many small ones would be all.

    None takes over half of what is left, so that there is room for the classes below it."""
    rng, classes = random.Random(seed), defaultdict(list)
    for tenant in rng.sample(sorted(sizes), len(sizes)):
        classes[sizes[tenant].bit_length() // 3].append(tenant)
    chosen, left = {}, most_facts
    for tenant in chain(*zip_longest(*(classes[size] for size in sorted(classes, reverse=True)))):
        if tenant is not None and sizes[tenant] <= left // 2:
            chosen[tenant] = sizes[tenant]
            left -= sizes[tenant]
    return chosen


def foreign_names(workload: Workload, source: str, sample: Sample | None) -> frozenset[str]:
    """A fact of the source that begins with one of these changes no answer of the sample's tenants."""
    owners = workload.owners(source) if sample else ()
    return frozenset(name for owner in owners if owner["tenant"] not in sample.tenants for name in owner["names"])
