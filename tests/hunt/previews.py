#!/usr/bin/env python3
"""Compares each preview with what its `apply` then does, while programs fail and are mended.

    previews.py BINARY PORT SEED STEPS [FLAGS FOR UP]

A step writes rows, registers and deletes queries, fails a program, mends one by a write, restarts the evaluators, or
revises the network. A revision may mend programs, change quotas of `rows`, point a view elsewhere, and add one. Every
answer is read after every step. It exits with 0 (held), 1 (broken) or 2 (could not tell). With SABOTAGE=1 a query that
waits forgets its last answer, and it must fail.
"""

import json
import os
import random
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from harness import wait_for
from script import Cluster, broken, holds

SEED, STEPS, FLAGS = int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:]
TENANTS, QUOTAS = [f"t{n}" for n in range(32)], [40, 60, 80, 110, 150]
OUTPUTS = {"s.f": set(), "p.o": {"p"}, "q.o": {"q"}, "d.o": {"p"}}  # Each with the programs for which it may wait.
DECLARATIONS = (
    ".decl e, f, g, o(t: symbol, x: number) .decl trigger(program: symbol, x: number) .decl n, tick(x: number)\n"
)
dice, problems, counts = random.Random(SEED), [], Counter()


@dataclass
class Query:
    views: list
    answer: set = field(default_factory=set)  # The last that it has had.


