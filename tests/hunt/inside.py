"""Holds explanations, previews, revisions, continued writes and merged diffs to the model."""

import graphlib
import json
import math
import re
from collections import Counter, defaultdict

import designs
import model

ATOM = re.compile(r"(!?)(\w+)\(((?:[^()]|\([^()]*\))*)\)")
AGGREGATE = re.compile(r"(\w+) = (count|min) ?(\w*) : \{(.*)\}")


class Wrong(Exception):
    """An explanation is."""


def require(holds, what):
    if not holds:
        raise Wrong(what)


class History:
    """The world at ever later positions."""

    def __init__(self, writes, known):
        self.logs, self.world, self.applied = defaultdict(dict), designs.World(known), Counter()
        for source, position, body in writes:
            self.logs[source][position] = json.loads(body)

    def at(self, positions, revision):
        for source, position in positions.items():
            require(position >= self.applied[source], f"{source} goes back to {position}")
            while self.applied[source] < position:
                self.applied[source] += 1
                self.world.apply(
                    source, *(self.logs[source][self.applied[source]][sign] for sign in ("delete", "insert"))
                )
        self.world.revise(revision)
        return self.world


def owned(world, relation, t):
    """One tenant's rows of a relation of a program or a view. No two of those have one name and other rows."""
    return {
        "link": world.links,
        "links": world.links,
        "path": world.path,
        "alarm": world.alarm,
        "first": world.first,
        "walk": world.walk,
        "trail": world.walk,
        "seeds": lambda t: world.rows["east", "seed", t],
        "block": lambda t: world.rows["policy", "block", t],
        "label": lambda t: world.rows["policy", "label", t],
        "fan": lambda t: Counter(a for a, _ in world.path(t)).items(),
        "even": lambda t: {(a,) for a, odd in world.parity(t) if not odd},
        "odd": lambda t: {(a,) for a, odd in world.parity(t) if odd},
    }[relation](t)


class Explanation:
    """Each node must hold in the model, and each rule's premises must be an instance of that rule in the cut's
    revision.
    """

    def __init__(self, why, history):
        self.why, self.history, self.nodes = why, history, why.reply["nodes"]
        self.world = history.at(why.reply["positions"], why.reply["revision"])

    def rows(self, relation):
        if relation == "answer":
            return model.QUERIES[self.why.kind].rows(self.world, self.why.tenant)
        if relation == "board":
            return self.world.board(self.why.tenant)
        return {(self.why.tenant, *row) for row in owned(self.world, relation, self.why.tenant)}

    def matching(self, node):
        return [
            row
            for row in self.rows(node["relation"])
            if all(want in (None, got) for want, got in zip(node["row"], row, strict=False))
        ]

    def check(self):
        require(self.why.cut in (None, self.why.reply["cut"]), "it is of another cut")
        require(
            (self.nodes[0]["relation"], tuple(self.nodes[0]["row"])) == (self.why.relation, self.why.row),
            "it is of another row",
        )
        try:
            graphlib.TopologicalSorter({at: node.get("premises", []) for at, node in enumerate(self.nodes)}).prepare()
        except graphlib.CycleError as cycle:
            raise Wrong("a step rests on itself") from cycle
        for node in self.nodes:
            require(self.why.is_operator or not node.get("program") and node["kind"] != "fact", f"a tenant sees {node}")
            require(
                node["kind"] in ("fact", "absent", "aggregate") or tuple(node["row"]) in self.rows(node["relation"]),
                f"{node} does not hold",
            )
            getattr(self, f"check_{node['kind']}")(node)

    def check_fact(self, node):
        source, relation, row = node["source"], node["relation"], node["row"]
        require(
            row[0] == self.why.tenant and tuple(row[1:]) in self.world.rows[source, relation, row[0]],
            f"{node} does not hold",
        )
        if node["position"] is not None:
            log, positions = self.history.logs[source], range(self.why.reply["positions"][source], 0, -1)
            last = next(position for position in positions if row in log[position]["insert"].get(relation, []))
            require(node["position"] == last, f"{node} was last written at {last}")

    def check_absent(self, node):
        require(not self.matching(node), f"{node} is there")

    def check_view(self, node):
        premises = [self.nodes[at] for at in node.get("premises", [])]
        require(len(premises) == self.why.is_operator, f"{node} has other premises")
        for premise in premises:
            require(
                premise["row"] == node["row"] and origin(premise) in designs.views(self.world.design)[node["relation"]],
                f"{node} is from {premise}",
            )

    def check_aggregate(self, node):
        if "count" in node["text"]:
            require(node["value"] == len(self.matching(node)), f"{node} counts otherwise")
            require(set(map(tuple, node.get("rows", []))) <= set(self.matching(node)), f"{node} has other rows")
        else:
            require(self.nodes[node["premises"][-1]]["row"][-1] == node["value"], f"{node} has another witness")

    def check_rule(self, node):
        program, text = node.get("program"), node["text"].strip().rstrip(".")
        inputs, _, rules = (
            designs.programs(self.world.design)[program] if program else ({}, [], model.QUERIES[self.why.kind].text)
        )
        require(text + "." in rules, f"{node} is no rule of this revision")
        aggregate, values = AGGREGATE.search(text), {}
        (_, _, head), *atoms = ATOM.findall(AGGREGATE.sub("", text))
        premises = [self.nodes[at] for at in node["premises"]]
        require(len(premises) == len(atoms) + bool(aggregate), f"{node} has other premises")
        for (negation, relation, terms), premise in zip(atoms, premises, strict=False):
            is_input = relation in inputs and origin(premise) in inputs[relation]
            require(
                is_input or premise["relation"] == relation and premise.get("program") == program,
                f"{node} cannot use {premise}",
            )
            require(bool(negation) == (premise["kind"] == "absent"), f"{node} cannot use {premise}")
            for term, value in zip(terms.split(", "), premise["row"], strict=False):
                require(
                    term == "_" or (int(term) if term.isdigit() else values.setdefault(term, value)) == value,
                    f"{node} cannot use {premise}",
                )
        if aggregate:
            values[aggregate[1]] = premises[-1]["value"]
        require(f"n < {designs.CAP}" not in text or values["n"] < designs.CAP, f"{node} is beyond the cap")
        require(
            eval(f"[{head}]", {"cat": str.__add__}, values) == node["row"], f"{node} does not follow from {premises}"
        )


