#!/usr/bin/env python3
"""The hunt, while an operator revises, drains, re-shards, moves logs, backs up and restores. See README.md."""

import faulthandler
import json
import os
import random
import signal
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import designs
import inside
import model
from access import check_access
from fleet import Fleet, FleetNemesis
from hunt import FORK, Hunt, cast, common_arguments, conclude, find_problems, records, start, summarize
from operators import LadderWriter, Operator, PatientTailer, PatientWriter, RevisedReader, Why

from clients import Client, Seen

SOURCES = [*model.SOURCES, "ladder"]
PASSING = ("churner", "spy")  # These readers replace their queries.


def arguments():
    parser = common_arguments(__doc__)
    parser.add_argument(
        "--restores", type=int, default=1, help="each is on other hosts, and is followed by as many seconds again"
    )
    parser.add_argument("--move-after", type=int, default=5, help="in seconds")
    parser.add_argument("--sabotage", choices=["revision", "why", "preview", "backup"], help="falsify the record")
    parser.add_argument("--bulk", type=int, default=0, help="with 500, cuts have 10,000s of rows")
    parser.set_defaults(aim=1, gap=0.6, overlap=2)
    return parser.parse_args()


def wider_cast(rng):
    readers = cast(rng) + [
        ("t1", ["walks"], "clock"),
        ("t1", ["walks", "paths"], "steady"),
        ("t2", ["walks", "far"], "acker"),
        ("u", ["walks"], "flaky"),
        ("uu", ["walks"], "rewinder"),
        ("u", ["boards"], "spy"),
        ("t1", ["boards"], "spy"),
    ]
    return readers + [
        (rng.choice(model.TENANTS), [kind], "doubter") for kind in ("paths", "far", "alarms", "names", "walks")
    ]


