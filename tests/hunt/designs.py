"""The revisions that the operator chooses among, and the model of each.

A design is the network of `model.py` with some choices made, and two additions. The program `depth` runs away while the
source `ladder` has a cycle, unless its rules are capped, and `relay` passes its rows on. The view `board` has every
tenant's seeds, and changes its audience.
"""

import json
import re
from collections import defaultdict, namedtuple

import model

Design = namedtuple(
    "Design", "has_west blocks bans is_capped audience workers", defaults=(True, True, True, False, "public", "")
)
CHOICES = Design(
    [True, False],
    [True, False],
    [True, False],
    [True, False],
    ["public", "tenant", "operator"],
    ["", "closure", "depth", "relay", "depth relay", "parity stats", "sift verdict"],
)
AUDIENCES = {"public": "public = true", "tenant": 'tenant_column = "t"', "operator": ""}
RUNGS, CAP = 6, 16
CYCLE = [model.TENANTS[0], 0, 0]
NO_ANSWER = {("no event may come at this cut",)}
model.COLUMNS |= {"rung": model.COLUMNS["link"], "walk": model.COLUMNS["fan"], "trail": model.COLUMNS["fan"]}


def vary(design, rng):
    """Another design. As a rule one choice differs."""
    fields = rng.sample(Design._fields, rng.choice([1, 1, 1, 2, 4]))
    return design._replace(
        **{f: rng.choice([c for c in getattr(CHOICES, f) if c != getattr(design, f)]) for f in fields}
    )


def programs(design):
    cap = f", n < {CAP}" if design.is_capped else ""
    found = model.PROGRAMS | {
        "depth": (
            {"rung": ["ladder.rung"]},
            ["walk"],
            f"""
        walk(t, 0, 1) :- rung(t, 0, _).
        walk(t, b, 2 * n) :- walk(t, a, n), rung(t, a, b){cap}.
        walk(t, b, 2 * n + 1) :- walk(t, a, n), rung(t, a, b){cap}.""",
        ),
        "relay": (
            {"walk": ["depth.walk"]},
            ["trail"],
            """
        trail(t, a, n) :- walk(t, a, n).""",
        ),
    }
    dropped = [", !block(t, b)"] * (not design.blocks) + [", !ban(t, x)"] * (not design.bans)
    for name, (inputs, outputs, rules) in found.items():
        for literal in dropped:
            rules = rules.replace(literal, "")
        found[name] = origins(design, inputs), outputs, rules
    return found


def origins(design, unions):
    return {
        name: [origin for origin in union if design.has_west or origin != "west.link"] for name, union in unions.items()
    }


def views(design):
    return origins(design, model.VIEWS | {"walk": ["relay.trail"]})


def write_network(folder, design):
    """Its last line names the design."""
    folder = folder / "networks" / "-".join(map(str, design)).replace(" ", "+")
    if not (folder / "network.toml").exists():
        folder.mkdir(parents=True)
        sources = {name: it for name, it in model.SOURCES.items() if design.has_west or name != "west"} | {
            "ladder": ["rung"]
        }
        settings = [("depth", 'memory = "16MiB"'), *((program, "workers = 2") for program in design.workers.split())]
        with open(model.write_network(folder, sources, programs(design), views(design), settings), "a") as file:
            file.write(f'[views.board]\nfrom = ["east.seed"]\n{AUDIENCES[design.audience]}\n# {json.dumps(design)}\n')
    return folder / "network.toml"


def design_of(network_text):
    return Design(*json.loads(re.search(r"^# (.*)$", network_text, re.M)[1]))


class Rows(defaultdict):
    """To a design that does not read a relation, that is empty."""

    unread = ()

    def __getitem__(self, key):
        return set() if key[:2] in self.unread else super().__getitem__(key)


class World(model.World):
    def __init__(self, designs):
        super().__init__()
        self.designs, self.design, self.rows = designs, None, Rows(set)

    def apply(self, source, deletes, inserts):
        unread, self.rows.unread = self.rows.unread, ()
        super().apply(source, deletes, inserts)
        self.rows.unread = unread

    def revise(self, revision):
        self.adopt(self.designs[revision])

    def adopt(self, design):
        if design != self.design:
            read = {
                ("west", "link"): design.has_west,
                ("policy", "block"): design.blocks,
                ("switch", "ban"): design.bans,
            }
            self.design, self.memory, self.rows.unread = design, {}, [key for key in read if not read[key]]

    def needs(self, query):
        return query.sources if self.design.has_west else query.sources - {"west"}

    def has_failed(self):
        return not self.design.is_capped and tuple(CYCLE[1:]) in self.rows["ladder", "rung", CYCLE[0]]

    def walk(self, t):
        if self.has_failed() and t in (CYCLE[0], None):
            return NO_ANSWER
        rungs = self.rows["ladder", "rung", t]

        def goes_on(n):
            return n < CAP or not self.design.is_capped

        return model.closure(
            {(0, 1) for a, _ in rungs if a == 0},
            lambda at: [(b, 2 * at[1] + bit) for a, b in rungs if a == at[0] and goes_on(at[1]) for bit in (0, 1)],
        )

    def board(self, t):
        owners = {"public": model.TENANTS, "tenant": [t], "operator": None}[self.design.audience]
        return {(owner, a) for owner in owners for a in self.seeds(owner)} if owners else NO_ANSWER

    def parity(self, t):
        links = self.links(t)
        return model.closure(
            {(a, 0) for a in self.seeds(t)}, lambda at: [(b, 1 - at[1]) for a, b in links if a == at[0]]
        )


def board_digest(world, tenant):
    return model.digest(world.board(tenant))


def walk_digest(world, tenant):
    return model.digest(world.walk(tenant))


# These two depend on other tenants' rows, so their digests are not remembered by tenant.
model.QUERIES |= {
    "walks": model.query("nn", "answer(a, n) :- walk(_, a, n).", ["ladder"], World.walk)._replace(digest=walk_digest),
    "boards": model.query("sn", "answer(t, a) :- board(t, a).", ["east"], World.board)._replace(digest=board_digest),
}
