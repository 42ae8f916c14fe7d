"""Asks the cluster that the audit is running why rows are in their answers, one after another, and times that."""

import json
import random
import statistics
import subprocess
import threading
import time
from contextlib import contextmanager

import samples


@contextmanager
def asking(record, workload, binary, name):
    """Gives the list of explanations, each with its `seconds`. They are of random rows of the queries with this name."""

    def run(*arguments):
        urls = ",".join(node["url"] for node in samples.nodes(record) if "url" in node)
        access = ["--url", urls, "--secret-file", record / "data/secret", "--json"]
        ran = subprocess.run([binary, *arguments, *access], capture_output=True, text=True)
        return json.loads(ran.stdout) if ran.returncode == 0 else None

    def work():
        while not done.wait(0.05):
            tenant = ["--tenant", random.choice(tenants)]
            answer = run("answer", name, *tenant)
            # The traffic has begun once a source is beyond its initial facts.
            if answer and answer["rows"] and any(at > loaded[source] for source, at in answer["positions"].items()):
                began, row = time.monotonic(), json.dumps(random.choice(answer["rows"]))
                explanation = run("why", name, row, "--at", answer["cursor"], *tenant)
                asked.append((explanation or {}) | {"seconds": time.monotonic() - began})

    queries = map(json.loads, (workload / "queries.jsonl").read_text().splitlines())
    tenants = [query["tenant"] for query in queries if query["name"] == name]
    loaded = {path.stem: path.read_bytes().count(b"\n") for path in workload.glob("load/*.jsonl")}
    asked, done = [], threading.Event()
    thread = threading.Thread(target=work)
    thread.start()
    try:
        yield asked
    finally:
        done.set()
        thread.join()


def summary(asked):
    answered = [one for one in asked if "nodes" in one]
    if not answered:
        return f"why: none of {len(asked)} answered"

    def spread(measure):
        values = list(map(measure, answered))
        return f"median {statistics.median(values):.3g}, max {max(values):.3g}"

    return (
        f"why: {len(answered)} of {len(asked)} answered; seconds {spread(lambda one: one['seconds'])}; "
        f"nodes {spread(lambda one: len(one['nodes']))}; "
        f"programs {spread(lambda one: len({node['program'] for node in one['nodes'] if 'program' in node}))}"
    )