class Era(Hunt):
    """One cluster, from its first start or its restore until it is stopped."""

    def __init__(self, options, cluster, rng, known):
        self.options, self.cluster, self.rng = options, cluster, rng
        self.nemesis, readers = FleetNemesis(cluster, options.retention), wider_cast(random.Random(options.seed))
        self.run = SimpleNamespace(
            urls=cluster.urls,
            secret=cluster.secret,
            retention=options.retention,
            bulk=options.bulk or 3,
            sabotage=None,
            is_over=FORK.RawValue("b"),
            reached=FORK.RawArray("q", len(readers)),
        )
        self.readers = [
            RevisedReader(self.run, number, *reader, self.fork_rng()) for number, reader in enumerate(readers)
        ]
        self.queries = [
            (r.tenant, *query)
            for r in self.readers
            if r.habit not in PASSING
            for query in zip(r.names, r.kinds, strict=False)
        ]
        self.ladder = LadderWriter(self.run, "ladder", 0, self.fork_rng())
        self.writers = [
            self.ladder,
            *(
                PatientWriter(self.run, source, number, self.fork_rng())
                for source in model.SOURCES
                for number in range(1 if source in model.BULK else 2)
            ),
        ]
        self.tailers = [
            PatientTailer(self.run, f"tail-{source}", "operator", self.fork_rng()) for source in model.SOURCES
        ]
        self.operator, self.strangers = Operator(self.run, cluster, known, self.fork_rng()), []
        self.latest, self.inherited, self.large_write = dict.fromkeys(SOURCES, 0), [], threading.Event()
        self.is_calm, self.is_writing, self.is_failed, self.calms = False, True, False, []

    def clients(self):
        return super().clients() + self.strangers

    def behind(self, status, goal):
        """Not what has been replaced, nor who reads a tenant's rows that have run away. `status` must name those."""
        named = [
            (program["name"], failure.get("tenant"))
            for program in status["programs"]
            for failure in filter(None, [program.get("failure"), *program.get("waiting_tenants", ())])
        ]
        nodes = [node for node in status["nodes"] if node.get("version") != "replaced"]
        waiting = [designs.CYCLE[0], None] * self.is_failed
        excused = [
            reader.name
            for reader in self.readers
            if reader.habit == "spy" or reader.tenant in waiting and "walks" in reader.kinds
        ]
        return [
            *(late for late in super().behind(status | {"nodes": nodes}, goal) if late not in excused),
            *([f"the failed programs are {named}"] if named != [("depth", designs.CYCLE[0])] * self.is_failed else []),
        ]

    def disturb(self, seconds):
        operator, hosts = self.operator, self.rng.choice(["lose a disk", "drain", "drain", "drain the dead"])
        self.nemesis.victim = self.rng.choice(self.nemesis.named("log")) if hosts != "drain the dead" else None
        self.nemesis.spares_logs = hosts == "drain the dead"
        operator.deadline = time.time() + seconds + 30 + self.options.patience
        print(f"{time.time():.3f} for {seconds:.0f} s: {hosts}", flush=True)
        acts = [
            (1.5, operator.revise),
            (3, lambda _: operator.back_up(self.latest)),
            (4, self.toggle_cycle),
            (10, lambda rng: operator.insist("reshard", rng.randint(1, 4))),
            (0.3, lambda _: operator.present()),
            (12, self.restart_hosts),
        ]
        if hosts != "drain the dead":
            acts.append((8, lambda rng: operator.insist("scale", "--log-servers", rng.choice([3, 6, 9, 9]))))
        causes = [self.cause_faults] * self.options.overlap + [partial(self.repeat, *act) for act in acts]
        if hosts != "lose a disk":
            causes.append(
                lambda rng, _: (
                    time.sleep(rng.random() * seconds / 2),
                    operator.replace_host(rng, hosts == "drain the dead"),
                )
            )
        self.together(causes, seconds)
        if self.ladder.wants_cycle:
            self.make_fail()
        self.settle()
        operator.counts["calms with a failed program"] += self.is_failed

    def make_fail(self):
        """Left to chance, few calms would find `depth` failed: a revision that takes its cap off is refused while there
        is a cycle.
        """
        design = self.operator.present()
        if design.is_capped or not design.has_west:
            self.ladder.wants_cycle = False
            self.settle()
            self.operator.apply(design._replace(has_west=True, is_capped=False))
            self.ladder.wants_cycle = True

    def repeat(self, rest, act, rng, until):
        while time.time() + (pause := rng.expovariate(1 / rest)) < until:
            time.sleep(pause)
            act(rng)

    def restart_hosts(self, rng):
        """One at once, one after its nodes have left it, or all."""
        hosts = list(self.cluster.hosts)
        one = [rng.choice(hosts)]
        self.nemesis.kill_hosts(*rng.choice([(one, 0.3), (one, 0.3), (one, 2 * self.options.move_after), (hosts, 0.3)]))

    def toggle_cycle(self, _):
        self.ladder.wants_cycle = not self.ladder.wants_cycle

    def settle(self):
        """Brings the source `west` back, for which writers may be waiting, and notes whether `depth` has failed."""
        while time.time() < self.operator.deadline:
            is_staged, design = self.operator.ask("/v1/status").get("staged"), self.operator.present()
            if not is_staged and not design.has_west:
                self.operator.apply(
                    design._replace(has_west=True, is_capped=design.is_capped or self.ladder.wants_cycle)
                )
            elif not is_staged and self.ladder.has_cycle == self.ladder.wants_cycle:
                self.is_failed = self.ladder.has_cycle and not design.is_capped
                return
            time.sleep(0.2)
        self.operator.complain("stall", "a revision or a write does not end")

    def stop_writing(self, is_live):
        if is_live:
            self.ladder.wants_cycle, self.operator.deadline = False, time.time() + self.options.patience
            self.settle()
            tenant, name, _ = self.queries[0]
            owner = Client(self.run, "owner", f"tenant:{tenant}", self.rng)
            self.victim = (
                tenant,
                name,
                json.loads(owner.expect([200], "GET", f"/v1/queries/{name}/answer")[1])["cursor"],
            )
            self.strangers += [owner, check_access(self.run, self.rng, next(iter(self.cluster.hosts)), self.victim)]
        self.is_writing = False

    def resume(self, earlier, backup):
        """Holds the restored cluster to its backup, and has the producers go on from where that was. Gives the backup's
        cut.
        """
        operator = self.operator
        operator.deadline = time.time() + self.options.patience
        design, revision = operator.present(), operator.ask("/v1/network")["revision"]
        if revision != backup.revision:
            operator.complain("wrong backup", f"revision {revision} is in force after restoring {backup}")
        if not design.has_west:
            operator.apply(design._replace(has_west=True, is_capped=True))
        if lost := {query[:2] for query in self.queries} - {
            (it.get("tenant"), it["name"]) for it in operator.ask("/v1/tenants/queries")
        }:
            operator.complain("wrong backup", f"it lacks the queries {lost}")
        for source in SOURCES:
            self.latest[source] = operator.ask(f"/v1/relations/{source}/{model.SOURCES.get(source, ['rung'])[0]}")[
                "positions"
            ][source]
            if self.latest[source] < backup.acknowledged[source]:
                operator.complain("wrong backup", f"it has {source}:{self.latest[source]}, of {backup}")
        self.inherited = [write for write in earlier.writes() if write[1] <= self.latest[write[0]]]
        for writer in self.writers:
            own = [(at, body) for _, at, body in self.inherited if f'"producer": "{writer.name}"' in body]
            path = f"/v1/sources/{writer.source}/producers/{writer.name}"
            if not own:
                operator.expect([404], "GET", path)
                continue
            (position, last), found = max(own), operator.ask(path)
            if (found["seq"], found["position"]) != (json.loads(last)["seq"], position):
                operator.complain("wrong backup", f"{writer.name} is at {found}, and not at position {position}")
            writer.first_seq = found["seq"] + 1
        for reader in self.readers:
            if reader.habit in PASSING:
                reader.request("DELETE", f"/v1/queries/{reader.names[0]}")
            for cursor in (
                [earlier.victim[2], "acked"] if reader.habit == "acker" and "walks" not in reader.kinds else []
            ):
                reader.expect(
                    [410, 409] if cursor == "acked" else [410],
                    "GET",
                    f"/v1/watch?queries={','.join(reader.names)}&after={cursor}",
                    is_stream=True,
                )
            reader.hang_up()
        return dict(self.latest)

    def writes(self):
        return self.inherited + records(self.writers)

    def events(self):
        return [entry for entry in records(self.readers) if isinstance(entry, Seen)]

    def judge(self, is_live):
        operator, writes, events = self.operator, self.writes(), self.events()
        explanations = [entry for entry in records(self.readers) if isinstance(entry, Why)]
        sabotage(self.options.sabotage, operator, explanations)
        problems = (
            find_problems(self, is_live, self.cluster.log(), writes, events, partial(designs.World, operator.designs))
            if is_live
            else [problem for client in self.clients() for problem in client.problems]
        )
        problems += [("exit", line) for line in self.cluster.exits]
        problems += inside.judge_revisions(operator.applied, events)
        if is_live:
            problems += inside.judge_parts(writes, events)
            problems += inside.judge_merges(writes, events)
            problems += inside.judge_explanations(explanations, writes, events, operator.designs)
            problems += inside.judge_previews(
                operator.previews, self.queries, writes, events, operator.designs, operator.counts
            )
        return problems


