"""The network of `consumers.py`, its model, and the verdict on its record."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from functools import cache
from itertools import pairwise, permutations

from rig import counts, expect

TENANTS, RUNAWAY, HUGE = ("a", "b", "u"), "u", 2**40
WAITERS = ("operator", f"tenant:{RUNAWAY}")
RELATIONS = {"busy": "link", "firewall": "open", "waivers": "waiver", "weights": "weight", "counter": "n"}
COLUMNS = {"link": "a, b", "open": "b", "waiver": "a, until", "weight": "x", "reach": "a, b", "exposed": "a, b"}


def declared(name, like=None):
    return f".decl {name}(t: symbol, {COLUMNS[like or name].replace(',', ': number,')}: number)\n"


FILES = {f"{name}.dl": declared(name) for name in ("link", "open", "waiver", "weight")} | {
    "n.dl": ".decl n(x: number)",
    "reach.dl": declared("link")
    + declared("weight")
    + declared("reach")
    + """.input link, weight .output reach
    reach(t, a, b) :- link(t, a, b).
    reach(t, a, c) :- reach(t, a, b), link(t, b, c).
    reach(t, 100, x * x + 100) :- weight(t, x).""",
    "exposure.dl": "".join(map(declared, ("reach", "open", "waiver", "exposed")))
    + declared("waived", "open")
    + """.input reach, open, waiver .output exposed
    waived(t, a) :- waiver(t, a, until), now() < until.
    exposed(t, a, b) :- reach(t, a, b), open(t, b), !waived(t, a).""",
    "network.toml": "".join(
        f'[sources.{source}]\nschema = "{name}.dl"\n' + "alone = true\n" * (source == "firewall")
        for source, name in RELATIONS.items()
    )
    + '[programs.reach]\nrules = "reach.dl"\nworkers = 2\ninputs.link = "busy.link"\ninputs.weight = "weights.weight"\n'
    + '[programs.exposure]\nrules = "exposure.dl"\ninputs.reach = "reach.reach"\n'
    + 'inputs.open = "firewall.open"\ninputs.waiver = "waivers.waiver"\n'
    + "".join(
        f'[views.{origin.split(".")[1]}]\nfrom = "{origin}"\ntenant_column = "t"\n'
        for origin in ("exposure.exposed", "firewall.open", "waivers.waiver", "busy.link")
    )
    + '[views.n]\nfrom = "counter.n"\npublic = true\n',
}
QUERIES = {
    name: declared("q", view) + f".output q q(t, {COLUMNS[view]}) :- {view}(t, {COLUMNS[view]}){more}."
    for name, view, more in [
        ("exposed", "exposed", ""),
        ("open", "open", ""),
        ("overdue", "waiver", ", now() - 2 >= until"),
        ("closed", "link", ", !open(t, b)"),
        ("passing", "waiver", ", until >= now(), !open(t, a)"),
    ]
}
STEADY = sorted(QUERIES.keys() - {"passing"})


@cache
def reach(links):
    rows = set(links)
    while more := {(t, a, c) for t, a, b in rows for u, d, c in links if d == b and u == t} - rows:
        rows |= more
    return rows


def model(link, open, waiver, weight, now, **_):
    waived = {(t, a) for t, a, until in waiver if now < until}
    reached = reach(link) | {(t, 100, x * x + 100) for t, x in weight}
    return {
        "exposed": {(t, a, b) for t, a, b in reached if (t, b) in open and (t, a) not in waived},
        "open": open,
        "overdue": {row for row in waiver if now - 2 >= row[2]},
        "closed": {(t, a, b) for t, a, b in link if (t, b) not in open},
        "passing": {row for row in waiver if row[2] >= now and row[:2] not in open},
    }


def seen_by(who, rows):
    return {row for row in rows if who in ("operator", f"tenant:{row[0]}")}


def seconds(event):
    return datetime.fromisoformat(event["time"]).timestamp()


def sides(change):
    return tuple(sorted(map(tuple, change.get(side, ()))) for side in ("insert", "delete"))


def difference(before, after):
    return sorted(after - before), sorted(before - after)


@dataclass
class Stream:
    """One response's events, each with its `event`, `cursor` and time of `arrival`. It began after the cut `after`."""

    who: str
    name: str
    after: int | None
    events: list = field(default_factory=list)
    others: list = field(default_factory=list)
    """Later cuts after which it may have begun instead."""


@dataclass
class Call:
    """A request that took a lease, or acknowledged with one, and succeeded."""

    lease: int
    sent: float
    answered: float


