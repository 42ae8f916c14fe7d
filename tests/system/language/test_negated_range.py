"""Random conditions with ranges, negated in every way, against clingo. Each piece has our text and clingo's."""

import itertools
import random
import re
import subprocess

from harness import BINARY

FACTS = " ".join([*(f"n({x})." for x in range(-3, 12)), *(f"s({x})." for x in (1, 2, 7))])


class Conditions:
    """Clingo gets a relation for each condition of `p`, so that `not` of it is plainly the negation."""

    def __init__(self, seed):
        self.rng, self.names, self.rules = random.Random(seed), itertools.count(), []

    def side(self, generators):
        rng, name = self.rng, f"R{next(self.names)}"
        start, count, step = rng.randint(-2, 8), rng.randint(0, 5), rng.choice([1, 1, -1, 2, -3])
        first = rng.choice([f"({start})", f"({start} - p)"])
        written = f", ({step})" if abs(step) > 1 or rng.random() < 0.3 else ""
        generators.append(f"{name} = 0..{count - 1}")
        ours, theirs = f"range({first}, {first} + ({count * step}){written})", f"({first} + {name} * ({step}))"
        around = rng.choice(["{}", "{}", "2 * {}", "p + {}"])
        return around.format(ours), around.format(theirs)

    def define(self, *bodies):
        name = f"c{next(self.names)}(p)"
        self.rules += [f"{name} :- n(p), {body}." for body in bodies]
        return name

    def condition(self, depth, may_branch):
        rng, generators = self.rng, []
        kind = rng.choice(["test", "test", "atom"] + ["not", "not", "and", "or", "count"] * bool(depth))
        if kind == "not" and may_branch:
            ours, theirs = self.condition(depth - 1, may_branch)
            return f"!({ours})", self.define(f"not {theirs}")
        if kind in ("and", "or") and may_branch:
            (a, x), (b, y) = (self.condition(depth - 1, may_branch) for _ in range(2))
            return (f"({a}, {b})", self.define(f"{x}, {y}")) if kind == "and" else (f"({a} ; {b})", self.define(x, y))
        if kind == "count" and may_branch:
            ours, theirs = self.condition(0, False)
            # Only a negation counts once. A range that is not negated has a way for each of its numbers.
            ours, theirs = (ours, theirs) if "!=" in ours else (f"!({ours})", f"not {theirs}")
            of_own = lambda text: re.sub(r"\bp\b", "(p + k)", text)  # noqa: E731
            counted = self.define(f"1 < #count {{ K : s(K), n(p + K), {theirs.replace('(p)', '(p + K)')} }}")
            return f"1 < count : {{ s(k), n(p + k), {of_own(ours)} }}", counted
        ranged = self.side(generators)
        if kind == "atom":
            return f"s({ranged[0]})", self.define(", ".join([*generators, f"s({ranged[1]})"]))
        sides = [ranged, self.side(generators) if rng.random() < 0.2 else ("p", "p")]
        rng.shuffle(sides)
        test = rng.choice(["=", "=", "!=", "!=", "<", ">="])
        holds = self.define(", ".join([*generators, f"{sides[0][1]} {test.lstrip('!')} {sides[1][1]}"]))
        return f"{sides[0][0]} {test} {sides[1][0]}", self.define(f"not {holds}") if test == "!=" else holds


def test_eval_agrees_with_clingo(tmp_path):
    conditions = Conditions(seed=1)
    cases = [conditions.condition(3, True) for _ in range(500)]
    ours = "".join(f"out({at}, p) :- n(p), {text}.\n" for at, (text, _) in enumerate(cases))
    (tmp_path / "a.dl").write_text(
        f".decl n, s(x: number) .decl out(i: number, p: number) .output out\n{FACTS}\n{ours}"
    )
    subprocess.run([BINARY, "eval", "a.dl"], cwd=tmp_path, check=True)
    found = {tuple(line.split()) for line in (tmp_path / "out.csv").read_text().splitlines()}

    theirs = "\n".join([*conditions.rules, *(f"out({at}, p) :- {name}." for at, (_, name) in enumerate(cases))])
    text = FACTS + re.sub(r"\bp\b", "P", theirs) + " #show out/2."
    model = subprocess.run(["clingo", "-V0", "-Wnone"], input=text, capture_output=True, text=True).stdout
    expected = set(re.findall(r"out\((\d+),(-?\d+)\)", model))
    assert expected and [cases[int(at)][0] for at, _ in sorted(found ^ expected)][:3] == []
