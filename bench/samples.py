# mypy: allow-untyped-defs, allow-untyped-calls
"""Samples /metrics of the cluster that the audit is running, into samples.jsonl beside the audit's record."""

import json
import math
import re
import subprocess
import threading
import time
import urllib.request
from contextlib import contextmanager, suppress
from http.client import HTTPException
from typing import Any

INTERVAL = 0.5
#: A node counts as caught up once its lag is within this many seconds.
CAUGHT_UP = 1
OF_CLUSTER, OF_NODES = ["cut", "overloaded"], ["node_cut", "node_lag_seconds", "busy_tenants"]
METRIC = re.compile(r'^cutwater_(\w+)(?:\{node="([^"]+)".*\})? (\S+)$', re.MULTILINE)


def nodes(record):
    return [node for path in record.glob("data/*/nodes.json") for node in json.loads(path.read_text())]


def read(url, token):
    """A sample, unless the gateway could not ask the cut log."""
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=2) as reply:
        sample: dict[str, Any] = {name: {} for name in OF_NODES}
        for name, node, value in METRIC.findall(reply.read().decode()):
            if name in OF_NODES:
                sample[name][node] = float(value)
            elif name in OF_CLUSTER:
                sample[name] = float(value)
    return sample | {"time": time.time()} if "cut" in sample else None


@contextmanager
def in_background(work):
    """Runs `work(done)` on a thread. The block's end sets that event, and waits for it to return."""
    done = threading.Event()
    thread = threading.Thread(target=work, args=[done])
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@contextmanager
def taking(record, binary):
    def work(done):
        token, turn = None, 0
        while not done.wait(INTERVAL):
            with suppress(OSError, HTTPException):
                if urls := [node["url"] for node in nodes(record) if "url" in node]:
                    token = (
                        token
                        or subprocess.check_output(
                            [binary, "token", "operator", "--secret-file", record / "data/secret"], text=True
                        ).strip()
                    )
                    turn += 1
                    taken.append(read(urls[turn % len(urls)], token))

    taken: list[Any] = []
    try:
        with in_background(work):
            yield
    finally:
        (record / "samples.jsonl").write_text("".join(json.dumps(sample) + "\n" for sample in taken if sample))


def load(record):
    path = record / "samples.jsonl"
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def refill(taken, node, since):
    """The seconds from a node's restart until it is a full copy."""
    later = [sample for sample in taken if sample["time"] >= since]
    # Only a node in its new life can have reached a cut that was taken after the restart.
    full = (
        sample["time"]
        for sample in later
        if sample["node_cut"].get(node, 0) > later[0]["cut"]
        and sample["node_lag_seconds"][node] <= CAUGHT_UP
        and not sample["busy_tenants"].get(node)
    )
    return next(full, math.inf) - since