class Record:
    def __init__(self, retention, lease_seconds):
        self.retention, self.lease_seconds = retention, lease_seconds
        self.registered = defaultdict(dict)
        self.logs = {source: [None] for source in RELATIONS}
        self.states = {source: [frozenset()] for source in RELATIONS}
        self.cuts, self.streams, self.members, self.answers, self.read_back = {}, [], {}, {}, {}
        self.leases, self.acks, self.questions, self.suppositions, self.conditions = [], [], [], [], []

    def facts(self, cut):
        positions = self.cuts[cut]["positions"]
        facts = {name: self.states[source][positions[source]] for source, name in RELATIONS.items() if name != "n"}
        return facts | {"now": int(seconds(self.cuts[cut]))}

    def answer(self, who, query, cut):
        if cut not in self.answers:
            self.answers[cut] = model(**self.facts(cut))
        return seen_by(who, self.answers[cut][query])

    def waits(self, who, queries, cut):
        return "exposed" in queries and (RUNAWAY, HUGE) in seen_by(who, self.facts(cut)["weight"])

    def cuts_in_gaps(self):
        """A gap outlasts its row until a trial has succeeded, but no cut at which anyone was served."""
        served = {
            cut
            for (who, _), agreed in self.agreed.items()
            for cut, members in agreed.items()
            if who in WAITERS and "exposed" in members
        }
        is_open = False
        for cut in sorted(self.cuts):
            if is_open := self.waits("operator", QUERIES, cut) or is_open and cut not in served:
                yield cut

    def judge(self):
        self.judge_cuts()
        self.agreed = {}
        for stream in self.streams:
            self.judge_members(stream)
        gaps = set(self.cuts_in_gaps())
        for stream in self.streams:
            self.judge_diffs(stream, gaps)
        self.judge_leases()
        self.judge_questions()
        self.judge_conditions()

    def judge_cuts(self):
        self.causes = {}
        for number, cut in self.cuts.items():
            if not (before := self.cuts.get(number - 1)):
                continue
            expect("Q7", seconds(before) <= seconds(cut) <= cut["arrival"], (before, cut))
            new = [(s, n + 1) for s in RELATIONS for n in range(before["positions"][s], cut["positions"][s])]
            for source, position in (each for each in new if each[0] != "counter"):
                written = self.logs[source][position]
                if source == "firewall" or written.get("alone"):
                    expect("W17", len(new) == 1 and int(seconds(cut)) == int(seconds(before)), (before, cut))
                    self.causes[number] = {"source": source, "position": position}, written["meta"]
                if entry := self.read_back.get((source, position)):
                    wanted = {"cut": number, "time": cut["time"], "meta": written["meta"]}
                    expect("W18", entry | wanted == entry, (entry, wanted))

    def start(self, stream):
        """The latest of the cuts after which it may have begun that its first diff fits."""
        for cut in sorted(stream.others, reverse=True):
            first = stream.events[0]
            if not {cut, first["cut"]} <= self.cuts.keys() or all(
                sides(change) == difference(*(self.answer(stream.who, query, each) for each in (cut, first["cut"])))
                for query, change in first["changes"].items()
                if query not in first.get("added", ())
            ):
                return cut
        return stream.after

    def judge_members(self, stream):
        """Notes each cut's queries. They are those of the latest `PUT`, or with `*` all, for every reader."""
        puts = self.members.get((stream.who, stream.name))
        agreed = self.agreed.setdefault((stream.who, stream.name), {})
        members, last = agreed.get(self.start(stream)), self.start(stream)
        for event in stream.events:
            for cut, wanted in self.registered[stream.who].items() if members and not puts else ():
                if last <= cut < event["cut"] and not event.get("merged"):
                    expect("U1", members == wanted, (stream.who, cut, members, wanted))
            last = event["cut"]
            if event["event"] == "snapshot":
                members = set(event["queries"])
            elif members is not None:
                members = members - set(event.get("removed", ())) | set(event.get("added", ()))
            if puts:
                wanted = puts[bisect_right(puts, event["cut"], key=lambda put: put[0]) - 1][1]
                members = wanted if members is None else members
                expect("U1", members == wanted, (stream.who, stream.name, members, wanted, event))
            if members is not None:
                expect("U1", agreed.setdefault(event["cut"], members) == members, (stream.who, members, event))

    def judge_diffs(self, stream, gaps):
        who, last, agreed = stream.who, self.start(stream), self.agreed[stream.who, stream.name]
        for event in stream.events:
            cut, is_snapshot = event["cut"], event["event"] == "snapshot"
            before, last = cut if is_snapshot else last, cut
            where = (who, stream.name, "after", before, event)
            expect("Q5", is_snapshot or before < cut, where)
            if cut not in agreed or any(each not in self.cuts for each in range(before - 1, cut + 1)):
                counts["events not judged"] += 1
                continue
            listed, members = self.cuts[cut], agreed[cut]
            fits = event["time"] == listed["time"] and event["positions"].items() <= listed["positions"].items()
            expect("Q7", fits, (where, listed))
            expect("I9a", not self.waits(who, members, cut), where)
            expect("U1", event["changes"].keys() <= members, where)
            staying = set() if is_snapshot else members - set(event.get("added", ()))
            for query in members:
                old = self.answer(who, query, before) if query in staying else set()
                wanted = difference(old, self.answer(who, query, cut))
                is_by_time = listed["positions"] == self.cuts[cut - 1]["positions"] and query in staying and any(wanted)
                got = sides(event["changes"].get(query, {}))
                expect("L15" if is_by_time else "I2", got == wanted, (query, wanted, where))
            between = range(before + 1, cut)
            if event.get("merged"):
                is_old = event["arrival"] - seconds(self.cuts[before]) > self.retention
                counts["merged"] += 1
                expect("I9d", is_old or who in WAITERS and not gaps.isdisjoint(between), where)
            elif between:
                old = {query: self.answer(who, query, before) for query in agreed.get(before, staying)}
                missed = [(q, each) for each in between for q in old if self.answer(who, q, each) != old[q]]
                expect("Q6", not missed, (missed[:3], where))
            cause, meta = self.causes.get(cut, (None, None))
            if event["event"] != "diff" or event.get("merged"):
                cause = None
            if cause or "cause" in event:
                wanted = cause and cause | ({"meta": meta} if who == "operator" else {})
                expect("Q29", event.get("cause") == wanted, (wanted, where))

    def judge_leases(self):
        expect("U3", len({lease.lease for lease in self.leases}) == len(self.leases), "two leases have one number")
        for first, second in permutations(self.leases, 2):
            if first.answered < second.sent:
                expect("U3", first.lease < second.lease, (first, second))
        leases = sorted(self.leases, key=lambda call: call.lease)
        for use in self.leases + self.acks:
            for later in leases[bisect_left(leases, use.lease + 1, key=lambda call: call.lease) :][:1]:
                expect("U4", use.sent + self.lease_seconds <= later.answered, (use, later))

    def judge_questions(self):
        for who, query, reply in self.questions:
            if reply["cut"] in self.cuts:
                wanted = sorted(self.answer(who, query, reply["cut"]))
                is_right = sorted(map(tuple, reply["rows"])) == wanted and not self.waits(who, [query], reply["cut"])
                expect("X6", is_right, (who, query, wanted, reply))
        for transactions, reply in self.suppositions:
            if reply["cut"] in self.cuts:
                facts = self.facts(reply["cut"])
                after = model(
                    **facts | {RELATIONS[s]: applied(facts[RELATIONS[s]], t) for s, t in transactions.items()}
                )
                wanted = {
                    (tenant, query): diff
                    for tenant, who in [(None, "operator"), *((name, f"tenant:{name}") for name in TENANTS)]
                    for query in STEADY
                    if any(diff := difference(self.answer(who, query, reply["cut"]), seen_by(who, after[query])))
                }
                got = {(each.get("tenant"), each["query"]): sides(each) for each in reply["queries"]}
                got = {key: diff for key, diff in got.items() if key[1] in STEADY}
                expect("X7", got == wanted, (transactions, wanted, reply))

    def judge_conditions(self):
        written = sorted(position for _, position in self.conditions if position)
        expect("W19", written == list(range(1, len(written) + 1)), written)
        for given, position in self.conditions:
            expect("W19", position == given + 1 if position else given < len(written), (given, position))

    def sabotage(self):
        """Spoils one thing of each kind, and gives the promises that must then be found broken."""
        events = [(stream, event) for stream in self.streams for event in stream.events[1:-1]]
        diffs = [(stream, event) for stream, event in events if event["event"] == "diff" and not event.get("merged")]
        plain = [(stream, event) for stream, event in diffs if not event.keys() & {"added", "removed"}]
        next(event for _, event in diffs if "cause" in event)["cause"]["position"] += 1
        next(event for stream, event in diffs if event.get("removed") and stream.name == "some")["removed"] = []
        next(e for _, e in plain if self.cuts[e["cut"]]["positions"] == self.cuts[e["cut"] - 1]["positions"])[
            "changes"
        ] = {}
        next(event for stream, event in plain if stream.who == "tenant:b")["merged"] = True
        plain[-1][0].events.remove(plain[-1][1])
        busy = [cut["positions"]["busy"] for cut in self.cuts.values()]
        self.logs["busy"][next(after for before, after in pairwise(busy) if after > before + 1)]["alone"] = True
        next(iter(self.read_back.values()))["cut"] += 1
        self.acks.append(Call(self.leases[0].lease, self.leases[-1].answered, 0))
        self.leases.append(self.leases[0])
        self.questions[0][2]["rows"].append(["z", 0])
        self.suppositions[0][1]["queries"].append({"tenant": "z", "query": "open", "insert": [["z", 0]]})
        self.conditions.append((0, 2))
        return {"Q29", "U1", "L15", "I9d", "Q6", "W17", "W18", "U3", "U4", "X6", "X7", "W19"}


def applied(rows, transaction):
    (gone,), (come,) = transaction["delete"].values(), transaction["insert"].values()
    return rows - set(gone) | set(come)