class Run:
    def __init__(self):
        self.triggers, self.failed, self.queries, self.step = {"p": 0, "q": 0}, set(), {}, 0
        self.views = {"vf": "s.f", "vp": "p.o", "vq": "q.o", "vd": "d.o", "moving": "p.o", "roving": "s.f"}
        self.quotas = {tenant: dice.choice(QUOTAS) for tenant in TENANTS}

    def files(self):
        network = "[sources.s]\nschema = 's.dl'\n[programs.d]\nrules = ['s.dl', 'd.dl']\ninputs.e = 'p.o'\n"
        files = {"s.dl": DECLARATIONS, "d.dl": ".input e .output o o(t, x + 7) :- e(t, x)."}
        for name, relation in ("p", "e"), ("q", "g"):
            network += (
                f"[programs.{name}]\nrules = ['s.dl', '{name}.dl']\nmemory = '4MiB'\n"
                f"inputs = {{ e = 's.{relation}', trigger = 's.trigger' }}\n"
            )
            files[f"{name}.dl"] = (
                f'.input e, trigger .output o n(0) :- trigger("{name}", {self.triggers[name]}). n(x + 1) :- n(x). '
                "o(t, x) :- e(t, x), !n(-1)."
            )
        network += "".join(
            f"[views.{name}]\nfrom = '{output}'\ntenant_column = 't'\n" for name, output in self.views.items()
        )
        return files | {
            "network.toml": network + "".join(f"[quotas.{name}]\nrows = {rows}\n" for name, rows in self.quotas.items())
        }

    def waits(self, query):
        return any(OUTPUTS[self.views[view]] & self.failed for view in query.views)

    def read(self):
        """Returns the counts of the diff of each answer that has changed, and the queries that have ended."""
        position = c.append("s", insert={"tick": [[self.step]]})

        def get(key):
            return c.call(f"tenant:{key[0]}", "GET", f"/v1/queries/{key[1]}/answer?at_least=s:{position}")

        keys, diffs, ended = [key for key, query in self.queries.items() if not self.waits(query)], {}, set()
        for key, (status, body) in zip(keys, pool.map(get, keys), strict=False):
            assert status in (200, 409), (key, status, body)
            if status == 409:
                ended.add(key)
                self.delete(key)
                continue
            rows, last = {x for (x,) in body["rows"]}, self.queries[key].answer
            diffs |= {key: (len(rows - last), len(last - rows))} if rows != last else {}
            self.queries[key].answer = rows
        for query in filter(self.waits, self.queries.values() if os.environ.get("SABOTAGE") else []):
            query.answer = set()
        return diffs, ended

    def settle(self):
        """Waits for the standby evaluator, which may end queries that the first has not. Returns those."""

        def status():
            return c.call("operator", "GET", "/v1/status")[1]

        cut = status()["cut"]
        assert wait_for(lambda: all((it["cut"] or 0) >= cut for it in status()["nodes"] if it["role"] == "query"), 60)

        def is_ended(key):
            return c.once(f"tenant:{key[0]}", "GET", f"/v1/queries/{key[1]}/answer?stale=ok")[0] == 409

        ended = {key for key in self.queries if is_ended(key)}
        for key in ended:
            self.delete(key)
        return ended

    def delete(self, key):
        assert c.call(f"tenant:{key[0]}", "DELETE", f"/v1/queries/{key[1]}")[0] < 300
        self.queries.pop(key)

    def await_failures(self):
        def failed():
            return {it["name"] for it in c.call("operator", "GET", "/v1/status")[1]["programs"] if it.get("failure")}

        assert wait_for(lambda: failed() & set(self.triggers) == self.failed, 60), (failed(), self.failed)

    def write(self):
        def some():
            return {
                relation: [
                    [tenant, x] for tenant in TENANTS for x in dice.sample(range(60), dice.choice([0, 0, 5, 25]))
                ]
                for relation in "efg"
            }

        c.append("s", delete=some())
        self.read()
        c.append("s", insert=some())

    def register(self):
        for tenant in dice.sample(TENANTS, 20):
            own = [key for key in self.queries if key[0] == tenant]
            if len(own) > 3:
                self.delete(dice.choice(own))
            views = dice.sample(sorted(self.views), dice.choice([1, 1, 2]))
            c.register(
                tenant,
                f"q{self.step}",
                ".decl a(x: number) .output a " + " ".join(f"a(x) :- {view}(_, x)." for view in views),
            )
            self.queries[tenant, f"q{self.step}"] = Query(views)

    def fail_or_mend(self):
        name = dice.choice("pq")
        c.append("s", **{"delete" if name in self.failed else "insert": {"trigger": [[name, self.triggers[name]]]}})
        self.failed ^= {name}
        self.await_failures()

    def restart(self):
        for node in c.nodes():
            if node["name"].startswith("quer"):
                c.signal(node["name"])
                assert wait_for(lambda: c.node(node["name"]).get("pid") not in (None, node["pid"]), 60)

    def revise(self):
        self.settle()
        before, waited = dict(self.quotas), {key for key, query in self.queries.items() if self.waits(query)}
        for name in [name for name in sorted(self.failed) if dice.random() < 0.5]:
            self.triggers[name] += 1
            self.failed.remove(name)
        self.quotas |= {tenant: dice.choice(QUOTAS) for tenant in dice.sample(TENANTS, 16)}
        for name in dice.sample(["moving", "roving", f"new{self.step % 3}"], dice.choice([0, 0, 1, 2])):
            self.views[name] = dice.choice(sorted(OUTPUTS))
        c.define(self.files())
        previewed, applied = (c.cli("apply", c.folder / "network.toml", *flags) for flags in (["--preview"], []))
        assert previewed.returncode == applied.returncode == 0, (previewed.stderr, applied.stderr)
        self.await_failures()
        known, preview = dict(self.queries), json.loads(previewed.stdout)
        diffs, ended = self.read()
        ended |= self.settle()
        foretold = {(it["tenant"], it["query"]): (it["inserts"], it["deletes"]) for it in preview["queries"]}
        listed = {(it["tenant"], it["query"]) for it in preview.get("broken", [])}
        undecided = {(it["tenant"], it["query"]) for it in preview.get("undecided", [])}
        counts.update(
            previews=1,
            undecided=len(undecided),
            diffs=len(diffs),
            ended=len(ended),
            resumed=sum(key in waited and not self.waits(it) for key, it in known.items()),
        )
        for tenant in TENANTS:
            own = {key: query for key, query in known.items() if key[0] == tenant}

            def rows(without):
                return sum(len(it.answer) for key, it in own.items() if key not in without and not self.waits(it))

            # One that is only beyond a quota is listed too, if that is lowered or ends another, though it may live
            # until it grows.
            beyond, quota = {key for key in own if key in listed - ended}, self.quotas[tenant]
            is_lowered, lost = quota < before[tenant], ended & set(own)
            # Where it cannot tell which query the quota ends, it must name all that do end, in one list or the other.
            doubted = undecided & set(own)
            lists_too_many = beyond and (rows(ended) <= quota or not (is_lowered or lost))
            lists_too_many = lists_too_many or doubted and not waited & set(own)
            lists_too_few = lost - listed - doubted or is_lowered and rows(ended | beyond | doubted) > quota
            counted = set(own) - ended - (doubted - foretold.keys())
            if lists_too_many or lists_too_few or any(diffs.get(key) != foretold.get(key) for key in counted):
                problems.append(
                    f"step {self.step}: {tenant}, whose quota goes from {before[tenant]} to {quota}:"
                    + "".join(
                        f"\n  {key[1]} of {it.views}, {len(it.answer)} "
                        f"rows{', waited' * (key in waited)}{', waits' * self.waits(it)}: "
                        f"foretold {foretold.get(key)}{' and listed' * (key in listed)}"
                        f"{' and undecided' * (key in doubted)}, "
                        f"{'ended' if key in ended else f'got {diffs.get(key)}'}"
                        for key, it in own.items()
                    )
                )
                print(problems[-1])


run = Run()
with Cluster(run.files(), *FLAGS) as c, ThreadPoolExecutor(4) as pool:
    for run.step in range(STEPS):
        (action,) = dice.choices(
            [run.write, run.register, run.fail_or_mend, run.revise, run.restart], [6, 6, 6, 8, 0.5]
        )
        action()
        run.read()
        print(
            f"step {run.step}: {action.__name__}; failed {sorted(run.failed)}; {list(run.views.items())[4:]}",
            flush=True,
        )
(broken if problems else holds)(f"{len(problems)} differences in {dict(counts)}")
