# mypy: allow-untyped-defs, allow-untyped-calls
"""Puts questions to the cluster that the audit is running, one after another, and times them."""

import itertools
import json
import operator
import random
import statistics
import subprocess
import time
from contextlib import contextmanager
from typing import Any

import samples


class Asker:
    """Explains rows, asks queries once, or previews deletions or one of the workload's networks."""

    def __init__(self, record, workload, binary):
        self.record, self.workload, self.binary, self.lines = record, workload, binary, []
        self.queries = list(map(json.loads, (workload / "queries.jsonl").read_text().splitlines()))
        tenant = operator.itemgetter("tenant")
        owned = sorted(filter(tenant, self.queries), key=tenant)
        self.by_tenant = [list(own) for _, own in itertools.groupby(owned, tenant)]
        self.loaded = {path.stem: path.read_bytes().count(b"\n") for path in workload.glob("load/*.jsonl")}
        self.watched, self.seen = {}, {}

    def access(self):
        urls = ",".join(node["url"] for node in samples.nodes(self.record) if "url" in node)
        return ["--url", urls, "--secret-file", self.record / "data/secret"]

    def run(self, *arguments, text=""):
        ran = subprocess.run([self.binary, *arguments, *self.access()], input=text, capture_output=True, text=True)
        return json.loads(ran.stdout) if ran.returncode == 0 else None

    def answer_in_traffic(self, query):
        """The traffic has begun once a source is beyond its initial facts."""
        answer = self.run("answer", query["name"], "--tenant", query["tenant"], "--json")
        return (
            answer if answer and any(at > self.loaded[source] for source, at in answer["positions"].items()) else None
        )

    def named(self, name):
        return [query for query in self.queries if query["name"] == name]

    def why(self, name):
        query = random.choice(self.named(name))
        if (answer := self.answer_in_traffic(query)) and answer["rows"]:
            row = json.dumps(random.choice(answer["rows"]))
            command = ["why", name, row, "--at", answer["cursor"], "--tenant", query["tenant"], "--json"]
            return command, count_nodes

    def why_not(self, name):
        """Asks about a row that one of a few tenants' answers has lost since the last look."""
        query = random.choice(self.watched.setdefault(name, random.sample(self.named(name), 40)))
        if answer := self.answer_in_traffic(query):
            earlier, self.seen[query["tenant"]] = self.seen.get(query["tenant"], []), answer["rows"]
            gone = [row for row in earlier if row not in answer["rows"]]
            if gone:
                row, at = json.dumps(gone[0]), answer["cursor"]
                return ["why", name, row, "--absent", "--at", at, "--tenant", query["tenant"], "--json"], count_nodes

    def ask(self, _):
        """Each tenant is as likely as any other. The rows must be those of its registered query."""
        query = random.choice(random.choice(self.by_tenant))
        if answer := self.answer_in_traffic(query):
            command = ["ask", "--at", answer["cursor"], "--tenant", query["tenant"], "--json"]
            return command, lambda printed: {"wrong": sorted(printed["rows"]) != sorted(answer["rows"])}, query["text"]

    def suppose(self, relation):
        """Deletes one of the first rows that some source has loaded."""
        source = random.choice(list(self.loaded))
        with (self.workload / f"load/{source}.jsonl").open() as load:
            rows = [row for line in itertools.islice(load, 50) for row in json.loads(line)["insert"].get(relation, [])]
        if rows and self.answer_in_traffic(self.queries[0]):
            deletion = json.dumps({"delete": {relation: [random.choice(rows)]}})
            return ["write", source, "--preview", "--json"], lambda it: {"answers": len(it["queries"])}, deletion

    def preview(self, name):
        if self.answer_in_traffic(self.queries[0]):
            command = ["apply", self.workload / f"{name}.toml", "--preview"]
            return command, lambda printed: {"answers": len(printed["queries"])}

    @contextmanager
    def repeating(self, question, name):
        """`question(name)` gives a command, what to count in its output, and any input; or nothing yet."""

        def work(done):
            while not done.wait(0.05):
                if asked := question(name):
                    began, printed = time.monotonic(), self.run(*asked[0], text="".join(asked[2:]))
                    # The last is cut off when the cluster stops.
                    if printed or self.answer_in_traffic(self.queries[0]):
                        outcome = printed and {"seconds": time.monotonic() - began} | asked[1](printed)
                        outcomes.append((began, outcome))

        outcomes: list[Any] = []
        try:
            with samples.in_background(work):
                yield
        finally:
            self.lines.append(f"{question.__name__} {name}: {summary([outcome for _, outcome in outcomes])}")
            self.lines.extend(by_minute(outcomes))


def count_nodes(printed):
    nodes = printed["nodes"]
    return {"nodes": len(nodes), "programs": len({node["program"] for node in nodes if "program" in node})}


def by_minute(outcomes):
    """A question takes longer as history grows, until that fills the retention."""
    for minute, timed in itertools.groupby(outcomes, lambda timed: int(timed[0] - outcomes[0][0]) // 60):
        seconds = [outcome and {"seconds": outcome["seconds"]} for _, outcome in timed]
        yield f"  from {60 * minute} s: {summary(seconds)}"


def summary(outcomes):
    def spread(key):
        values = [one[key] for one in answered]
        return f"; {key} median {statistics.median(values):.4g}, max {max(values):.4g}"

    answered = list(filter(None, outcomes))
    return f"{len(answered)} of {len(outcomes)} answered" + "".join(map(spread, answered[0] if answered else ()))