def judge_backup(backup, positions, events):
    """It is of one cut of the old cluster: no event up to that cut has more of a source, and none from it on has
    less.
    """
    for seen in events:
        claims = [(positions[source], position) for source, position in seen.positions.items()] + [
            (backup.revision, seen.revision)
        ]
        if any(
            seen.cut <= backup.cut and theirs > ours or seen.cut >= backup.cut and theirs < ours
            for ours, theirs in claims
        ):
            return [
                (
                    "wrong backup",
                    f"{backup} has {positions}, but cut {seen.cut} is {seen.positions} of revision {seen.revision}",
                )
            ]
    return []


def sabotage(what, operator, explanations):
    if what == "revision":
        last = max(operator.designs)
        operator.designs[last] = operator.designs[last]._replace(blocks=not operator.designs[last].blocks)
    elif what == "why":
        next(
            node for why in explanations for node in why.reply["nodes"] if node["kind"] == "fact" and node["position"]
        )["position"] -= 1
    elif what == "preview":
        for _, printed in operator.previews:
            del printed["queries"][::2]
    elif what == "backup":
        operator.backups[:] = [backup._replace(cut=backup.cut - 20) for backup in operator.backups]


def main():
    options = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    faulthandler.register(signal.SIGUSR1)
    folder = (options.out or Path(tempfile.mkdtemp(prefix="changes-")) / "run").resolve()
    rng, secret, first = random.Random(options.seed), os.urandom(24).hex().encode(), designs.Design()
    network, earlier, backup, known, problems, totals = (
        designs.write_network(folder, first),
        None,
        None,
        {1: first},
        [],
        [],
    )
    for number in range(options.restores + 1):
        cluster = Fleet(options, network, folder / f"cluster-{number}", secret, rng, backup and backup.file)
        try:
            era = Era(options, cluster, rng, known)
            threading.excepthook = lambda failure: era.operator.complain("checker", repr(failure.exc_value))
            if backup:
                resuming = start(
                    SimpleNamespace(play=partial(era.resume, earlier, backup), complain=era.operator.complain)
                )
                resuming.join(options.patience)
                if resuming.is_alive():
                    return conclude(
                        options, folder, [("stall", "the restored cluster does not answer")], f"seed {options.seed}"
                    )
                problems += judge_backup(backup, era.latest, earlier.events())
            is_live = era.play()
        finally:
            cluster.stop()
        problems += era.judge(is_live)
        totals.append(summarize(era))
        if problems or number == options.restores:
            break
        earlier, backup = era, rng.choice(era.operator.backups)
        known = {revision: design for revision, design in known.items() if revision <= backup.revision}
    return conclude(options, folder, problems, f"seed {options.seed}, " + "; restored: ".join(totals))


if __name__ == "__main__":
    sys.exit(main())