def origin(node):
    return f"{node.get('source') or node.get('program')}.{node['relation']}"


def judge_explanations(explanations, writes, events, known):
    history, cuts = History(writes, known), {seen.cut: seen for seen in events}
    for why in sorted(explanations, key=lambda why: why.reply["cut"]):
        reply, seen = why.reply, cuts.get(why.reply["cut"])
        try:
            require(not seen or seen.revision == reply["revision"], "it is of another revision")
            require(
                not seen or all(seen.positions.get(s, p) == p for s, p in reply["positions"].items()),
                "it has other positions",
            )
            Explanation(why, history).check()
        except Wrong as wrong:
            yield "wrong explanation", f"{wrong}: {why}"


def judge_previews(previews, readers, writes, events, known, counts):
    """Only of a cut of which the events name every position, and of the queries that stay registered."""
    history, vectors, revisions = (
        History(writes, known),
        defaultdict(dict),
        {seen.cut: seen.revision for seen in events},
    )
    for seen in events:
        vectors[seen.cut] |= seen.positions
    for design, printed in sorted(previews, key=lambda preview: preview[1]["cut"]):
        if not vectors[printed["cut"]].keys() >= model.SOURCES.keys():
            continue
        world = history.at(vectors[printed["cut"]], revisions[printed["cut"]])
        found = {(it["tenant"], it["query"]): (it["inserts"], it["deletes"]) for it in printed["queries"]}
        queries = [
            (tenant, name, kind)
            for tenant, name, kind in readers
            if kind != "walks" or "ladder" in vectors[printed["cut"]]
        ]
        before = [model.QUERIES[kind].rows(world, tenant) for tenant, _, kind in queries]
        world.adopt(design)
        counts["previews checked"] += 1
        for (tenant, name, kind), old in zip(queries, before, strict=False):
            new = model.QUERIES[kind].rows(world, tenant)
            if designs.NO_ANSWER not in (old, new) and found.get((tenant, name), (0, 0)) != (
                len(new - old),
                len(old - new),
            ):
                yield (
                    "wrong preview",
                    (
                        f"{name} at cut {printed['cut']} to {design}: {found.get((tenant, name))}, "
                        f"not +{len(new - old)} -{len(old - new)}"
                    ),
                )


def judge_revisions(applied, events):
    """They never go back, and each begins at the cut that its command printed."""
    points = sorted({(seen.cut, seen.revision) for seen in events} | {(it["cut"], it["revision"]) for it in applied})
    for (cut, revision), (later, other) in zip(points, points[1:], strict=False):
        if other < revision or cut == later:
            yield "revisions", f"cut {cut} is of revision {revision}, and cut {later} of {other}"
    for printed in applied:
        if early := [cut for cut, revision in points if revision == printed["revision"] and cut < printed["cut"]]:
            yield "revisions", f"{printed} was in force at cut {early[0]}"


def judge_parts(writes, events):
    parts = {position for source, position, body in writes if source == "ladder" and json.loads(body)["continued"]}
    for seen in events:
        if seen.positions.get("ladder") in parts:
            yield "half a transaction", f"{seen.reader}: cut {seen.cut} ends at a continued write, {seen.positions}"


def judge_merges(writes, events):
    """A reader that has acknowledged nothing gets a merged diff only across a cycle, and only if its tenant reads
    the cycle in `walks`.
    """
    cycles = {
        position
        for source, position, body in writes
        if source == "ladder" and designs.CYCLE in json.loads(body)["insert"]["rung"]
    }
    positions = {seen.cut: seen.positions["ladder"] for seen in events if "ladder" in seen.positions}
    waiting = {seen.tenant for seen in events if "walks" in seen.kinds} & {designs.CYCLE[0], None}
    digests = {(seen.reader, seen.cut): seen.digests for seen in events}
    for seen in events:
        if not seen.is_merged or seen.has_acked:
            continue
        first = max((position for cut, position in positions.items() if cut <= seen.base), default=0)
        last = min((position for cut, position in positions.items() if cut >= seen.cut), default=math.inf)
        # The answers that are saved before a gap also serve an expired cursor at which they were the same, up to the
        # floor.
        if "walks" not in seen.kinds and digests.get((seen.reader, seen.base)) == seen.digests:
            last = math.inf
        if seen.tenant not in waiting or not any(first <= cycle <= last for cycle in cycles):
            yield (
                "merged",
                (
                    f"{seen.reader}: a merged diff from cut {seen.base} to {seen.cut}, "
                    "between which nothing of its tenant's failed"
                ),
            )
